package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func addTestPage(cache *PageCache, storeID, offset uint32, height uint16, dataBytes int) {
	cache.addPage(storeID, &page{origin: location{segment: 1, offset: offset}, height: height, data: make([]byte, dataBytes)})
}

func countTestPages(cache *PageCache, storeID, startOffset, endOffset uint32) (count int) {
	for offset := startOffset; offset < endOffset; offset++ {
		if cache.getPage(storeID, location{segment: 1, offset: offset}) != nil {
			count++
		}
	}
	return count
}

func TestCacheKeepsInnerAndRecentPagesWithinItsBound(t *testing.T) {
	const maxBytes, dataBytes, innerCount, endOffset = 4 << 20, 4000, 500, 10_000
	cache := NewPageCache(maxBytes)
	for offset := range uint32(endOffset) {
		if offset < innerCount {
			addTestPage(cache, 1, offset, 2, dataBytes)
		} else {
			addTestPage(cache, 1, offset, 1, dataBytes)
		}
		require.LessOrEqual(t, cache.rowBytes+cache.innerBytes, maxBytes)
	}
	// A page that exceeds the whole cache displaces no other.
	addTestPage(cache, 1, endOffset, 1, maxBytes)
	require.Equal(t, innerCount, countTestPages(cache, 1, 0, innerCount))
	require.Equal(t, 100, countTestPages(cache, 1, endOffset-100, endOffset+1))
	require.Zero(t, countTestPages(cache, 1, innerCount, endOffset/2))
}

func TestStoresThatShareACacheSeeOnlyTheirOwnPages(t *testing.T) {
	cache := NewPageCache(1 << 20)
	states := []model{{"a": "1", "b": "1"}, {"a": "2", "b": "2"}}
	var stores []*Store
	for _, state := range states {
		s, err := Open(t.TempDir(), testChain, Options{PageCache: cache})
		require.NoError(t, err)
		commitLog(t, s, state.buildLog())
		require.NoError(t, s.Flush())
		stores = append(stores, s)
	}
	for index, s := range stores {
		requireState(t, states[index], s.AcquireLatest())
	}
	require.NoError(t, stores[0].Close())
	require.Positive(t, countCachedBytes(stores[1]))
	closeStore(t, stores[1])
}
