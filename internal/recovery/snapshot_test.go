package recovery

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/validator"
	"github.com/maren-ledger/maren/protocol"
)

func TestSnapshotRestoresAStateOfSeveralSegments(t *testing.T) {
	chain := protocol.NewChain("test")
	source := must(store.Open("state", chain, store.Options{FS: vfs.NewMem()}))
	defer func() { require.NoError(t, source.Close()) }()
	empty := source.AcquireLatest()
	writes := store.NewBuffer(empty)
	for index := range segmentPageCount*protocol.MaxReadRows + 1 {
		writes.Set(fmt.Append(nil, "row/", index), []byte("value"))
	}
	state := must(empty.Apply(writes.BuildWriteLog()))
	var snapshot bytes.Buffer
	require.NoError(t, writeSnapshot(chain.ID(), validator.StoredChain{State: state, BlockHeight: state.Number()}, &snapshot))

	restored := must(must(openSnapshot(chain, &snapshot)).restoreState(t.Context(), t.TempDir()))
	defer func() { require.NoError(t, restored.Close()) }()
	require.Equal(t, state.Root(), restored.AcquireLatest().Root())
}
