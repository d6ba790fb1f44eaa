package idempotency

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestStoredOutcomeRaisesTheRoundOfLaterReads(t *testing.T) {
	f := newFixture(t)
	earlierBlock := f.CommitBlock()
	executed := f.requireValue("key", `{"value":1}`)
	require.NoError(t, f.executor.Close())

	f.SetFault(mocknet.AnswerAtBlock(earlierBlock), f.Validators...)
	f.openExecutor()
	f.requireValue("key", `{"value":1}`)
	highestRound, err := f.executor.client.GetHighestRound(t.Context(), "kv")
	require.NoError(t, err)
	require.Equal(t, executed.Round, highestRound)
}
