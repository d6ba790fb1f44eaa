package execution

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestOverlayReadsAsTheAppliedState(t *testing.T) {
	database, err := store.Open(t.TempDir(), testChain, store.Options{})
	require.NoError(t, err)
	empty := database.AcquireLatest()
	defer func() { require.NoError(t, database.Close()) }()
	defer empty.Release()
	anyKey := rapid.SliceOfN(rapid.ByteRange('a', 'c'), 1, 3)
	drawWriteLog := func(t *rapid.T) *pb.WriteLog {
		buffer := store.NewBuffer(storetest.NewMap())
		for _, prefix := range rapid.SliceOfN(anyKey, 0, 1).Draw(t, "prefixes") {
			buffer.DeletePrefix(prefix)
		}
		for index, key := range rapid.SliceOfN(anyKey, 0, 20).Draw(t, "keys") {
			if buffer.Set(key, rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "value")); index%3 == 0 {
				buffer.Delete(key)
			}
		}
		return buffer.BuildWriteLog()
	}
	listRows := func(state store.Reader, keys protocol.KeyRange) (rows []string) {
		require.NoError(t, state.Scan(keys, func(key, value []byte) bool {
			rows = append(rows, string(key), string(value))
			return true
		}))
		return rows
	}
	rapid.Check(t, func(t *rapid.T) {
		parent, err := empty.Apply(drawWriteLog(t))
		require.NoError(t, err)
		defer parent.Release()
		effects := &Effects{WriteLog: drawWriteLog(t)}
		applied, err := parent.Apply(effects.WriteLog)
		require.NoError(t, err)
		defer applied.Release()
		state := effects.NewOverlay(parent, func() (store.Reader, error) { return applied, nil })
		for _, key := range rapid.SliceOfN(anyKey, 20, 20).Draw(t, "read_keys") {
			expected, isExpected, err := applied.Get(key)
			require.NoError(t, err)
			value, found, err := state.Get(key)
			require.NoError(t, err)
			require.Equal(t, []any{string(expected), isExpected}, []any{string(value), found})
			value, found = nil, false
			require.NoError(t, visitRows(state, [][]byte{key}, func(_ int, row []byte) { value, found = row, true }))
			require.Equal(t, []any{string(expected), isExpected}, []any{string(value), found})
			for _, keys := range []protocol.KeyRange{protocol.NewPrefixRange(key), {Start: key}} {
				require.Equal(t, listRows(applied, keys), listRows(state, keys))
			}
		}
	})
}
