package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/pebblestore"
	"github.com/maren-ledger/maren/protocol"
)

func TestViewOfFormat1ReplaysAndProvesWithoutCopyingItsRows(t *testing.T) {
	const rowCount = 20_000
	state := writeFormat1State(t, rowCount)
	names := listFiles(t, state.disk)
	view, err := store.NewCopyOnWriteFS(state.disk, store.TestDirectory)
	require.NoError(t, err)
	// Without a cache, every read needs its record.
	viewed, err := store.Open(store.TestDirectory, store.TestChain, store.Options{FS: view, PageCacheBytes: 1})
	require.NoError(t, err)
	actual := viewed.AcquireLatest()
	require.Equal(t, []any{uint64(2), state.root}, []any{actual.Number(), actual.Root()})
	require.True(t, proto.Equal(state.rows, scanRows(t, actual, protocol.KeyRange{})))
	require.Less(t, viewed.GetDiskUsage().TotalBytes, uint64(proto.Size(state.rows)/10))

	old, err := pebblestore.Open(store.TestDirectory, store.TestChain, store.Options{FS: state.disk.cloneAfterPowerLoss(t, 0)})
	require.NoError(t, err)
	expected := old.AcquireLatest()
	for step := range 3 {
		writes := store.NewBuffer(nil)
		writes.DeletePrefix(fmt.Appendf(nil, "row/0%d5", step))
		for index := step; index < rowCount; index += 37 {
			writes.Set(fmt.Appendf(nil, "row/%06d", index), make([]byte, index%3*1000))
			writes.Set(fmt.Appendf(nil, "row/%06d/new", index), nil)
			writes.Delete(fmt.Appendf(nil, "row/%06d", index+9))
		}
		expected, err = expected.Apply(writes.BuildWriteLog())
		require.NoError(t, err)
		actual, err = actual.Apply(writes.BuildWriteLog())
		require.NoError(t, err)
		require.NoError(t, viewed.CommitDurably(actual))
	}
	require.Equal(t, expected.Root(), actual.Root())
	for keys := (protocol.KeyRange{}); ; {
		expectedProof, err := expected.Prove(keys, 3000, protocol.MaxChunkBytes)
		require.NoError(t, err)
		proof, err := actual.Prove(keys, 3000, protocol.MaxChunkBytes)
		require.NoError(t, err)
		require.True(t, proto.Equal(expectedProof, proof))
		if len(proof.Rows) == 0 {
			break
		}
		keys.Start = slices.Concat(proof.Rows[len(proof.Rows)-1].Key, []byte{0})
	}
	require.NoError(t, old.Close())
	require.NoError(t, viewed.Close())
	require.Equal(t, names, listFiles(t, state.disk))
}
