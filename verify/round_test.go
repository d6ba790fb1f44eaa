package verify_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestRoundCannotBeDatedLongAfterItsBlock(t *testing.T) {
	var nextLead time.Duration
	chain := mocknet.NewChain(t, ledgertest.Config{}, func() time.Time {
		defer func() { nextLead = 0 }()
		return time.Now().Add(nextLead)
	})
	// FinalizeRound reads the clock for the round before it does for the block.
	nextLead = protocol.MaxRoundTimeLead + time.Hour
	_, err := newLightClient(t, chain.Genesis).CheckRound(chain.FinalizeRound("kv").Proof)
	require.ErrorContains(t, err, "max_round_time_lead")
}

func TestFinalizedOutcomeWithShortTransactionIDIsAnError(t *testing.T) {
	chain := newTestChain(t, ledgertest.Config{})
	round, err := newLightClient(t, chain.Genesis).ResolveRound(chain.putKeys("a").Proof)
	require.NoError(t, err)
	outcome := protocol.Marshal(&pb.Outcome{TransactionId: []byte{1}})
	tree := protocol.NewChain(chain.Genesis.ChainId).BuildOutcomeTree([][]byte{outcome})
	root := tree.Root()
	round.Header.Output.OutcomesRoot = root[:]
	_, err = round.CheckOutcome(&pb.ProvenOutcome{Outcome: outcome, Path: tree.BuildPath(0)})
	require.ErrorContains(t, err, "transaction_id has size_bytes=1")
}
