package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func TestGetCachedResolvesOnlyWhatIsInMemory(t *testing.T) {
	fs, large := vfs.NewMem(), strings.Repeat("v", maxInlineValueBytes+1)
	requireLookups := func(v *Version, expected ...Lookup) {
		lookups, err := v.GetCachedValues([][]byte{[]byte("small"), []byte("absent"), []byte("large")})
		require.NoError(t, err)
		require.Equal(t, expected, lookups)
	}
	s, small := openStore(t, Options{FS: fs}), Lookup{[]byte("1"), true, true}
	requireLookups(commitLog(t, s, model{"small": "1", "large": large}.buildLog()), small, Lookup{Cached: true}, Lookup{[]byte(large), true, true})
	closeStore(t, s)

	v := openStore(t, Options{FS: fs}).AcquireLatest()
	requireLookups(v, Lookup{}, Lookup{}, Lookup{})
	_, _, err := v.Get([]byte("small"))
	require.NoError(t, err)
	requireLookups(v, small, Lookup{Cached: true}, Lookup{Found: true})
}

func TestValueCacheKeepsTheNewestValuesWithinItsBound(t *testing.T) {
	value := make([]byte, 100)
	cache := newValueCache(10 * (len(value) + cacheEntryOverheadBytes))
	for index := range byte(100) {
		cache.addValue(protocol.Hash{index}, value)
	}
	cache.addValue(protocol.Hash{100}, make([]byte, cache.maxBytes))
	for index := range byte(101) {
		require.Equal(t, index >= 90 && index < 100, cache.getValue(protocol.Hash{index}) != nil, "index=%d", index)
	}
}
