package validator

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestCopierFindsTheProofsAtBothEndsOfARangeInFewCalls(t *testing.T) {
	const lastRound = protocol.RetainedRoundProofs
	for _, gap := range []struct{ first, last uint64 }{{0, 0}, {1, 1}, {1, 300}, {100, 511}, {200, lastRound}, {1, lastRound}} {
		isHeld := func(round uint64) bool { return round < gap.first || round > gap.last }
		callCount := 0
		fetchRounds := func(_ context.Context, rounds roundRange) (fetched []ledgerclient.Round, err error) {
			callCount++
			for round := rounds.first; round <= rounds.last && isHeld(round) && len(fetched) < protocol.MaxFetchRounds; round++ {
				block := &pb.SignedBlock{Header: &pb.BlockHeader{Height: round}}
				fetched = append(fetched, ledgerclient.Round{Proof: &pb.RoundProof{Block: block}})
			}
			return fetched, nil
		}
		records := openTestArchive(t, vfs.NewMem())
		require.NoError(t, proofCopier{records, fetchRounds}.copyRanges(t.Context(), []roundRange{{"kv", 1, lastRound}}))
		require.Less(t, callCount, 50)
		for round := uint64(1); round <= lastRound; round++ {
			proof, err := records.loadRoundProofs("kv", round)
			require.NoError(t, err)
			require.Equal(t, isHeld(round), proof.GetBlock().GetHeader().GetHeight() == round, "gap=%v round=%d", gap, round)
		}
	}
}
