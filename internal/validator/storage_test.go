package validator

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func openTestArchive(t *testing.T, disk vfs.FS) archive {
	records, err := openArchive("archive", store.Options{FS: disk})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, records.Close()) })
	return records
}

func openTestState(t *testing.T, disk vfs.FS) *ledgerState {
	stored, err := store.Open("state", protocol.NewChain("test"), store.Options{FS: disk})
	require.NoError(t, err)
	return newLedgerState(stored)
}

func commitEmptyBlock(t *testing.T, state *ledgerState) (height uint64) {
	parent := state.AcquireLatest()
	defer parent.Release()
	version, err := parent.Apply(&pb.WriteLog{})
	require.NoError(t, err)
	defer version.Release()
	require.NoError(t, state.Commit(version))
	return version.Number()
}

func TestStoredStateIsOneBlockBehindAndNeverAheadOfTheArchive(t *testing.T) {
	disk := vfs.NewCrashableMem()
	readAfterPowerLoss := func() uint64 {
		height, err := openTestArchive(t, disk.CrashClone(vfs.CrashCloneCfg{})).findRoundHeight("kv", 1)
		require.NoError(t, err)
		return height
	}
	records := openTestArchive(t, disk)
	state := openTestState(t, orderedFS{disk, records})
	header := &pb.RoundHeader{Input: &pb.RoundInput{Runtime: "kv", Round: 1}}
	require.NoError(t, records.indexRounds(1, []ledger.FinalizedRound{{Header: header}}))
	require.Zero(t, readAfterPowerLoss())

	commitEmptyBlock(t, state)
	require.EqualValues(t, 2, commitEmptyBlock(t, state))
	require.NoError(t, state.Close())
	require.EqualValues(t, 1, readAfterPowerLoss())
	reopened := openTestState(t, disk)
	require.EqualValues(t, 1, reopened.GetDurableNumber())
	require.NoError(t, reopened.Close())
}
