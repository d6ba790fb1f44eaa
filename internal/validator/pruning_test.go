package validator

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestProofsOfEachRuntimesLatestRoundsOutlastTheirBlocks(t *testing.T) {
	lastRounds := map[string]uint64{"kv": protocol.RetainedRoundProofs + 200, "kv-1": 3}
	records, blocks := openTestArchive(t, vfs.NewMem()), map[uint64]*blockCommitments{}
	loadBlock := func(height uint64) (*blockCommitments, error) { return blocks[height], nil }
	for height := uint64(1); height <= 2*indexPruningStep; height++ {
		var transactions [][]byte
		var rounds []ledger.FinalizedRound
		for runtime, lastRound := range lastRounds {
			if height <= lastRound {
				header := &pb.RoundHeader{Input: &pb.RoundInput{Runtime: runtime, Round: height}}
				rounds = append(rounds, ledger.FinalizedRound{Header: header, TransactionIndex: len(transactions)})
				transactions = append(transactions, fmt.Append(nil, runtime, height))
			}
		}
		blocks[height] = newBlockCommitments(&pb.SignedBlock{Header: &pb.BlockHeader{Height: height}}, transactions, rounds)
		require.NoError(t, records.indexRounds(height, rounds))
		if height%blockPruningStep == 0 {
			retainHeight := height - protocol.MinRetainedBlocks
			require.NoError(t, records.pruneRounds(retainHeight, height%indexPruningStep == 0, loadBlock))
			for pruned := range retainHeight {
				delete(blocks, pruned)
			}
		}
	}
	for runtime, lastRound := range lastRounds {
		for round := uint64(1); round <= lastRound+1; round++ {
			proof, err := records.loadRoundProofs(runtime, round)
			require.NoError(t, err)
			if round > lastRound || round+protocol.RetainedRoundProofs <= lastRound {
				require.Nil(t, proof, "runtime=%s round=%d", runtime, round)
				continue
			}
			require.Equal(t, round, proof.GetBlock().GetHeader().GetHeight())
			require.Len(t, proof.Commitments, 1)
			require.Equal(t, fmt.Append(nil, runtime, round), proof.Commitments[0].LedgerTransaction)
		}
	}
}
