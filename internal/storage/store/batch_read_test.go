package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLookUpKeysLeavesOnlyExternalValuesOnTheDisk(t *testing.T) {
	fs, large := vfs.NewMem(), strings.Repeat("v", maxInlineValueBytes+1)
	requireLookups := func(v *Version, expected ...Lookup) {
		lookups, err := v.LookUpKeys([][]byte{[]byte("small"), []byte("absent"), []byte("large")})
		require.NoError(t, err)
		require.Equal(t, expected, lookups)
	}
	s, small := openStore(t, Options{FS: fs}), Lookup{[]byte("1"), true, true}
	requireLookups(commitLog(t, s, model{"small": "1", "large": large}.buildLog()), small, Lookup{Cached: true}, Lookup{[]byte(large), true, true})
	closeStore(t, s)

	v := openStore(t, Options{FS: fs}).AcquireLatest()
	requireLookups(v, small, Lookup{Cached: true}, Lookup{Found: true})
	_, _, err := v.Get([]byte("large"))
	require.NoError(t, err)
	requireLookups(v, small, Lookup{Cached: true}, Lookup{[]byte(large), true, true})
}
