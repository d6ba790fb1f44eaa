package comet

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestFullLogOfTheFirstReleaseAllowsNoPrevoteAgainstALostLock(t *testing.T) {
	for name, test := range map[string]struct{ isLogFull, isFirstRelease, isPrevoteExpected bool }{
		"first release, full log": {true, true, false}, "first release": {false, true, true}, "full log": {true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, keepProtections, func(t *testing.T, s script) {
				s.sendVotes(1, cometpb.PrevoteType, types.BlockID{}, 0, 1, 2)
				time.Sleep(3 * defaultProposeTimeout)
				signer := s.getProcess().signer
				signer.mutex.Lock()
				stored := &signingState{signingPosition: signer.state.signingPosition, Time: signer.state.Time, Message: signer.state.Message}
				signer.mutex.Unlock()
				require.Equal(t, signingPosition{1, 1, stepPrecommit}, stored.signingPosition)
				if test.isFirstRelease {
					require.NoError(t, writeSigningState(signer.database, stored))
				}
				s.prepareProcess = func(p *process) {
					if test.isLogFull {
						p.engine.log.maxHeightBytes = 1
					}
				}
				s.restartValidator()

				signer = s.getProcess().signer
				signer.mutex.Lock()
				signer.isReleased = func(blockLock, int32) bool { return false }
				signer.mutex.Unlock()
				require.Equal(t, test.isPrevoteExpected, signer.SignVote(testChainID, buildVote(1, 2, cometpb.PrevoteType, 2)) == nil)
				require.NoError(t, signer.SignVote(testChainID, buildVote(2, 0, cometpb.PrevoteType, 2)))
			})
		})
	}
}

func TestStartWithClocksAheadDoesNotStopTheChain(t *testing.T) {
	for name, test := range map[string]struct {
		aheadCount int
		outage     time.Duration
	}{"half are ahead": {2, 0}, "half are ahead after an outage": {2, time.Hour}, "none is ahead after an outage": {0, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
				c.startIdleChain()
				height := c.nodes[0].getHeight()
				c.stopAll()
				time.Sleep(test.outage)
				setClockOffsets(24*time.Hour, c.nodes[:test.aheadCount]...)
				c.startNodes(c.nodes...)
				require.NoError(t, c.waitForHeight(height+20, c.nodes...))
				if test.aheadCount > 0 {
					setClockOffsets(0, c.nodes...)
					time.Sleep(2*minJumpDelay + test.outage/jumpDelayDivisor)
				}
				c.requireBlockTime(0)
			})
		})
	}
}

func TestOneValidatorsConflictingVotesDoNotHideAnothers(t *testing.T) {
	var output strings.Builder
	evidence := newEvidenceLog(slog.New(slog.NewTextHandler(&output, nil)))
	flooding := must(types.NewMockDuplicateVoteEvidence(1, time.Now(), testChainID))
	hidden := must(types.NewMockDuplicateVoteEvidence(1, time.Now(), testChainID))
	for range 1000 {
		evidence.ReportConflictingVotes(flooding.VoteA, flooding.VoteB)
	}
	evidence.ReportConflictingVotes(hidden.VoteA, hidden.VoteB)
	require.True(t, strings.Contains(output.String(), hidden.VoteA.ValidatorAddress.String()))
}
