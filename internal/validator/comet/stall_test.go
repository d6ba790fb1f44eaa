package comet

import (
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestSkippedRoundEndsOnlyAfterTheOwnPrevoteIsLogged(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		// Consensus is not running, so only the calls below can schedule a timeout.
		p := c.openProcess(sortByAddress(c.nodes)[scriptedIndex])
		defer p.close()
		pusher := p.engine.pusher
		pusher.machine.Height = 100
		require.True(t, pusher.pacer.shouldSkipRound(&pusher.machine.RoundState))
		prevote := &types.Vote{Type: cometpb.PrevoteType, Height: 100}

		require.NoError(t, pusher.pushVote(prevote.ToProto()))
		require.NotEqual(t, cstypes.RoundStepPrevoteWait, pusher.pacer.getLatest().Step, "consensus could precommit before it logs the prevote")
		p.engine.admitMessage(&consensus.VoteMessage{Vote: prevote}, true)
		require.Equal(t, cstypes.RoundStepPrevoteWait, pusher.pacer.getLatest().Step)
	})
}

// An earlier release could leave such disks: the precommit is signed, and the prevote is not in the log.
func TestRoundEndsAlthoughPrevotesAreLost(t *testing.T) {
	for name, test := range map[string]struct{ runningCount, lostCount int }{
		"one of three": {3, 1}, "two of four": {4, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
				running := sortByAddress(c.nodes)[:test.runningCount]
				c.prepareProcess = func(p *process) {
					if slices.Contains(running[1:1+test.lostCount], p.node) {
						precommit := &cometpb.Vote{Type: cometpb.PrecommitType, Height: 1, Timestamp: time.Now()}
						require.NoError(t, p.signer.SignVote(testChainID, precommit))
					}
				}
				c.startNodes(running...)
				require.NoError(t, c.waitForHeight(2, running...))
			})
		})
	}
}
