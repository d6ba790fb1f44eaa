package compute

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func openTestEvidenceFile(t *testing.T, dataPath string) *evidenceFile {
	file, err := openEvidenceFile(dataPath)
	require.NoError(t, err)
	t.Cleanup(file.close)
	return file
}

func TestAnswerWaitsUntilItsRoundAndBlockAreDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
		n := newStorageNode(t, chain)
		var err error
		n.ledger, err = ledgerclient.New(chain.Genesis, ledgerclient.Options{})
		require.NoError(t, err)
		defer n.ledger.Close()
		n.evidence = openTestEvidenceFile(t, n.directory.DataPath)
		s, tip, err := openStorage(n, "kv", n.logger)
		require.NoError(t, err)
		defer func() { require.NoError(t, s.close()) }()
		stored := chain.ListRounds("kv")[1]

		responses := newOutbox(func(int) {})
		go (&replica{node: n, storage: s}).sendAnswer(reply{outbox: responses}, &pb.Response{Round: 1, RoundProof: stored.Proof})
		synctest.Wait()
		require.Empty(t, responses.queue, "the round is not in the log")

		version, err := replayRound(tip.version, stored.Data)
		require.NoError(t, err)
		tip = newSnapshot(heldState{header: stored.Data.Header, version: version}, stored.Proof)
		s.queueRound(tip, round.Finalize{Data: stored.Data, Proof: stored.Proof})
		require.NotNil(t, responses.takeResponses()[0].response.RoundProof)

		// The fake clock has not reached the commit, so this is the disk after a crash at the answer.
		synctest.Wait()
		restarted := newStorageNode(t, chain)
		require.NoError(t, os.CopyFS(restarted.directory.DataPath, os.DirFS(n.directory.DataPath)))
		recovered, recoveredTip, err := openStorage(restarted, "kv", n.logger)
		require.NoError(t, err)
		require.EqualValues(t, 1, recoveredTip.round)
		require.NoError(t, recovered.close())
		require.Equal(t, stored.Proof.Block.Header.Height, openTestEvidenceFile(t, restarted.directory.DataPath).getHeight())
	})
}

func TestTornEvidenceFileLeavesThePreviousBlock(t *testing.T) {
	dataPath := t.TempDir()
	storeHeights := func(heights ...uint64) {
		file := openTestEvidenceFile(t, dataPath)
		for _, height := range heights {
			// Later blocks are shorter, so each file ends with bytes of an earlier one.
			block := &pb.SignedBlock{Header: &pb.BlockHeader{Height: height}, PartsHash: make([]byte, protocol.HashSize-height)}
			require.NoError(t, file.storeEvidence(&pb.BlockEvidence{Block: block}))
		}
	}
	storeHeights(1, 2, 3)
	storeHeights(5, 4)
	require.EqualValues(t, 5, openTestEvidenceFile(t, dataPath).getHeight())
	require.NoError(t, os.Truncate(filepath.Join(dataPath, evidenceFileNames[1]), evidenceHeaderBytes+4))
	require.EqualValues(t, 3, openTestEvidenceFile(t, dataPath).getHeight())
}
