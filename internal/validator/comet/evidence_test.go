package comet

import (
	"log/slog"
	"strings"
	"testing"

	cometstate "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
)

func TestConflictingVotesAreLoggedAndNeverEnterABlock(t *testing.T) {
	genesis, err := buildGenesisDocument(ledgertest.NewNetwork(ledgertest.Config{}).Genesis)
	require.NoError(t, err)
	state, err := cometstate.MakeGenesisState(genesis)
	require.NoError(t, err)
	conflict, err := types.NewMockDuplicateVoteEvidence(1, genesis.GenesisTime, genesis.ChainID)
	require.NoError(t, err)

	var output strings.Builder
	evidence := newEvidenceLog(slog.New(slog.NewTextHandler(&output, nil)))
	logger := newCometLogger(evidence.logger, func() bool { return false })
	const messageCount = 10000
	for range messageCount {
		logger.Error("failed to process message")
		evidence.ReportConflictingVotes(conflict.VoteA, conflict.VoteB)
	}
	require.Less(t, strings.Count(output.String(), "\n"), messageCount)
	require.Contains(t, output.String(), conflict.VoteA.ValidatorAddress.String())

	block, err := state.MakeBlock(1, nil, &types.Commit{}, []types.Evidence{conflict}, state.Validators.Proposer.Address)
	require.NoError(t, err)
	executor := cometstate.NewBlockExecutor(nil, logger, nil, nil, evidence, nil)
	require.ErrorContains(t, executor.ValidateBlock(state, block), "Too much evidence")
}
