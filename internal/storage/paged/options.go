package paged

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultCacheBytes is the size of the cache of a store without Options.Cache.
const DefaultCacheBytes = 256 << 20

// maxLeafBytes bounds the keys and values in a page of rows, which each write to it copies. Any two rows fit.
const maxLeafBytes = 4096

// Options configures a Store. The zero value works.
type Options struct {
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Cache may be shared by the stores of a process. By default the store has its own.
	Cache *Cache
	// MaxUnflushedBytes is the memory of committed pages from which Commit flushes. The default is 16 MiB.
	MaxUnflushedBytes int
	// ReportCorruption receives the damage that a read or a flush finds in a file. That operation then fails
	// with an error that matches store.ErrCorrupt. It must not block, and may be nil.
	ReportCorruption func(error)

	// limits overrides those defaults for which it is not 0.
	limits limits
}

// limits affect neither roots nor proofs, and may differ from one Open to the next.
type limits struct {
	maxPageEntries int
	// maxInlineBytes is the size above which a value has its own record.
	maxInlineBytes     int
	minParallelChanges int
	minSegmentBytes    int
	maxUnflushedBytes  int
	// maxMergedWrites is the number of writes at which Restorer.Finish flushes.
	maxMergedWrites int
}

func (o Options) getLimits() limits {
	return limits{
		maxPageEntries:     cmp.Or(o.limits.maxPageEntries, maxPageEntries),
		maxInlineBytes:     cmp.Or(o.limits.maxInlineBytes, 1024),
		minParallelChanges: cmp.Or(o.limits.minParallelChanges, 256),
		minSegmentBytes:    cmp.Or(o.limits.minSegmentBytes, 4<<20),
		maxUnflushedBytes:  cmp.Or(o.MaxUnflushedBytes, 16<<20),
		maxMergedWrites:    cmp.Or(o.limits.maxMergedWrites, 32768),
	}
}
