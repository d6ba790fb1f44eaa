package store

import "cmp"

const (
	// maxLeafBytes bounds the keys and values in a page of rows, which each write to it copies. Any two rows fit.
	maxLeafBytes = 4096

	maxInlineValueBytes       = 1024
	defaultMinParallelChanges = 256
	defaultMinSegmentBytes    = 4 << 20
	// coldChangeCostFactor is about how much longer a change takes while reads wait for the disk, since few share a page.
	coldChangeCostFactor = 8
)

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
		maxInlineBytes:     cmp.Or(o.limits.maxInlineBytes, maxInlineValueBytes),
		minParallelChanges: cmp.Or(o.limits.minParallelChanges, defaultMinParallelChanges),
		minSegmentBytes:    cmp.Or(o.limits.minSegmentBytes, defaultMinSegmentBytes),
		maxUnflushedBytes:  cmp.Or(o.limits.maxUnflushedBytes, o.PageCacheBytes, DefaultPageCacheBytes),
		maxMergedWrites:    cmp.Or(o.limits.maxMergedWrites, defaultMaxMergedWrites),
	}
}
