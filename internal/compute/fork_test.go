package compute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

// startChains returns two chains of one genesis, whose blocks take their times from one clock.
func startChains(t *testing.T) (first *mocknet.Chain, startSecond func() *mocknet.Chain) {
	now := time.Now()
	startChain := func() *mocknet.Chain {
		return mocknet.NewChain(t, ledgertest.Config{}, func() time.Time {
			now = now.Add(time.Second)
			return now
		})
	}
	return startChain(), startChain
}

func TestNewFeedCannotGoBackAndRevealsASecondChain(t *testing.T) {
	chain, startSecondChain := startChains(t)
	older, newest := chain.CommitBlock().Signed, chain.CommitBlock().Signed
	n := &node{}
	isCurrent, err := n.observeBlock(newest)
	require.NoError(t, err)
	require.True(t, isCurrent)

	n.clock.arrivalUnixMs.Store(0)
	isCurrent, err = n.observeBlock(older)
	require.NoError(t, err)
	require.False(t, isCurrent)
	_, err = n.observeBlock(newest)
	require.NoError(t, err)
	require.False(t, n.clock.hasRecentBlock(), "a repeated block is no sign of progress")

	second := startSecondChain()
	for block := second.GetNewestBlock(); block.Signed.Header.Height <= newest.Header.Height; block = second.CommitBlock() {
		_, err = n.observeBlock(block.Signed)
		require.ErrorIs(t, err, errFork)
	}
}

func TestLedgerTipOfAHigherSecondChainContradictsTheAppliedRound(t *testing.T) {
	chain, startSecondChain := startChains(t)
	laggingBlock := chain.GetNewestBlock().Signed.Header
	own := chain.FinalizeRound("kv")
	applied := newSnapshot(heldState{header: own.Data.Header}, own.Proof)
	checkTip := func(source *mocknet.Chain) error {
		rounds := source.ListRounds("kv")
		return checkLedgerTip(chain.Chain, applied, source.CommitBlock().Signed.Header, rounds[len(rounds)-1].Data.Header)
	}
	require.NoError(t, checkLedgerTip(chain.Chain, applied, laggingBlock, chain.ListRounds("kv")[1].Data.Header))

	second := startSecondChain()
	for range 5 {
		second.CommitBlock()
	}
	// The second chain's tip is below, at and then directly above the applied round.
	for range 3 {
		require.NoError(t, checkTip(chain))
		require.ErrorIs(t, checkTip(second), errFork)
		chain.FinalizeRound("kv")
		second.FinalizeRound("kv")
	}
}
