package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/protocol"
)

// descriptorCounter counts the files that are open for reading.
type descriptorCounter struct {
	vfs.FS
	openCount *atomic.Int32
}

type countedDescriptor struct {
	vfs.File
	openCount *atomic.Int32
}

func (fs descriptorCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	fs.openCount.Add(1)
	return countedDescriptor{file, fs.openCount}, nil
}

func (f countedDescriptor) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

func openSegmentedStore(t *testing.T, fs vfs.FS, cache *FileCache, rows model) *Store {
	s := openStore(t, Options{FS: fs, FileCache: cache, PageCacheBytes: 1, ReportCorruption: ignoreCorruption, limits: limits{minSegmentBytes: 8 << 10}})
	commitLog(t, s, rows.buildLog())
	require.Greater(t, len(s.writer.segments), 20)
	return s
}

func TestStoresShareOneBoundOfOpenSegments(t *testing.T) {
	const maxFiles, readersPerStore = 8, 2
	var openCount atomic.Int32
	var stores []*Store
	var readers errgroup.Group
	cache, rows := NewFileCache(maxFiles), buildNumberedModel("row", 1000)
	for range 2 {
		s := openSegmentedStore(t, descriptorCounter{vfs.NewMem(), &openCount}, cache, rows)
		stores = append(stores, s)
		for range readersPerStore {
			readers.Go(func() error {
				return s.AcquireLatest().Scan(protocol.KeyRange{}, func(key, value []byte) bool {
					if count := openCount.Load(); count > maxFiles+2*readersPerStore || string(value) != rows[string(key)] {
						t.Errorf("key=%s has value_bytes=%d, with open_count=%d", key, len(value), count)
					}
					return true
				})
			})
		}
	}
	require.NoError(t, readers.Wait())
	for _, s := range stores {
		requireState(t, rows, s.latest)
		require.LessOrEqual(t, openCount.Load(), int32(maxFiles))
		closeStore(t, s)
	}
	require.Zero(t, openCount.Load())
	require.Empty(t, cache.open)
}

func TestSegmentThatDisappearsWhileItIsClosedIsDamage(t *testing.T) {
	fs := vfs.NewMem()
	s := openSegmentedStore(t, fs, NewFileCache(1), buildNumberedModel("row", 1000))
	require.NoError(t, fs.Remove(s.segments.getPath(5)))
	require.ErrorIs(t, s.latest.Scan(protocol.KeyRange{}, func(_, _ []byte) bool { return true }), ErrCorrupt)
}
