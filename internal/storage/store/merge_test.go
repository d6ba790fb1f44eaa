package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestSequenceHasTheEffectOfItsWriteLogsInTurn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs, expected := vfs.NewMem(), drawModel(t)
		s := openStore(t, drawOptions(t, fs))
		parent := commitLog(t, s, expected.buildLog())
		logs := make([]*pb.WriteLog, rapid.IntRange(1, 8).Draw(t, "log_count"))
		for index := range logs {
			logs[index] = expected.drawLog(t)
			expected = expected.applyLog(logs[index])
		}
		require.NoError(t, validateWriteLog(mergeWriteLogs(logs)))
		child, err := parent.ApplySequence(logs)
		require.NoError(t, err)
		requireState(t, expected, child)

		require.NoError(t, s.Commit(child))
		closeStore(t, s)
		reopened := openStore(t, drawOptions(t, fs)).AcquireLatest()
		require.EqualValues(t, 1+len(logs), reopened.Number())
		requireState(t, expected, reopened)
	})
}

func TestSequenceRejectsAnInvalidWriteThatALaterLogOverrides(t *testing.T) {
	_, err := openStore(t, Options{}).AcquireLatest().ApplySequence([]*pb.WriteLog{
		{Writes: []*pb.Write{{Key: []byte("key"), Value: []byte("value"), Deleted: true}}},
		{DeletedPrefixes: [][]byte{[]byte("k")}},
	})
	require.ErrorIs(t, err, ErrInvalidWriteLog)
}
