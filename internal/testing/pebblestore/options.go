// Package pebblestore is the store of format 1, which keeps rows in Pebble under branches in memory. It is the
// oracle of the tests of package store, writes the directories that they migrate, and is the baseline of bench/replay.
package pebblestore

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/internal/goruntime"
	"github.com/maren-ledger/maren/internal/storage/store"
)

const (
	defaultMaxPageRows       = 32
	defaultMinParallelWrites = 128
	maxOpenFiles             = 16384
	// From minUncachedLoadTime per write on, loading pages costs several times more than a goroutine.
	minUncachedLoadTime       = 10 * time.Microsecond
	uncachedMinParallelWrites = 4

	// lastLevelBlockBytes lets the index of a 50 GB state fit into the block cache.
	lastLevelBlockBytes = 16 << 10
	// minSeparatedValueBytes is the size from which Pebble keeps a value in a blob file, where
	// compactions do not rewrite it.
	minSeparatedValueBytes = 2 << 10
)

// newStateOptions returns the settings of a Store's own database.
func newStateOptions(options store.Options) *pebble.Options {
	settings := store.NewPebbleOptions(options)
	settings.DisableWAL = true
	// Pebble records an ingestion that it queues behind a memtable only in the write-ahead log.
	settings.Experimental.DisableIngestAsFlushable = func() bool { return true }
	settings.MaxOpenFiles = maxOpenFiles
	// Every flush spans all keys, so each compaction of level 0 rewrites the whole level below it.
	settings.L0CompactionThreshold, settings.L0StopWritesThreshold = 12, 48
	settings.TargetFileSizes = [...]int64{8 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20, 64 << 20}
	settings.Levels[len(settings.Levels)-1].BlockSize = lastLevelBlockBytes
	// Pebble reads no filter of the last level.
	settings.Levels[len(settings.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	settings.CompactionConcurrencyRange = func() (lower, upper int) { return 1, max(1, goruntime.GetCoreCount()/2) }
	settings.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           minSeparatedValueBytes,
			MaxBlobReferenceDepth: 10,
			RewriteMinimumAge:     5 * time.Minute,
			TargetGarbageRatio:    0.2,
		}
	}
	settings.EnsureDefaults()
	return settings
}
