package comet

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// measureLongestHeight returns the longest of the observer's next heightCount heights.
func (c *cluster) measureLongestHeight(observer *node, heightCount int) (longest time.Duration) {
	for range heightCount {
		startTime := time.Now()
		require.NoError(c.t, c.waitForHeight(observer.getHeight()+1, observer))
		longest = max(longest, time.Since(startTime))
	}
	return longest
}

// delayProposals lets the votes of proposers overtake their proposals, and turns gossip off.
func (c *cluster) delayProposals(delay time.Duration, proposers ...*node) {
	c.hasGossipLink = matchNoLink
	c.alterBatch = func(from, to *node, batch *pb.ConsensusBatch) *pb.ConsensusBatch {
		if !slices.Contains(proposers, from) || len(batch.Messages) == 0 || batch.Messages[0].GetProposal() == nil {
			return batch
		}
		time.AfterFunc(delay, func() {
			if p := to.process.Load(); p != nil {
				sender, _ := p.engine.path.FindPeer([]byte(deriveAddress(from.keys.Consensus.PublicBytes())))
				_ = p.engine.pusher.ReceiveProposal(p.ctx, sender, batch.Messages[0].GetProposal()) // It fails when the test ends.
			}
		})
		return nil
	}
}

// countFailedRounds waits for the observer's next heightCount heights.
func (c *cluster) countFailedRounds(observer *node, heightCount int) (roundCount int32) {
	for range heightCount {
		height := observer.getHeight() + 1
		require.NoError(c.t, c.waitForHeight(height, observer))
		roundCount += observer.process.Load().store.blocks.LoadSeenCommit(int64(height)).Round
	}
	return roundCount
}

func TestProposeTimeoutAdaptsIfEveryProposalIsSlowerThanTheVotes(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.delayProposals(c.proposeTimeout/2, c.nodes...)
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(10, c.nodes...))
		require.Zero(t, c.countFailedRounds(c.nodes[0], 8))
	})
}

func TestProposersThatAreCutOffTogetherCostLessThanOneProposeTimeout(t *testing.T) {
	runInSimulatedTime(t, 7, 0, func(t *testing.T, c *cluster) {
		members := sortByAddress(c.nodes)
		var isCutOff atomic.Bool
		c.drawDelay = func() time.Duration { return 10 * time.Millisecond }
		c.isPartitioned = func(from, _ *node) bool { return isCutOff.Load() && slices.Contains(members[1:3], from) }
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(uint64(len(members)), members[0]))
		isCutOff.Store(true)
		require.Less(t, c.measureLongestHeight(members[0], len(members)), c.proposeTimeout)
	})
}

func TestSlowProposerGetsTheFullTimeoutWhileATransactionIsOverdue(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		slow := c.nodes[0]
		c.delayProposals(c.proposeTimeout*3/4, slow)
		c.buildProposal = func(proposer *node, _ uint64) [][]byte { return [][]byte{[]byte(proposer.name)} }
		c.startNodes(c.nodes...)
		observer := c.nodes[1]
		listProposers := func(firstHeight, lastHeight uint64) (names []string) {
			require.NoError(t, c.waitForHeight(lastHeight, observer))
			for height := firstHeight; height <= lastHeight; height++ {
				transactions, _ := observer.process.Load().store.LoadTransactions(height)
				names = append(names, string(transactions[0]))
			}
			return names
		}
		require.NotContains(t, listProposers(5, 12), slow.name)
		c.hasOverdueTransaction.Store(true)
		require.Contains(t, listProposers(14, 21), slow.name)
	})
}

func TestRoundEndsOnceNoBlockCanGetAQuorum(t *testing.T) {
	for name, hasProposal := range map[string]bool{"before the proposal": false, "after a prevote for it": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, keepProtections, func(t *testing.T, s script) {
				if hasProposal {
					s.sendProposal(0, must(encodeBlock(s.buildBlock("late"))))
				}
				s.pushVotes(s.signVote(1, 0, cometpb.PrevoteType, types.BlockID{}))
				require.Nil(t, s.getOwnVote(0, cometpb.PrecommitType))
				s.pushVotes(s.signVote(2, 0, cometpb.PrevoteType, types.BlockID{}))
				precommit := s.getOwnVote(0, cometpb.PrecommitType)
				require.NotNil(t, precommit)
				require.True(t, precommit.BlockID.IsZero())
			})
		})
	}
}

func TestNilPrevoteAfterAQuorumEndsThePrevoteTimeout(t *testing.T) {
	runScript(t, keepProtections, func(t *testing.T, s script) {
		id := s.sendProposal(0, must(encodeBlock(s.buildBlock("late"))))
		s.pushVotes(s.signVote(0, 0, cometpb.PrevoteType, id), s.signVote(1, 0, cometpb.PrevoteType, types.BlockID{}))
		require.Equal(t, cstypes.RoundStepPrevoteWait, s.getState().Step)
		s.pushVotes(s.signVote(2, 0, cometpb.PrevoteType, types.BlockID{}))
		require.NotNil(t, s.getOwnVote(0, cometpb.PrecommitType))
	})
}

func TestSlowVotesLengthenTheNextWaitForAProposal(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		var delay atomic.Int64
		c.drawDelay = func() time.Duration { return time.Millisecond + time.Duration(delay.Load()) }
		c.observeVote = func(_ *node, vote *cometpb.Vote) {
			if vote.Height == 20 {
				delay.Store(int64(3 * minVotingTime))
			}
		}
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(20, c.nodes[0]))
		require.Zero(t, c.countFailedRounds(c.nodes[0], 3))
	})
}
