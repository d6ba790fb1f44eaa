package validator

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestConsensusStateIsDurableBeforeAVoteAndTheLedgerState(t *testing.T) {
	openArchive := func(disk vfs.FS) archive {
		database, err := pebble.Open("archive", store.NewPebbleOptions(store.Options{FS: disk}))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, database.Close()) })
		return archive{database}
	}
	disk, key := vfs.NewCrashableMem(), []byte("height")
	readAfterPowerLoss := func() string {
		value, err := openArchive(disk.CrashClone(vfs.CrashCloneCfg{})).getTable(consensusPrefix).Get(key)
		require.NoError(t, err)
		return string(value)
	}
	records := openArchive(disk)
	state, err := store.Open("state", protocol.NewChain("test"), store.Options{FS: orderedFS{disk, records}})
	require.NoError(t, err)

	require.NoError(t, records.getTable(consensusPrefix).SetSync(key, []byte("1")))
	require.Empty(t, readAfterPowerLoss())
	require.NoError(t, (&signer{archive: records}).saveState(&signingState{}))
	require.Equal(t, "1", readAfterPowerLoss())

	require.NoError(t, records.getTable(consensusPrefix).SetSync(key, []byte("2")))
	parent := state.AcquireLatest()
	defer parent.Release()
	version, err := parent.Apply(&pb.WriteLog{})
	require.NoError(t, err)
	defer version.Release()
	require.NoError(t, state.Commit(version))
	require.NoError(t, state.Close())
	require.Equal(t, "2", readAfterPowerLoss())
}
