package compute

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// flipLogFileBit damages data in each file of the stopped host's round log that matches pattern.
func flipLogFileBit(t *testing.T, host *testHost, pattern string, data []byte) (flipCount int) {
	paths, _ := filepath.Glob(filepath.Join(host.getRuntimeDirectory().GetLogPath(), pattern))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, data); offset >= 0 {
			content[offset] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
			flipCount++
		}
	}
	require.Positive(t, flipCount)
	return flipCount
}

func removeLogFiles(t *testing.T, host *testHost, pattern string) {
	paths, _ := filepath.Glob(filepath.Join(host.getRuntimeDirectory().GetLogPath(), pattern))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
}

// requireStoredRound checks the round that an offline backup of the stopped host would hold.
func requireStoredRound(t *testing.T, host *testHost, expectedRound uint64) {
	t.Helper()
	require.NoError(t, ReadStoredRuntime(host.directory, "kv", func(stored StoredRuntime) error {
		require.True(t, stored.State.Root().Equal(host.cluster.ListRounds("kv")[expectedRound].Data.Header.Output.StateRoot))
		require.Equal(t, expectedRound, stored.State.Number())
		return stored.LaterRoundsErr
	}))
}

// createOnlyHolder returns two stopped hosts. The first holds round 100, and has pruned the earlier write logs.
func createOnlyHolder(t *testing.T) (holder, empty *testHost) {
	c := startCluster(t, 2, 100)
	holder, empty = c.hosts[0], c.hosts[1]
	holder.storeLog(storedLog{rounds: listRange(1, 100)})
	return holder, empty
}

func (h *testHost) storeNextRounds(lastRound uint64) {
	t, chain := h.cluster.t, h.cluster.Chain
	h.cluster.finalizeRounds(lastRound)
	n := newStorageNode(t, chain)
	n.directory = h.directory
	require.NoError(t, storeRounds(t, n, chain).close())
}

func TestOnlyHolderKeepsItsStateWhenItsLogIsDamaged(t *testing.T) {
	t.Parallel()
	for name, damageLog := range map[string]func(*testing.T, *testHost){
		"table": func(t *testing.T, host *testHost) { flipCommitmentBit(t, host, 1) },
		"write-ahead log": func(t *testing.T, host *testHost) {
			host.storeNextRounds(110)
			flipLogFileBit(t, host, "0*.log", host.cluster.ListRounds("kv")[110].Proof.Commitment.LedgerTransaction)
		},
		"write-ahead log of an earlier release": func(t *testing.T, host *testHost) {
			host.storeNextRounds(110)
			removeLogFiles(t, host, "synced-*")
			flipLogFileBit(t, host, "0*.log", host.cluster.ListRounds("kv")[110].Proof.Commitment.LedgerTransaction)
		},
		"manifest of an earlier release": func(t *testing.T, host *testHost) {
			removeLogFiles(t, host, "synced-*")
			flipLogFileBit(t, host, "MANIFEST-*", []byte("BytewiseComparator"))
		},
		"manifest": func(t *testing.T, host *testHost) {
			flipLogFileBit(t, host, "MANIFEST-*", []byte("BytewiseComparator"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holder, empty := createOnlyHolder(t)
			damageLog(t, holder)
			lastRound := uint64(len(holder.cluster.ListRounds("kv")) - 1)
			requireStoredRound(t, holder, lastRound)

			holder.start()
			holder.cluster.waitUntil("the log is quarantined", func() bool {
				paths, _ := holder.getRuntimeDirectory().ListDamagedLogs()
				return len(paths) > 0 || strings.Contains(holder.getLog(), "damaged round log read")
			})
			require.NoError(t, holder.stop())
			requireStoredRound(t, holder, lastRound)

			holder.start()
			empty.start()
			empty.waitUntilLogged("msg=serving")
			require.NoError(t, empty.stop())
			requireStoredRound(t, empty, lastRound)
		})
	}
}

func TestRoundsAndProposalsAboveTheStateAreCopiedFromADamagedLog(t *testing.T) {
	t.Parallel()
	holder, _ := createOnlyHolder(t)
	statePath, savedPath := holder.getRuntimeDirectory().GetStatePath(), t.TempDir()
	require.NoError(t, os.CopyFS(savedPath, os.DirFS(statePath)))
	holder.storeNextRounds(110)
	log := holder.openLog()
	require.NoError(t, log.SaveProposal(&pb.Proposal{Input: &pb.RoundInput{Runtime: "kv", Round: 111}}))
	require.NoError(t, log.Close())
	// A crash loses the latest rounds of the state.
	require.NoError(t, os.RemoveAll(statePath))
	require.NoError(t, os.CopyFS(statePath, os.DirFS(savedPath)))
	flipLogFileBit(t, holder, "MANIFEST-*", []byte("BytewiseComparator"))

	n := newStorageNode(t, holder.cluster.Chain)
	n.directory = holder.directory
	s, tip, err := openStorage(n, "kv", n.logger)
	require.NoError(t, err)
	proposals, err := s.log.ListProposals(111)
	require.NoError(t, errors.Join(err, s.close()))
	require.EqualValues(t, 110, tip.round)
	require.Len(t, proposals, 1)
}

func TestStateIsReadableWithoutTheRecordOfItsRound(t *testing.T) {
	t.Parallel()
	holder, _ := createOnlyHolder(t)
	flipCommitmentBit(t, holder, 100)
	requireStoredRound(t, holder, 100)

	n := newStorageNode(t, holder.cluster.Chain)
	n.directory = holder.directory
	s, _, err := openStorage(n, "kv", n.logger)
	require.NoError(t, err)
	require.NoError(t, s.close())
	require.NoError(t, ReadQuarantinedRuntime(holder.directory, "kv", func(stored StoredRuntime) error {
		require.EqualValues(t, 100, stored.State.Number())
		require.NotNil(t, stored.Round.Data)
		return nil
	}))
}

func TestOnlyHolderKeepsItsStateWithoutAMarkerFile(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"marker.manifest.*", "marker.format-version.*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			holder, _ := createOnlyHolder(t)
			holder.storeNextRounds(110)
			removeLogFiles(t, holder, pattern)

			n := newStorageNode(t, holder.cluster.Chain)
			n.directory = holder.directory
			s, tip, err := openStorage(n, "kv", n.logger)
			require.NoError(t, err)
			require.NoError(t, s.close())
			require.EqualValues(t, 110, tip.round)
		})
	}
}
