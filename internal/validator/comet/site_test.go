package comet

import (
	"fmt"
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

func TestSiteThatIsCutOffAndReturnsStallsNoHeight(t *testing.T) {
	const siteCount, siteSize, heightCount, maxStall = 4, 5, 12, 400 * time.Millisecond
	for siteIndex := range siteCount {
		t.Run(fmt.Sprint(siteIndex), func(t *testing.T) {
			if testing.Short() && siteIndex != 1 {
				t.Skip("the second site has the first turns after the cut")
			}
			runInSimulatedTime(t, siteCount*siteSize, 0, func(t *testing.T, c *cluster) {
				// The validators of a site are adjacent in the rotation, and each site has hubs.
				members := sortByAddress(c.nodes)
				for index, n := range members {
					c.registry.Operators[c.registry.Nodes[n.name].Registration.Operator].Region = fmt.Sprint(index / siteSize)
				}
				site, observer := members[siteIndex*siteSize:][:siteSize], members[(siteIndex+1)%siteCount*siteSize]
				var isCutOff atomic.Bool
				c.drawDelay = func() time.Duration { return 10 * time.Millisecond }
				c.isPartitioned = func(from, to *node) bool {
					return isCutOff.Load() && slices.Contains(site, from) != slices.Contains(site, to)
				}
				c.startNodes(c.nodes...)
				require.NoError(t, c.waitForHeight(8, observer))
				isCutOff.Store(true)
				longest := c.measureLongestHeight(observer, heightCount)
				isCutOff.Store(false)
				longestAfterReturn := c.measureLongestHeight(observer, heightCount)
				t.Logf("longest_height=%s longest_after_return=%s", longest, longestAfterReturn)
				require.Less(t, max(longest, longestAfterReturn), maxStall)
				require.NoError(t, c.waitForHeight(observer.getHeight(), site...))
			})
		})
	}
}

func TestSilentSiteGetsEachVoteThroughTwoHubs(t *testing.T) {
	const siteCount, siteSize, heightCount = 4, 5, 8
	runInSimulatedTime(t, siteCount*siteSize, 0, func(t *testing.T, c *cluster) {
		for index, n := range c.nodes {
			c.registry.Operators[c.registry.Nodes[n.name].Registration.Operator].Region = fmt.Sprint(index / siteSize)
		}
		site, observer := c.nodes[:siteSize], c.nodes[siteSize]
		var isSilent atomic.Bool
		var directCount, forwardedCount atomic.Int64
		c.alterBatch = func(from, to *node, batch *pb.ConsensusBatch) *pb.ConsensusBatch {
			switch {
			case len(batch.Messages) == 0 || slices.Contains(site, from) == slices.Contains(site, to):
			case slices.Contains(site, from) && isSilent.Load():
				return nil
			case slices.Contains(site, to) && batch.Forward:
				forwardedCount.Add(1)
			case slices.Contains(site, to):
				directCount.Add(1)
			}
			return batch
		}
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(demotionHeight, observer))
		isSilent.Store(true)
		require.NoError(t, c.waitForHeight(observer.getHeight()+heightCount, observer))
		directCount.Store(0)
		forwardedCount.Store(0)
		require.NoError(t, c.waitForHeight(observer.getHeight()+heightCount, c.nodes...))
		require.Zero(t, directCount.Load())
		require.Positive(t, forwardedCount.Load())

		isSilent.Store(false)
		c.cutPower(c.nodes[2*siteSize], 0, 0)
		c.cutPower(c.nodes[3*siteSize], 0, 0)
		require.NoError(t, c.waitForHeight(observer.getHeight()+heightCount, observer))
	})
}

func TestOverdueTransactionLengthensNoWaitForAProposerThatMissedTheLastHeight(t *testing.T) {
	runInSimulatedTime(t, 7, 0, func(t *testing.T, c *cluster) {
		c.hasOverdueTransaction.Store(true)
		members := sortByAddress(c.nodes)
		c.drawDelay = func() time.Duration { return 10 * time.Millisecond }
		// The turn of members[5] is height 8.
		var isCutOff atomic.Bool
		c.observeVote = func(n *node, vote *cometpb.Vote) {
			if n == members[5] && vote.Height == 7 {
				isCutOff.Store(true)
			}
		}
		c.alterBatch = func(from, _ *node, batch *pb.ConsensusBatch) *pb.ConsensusBatch {
			if from == members[5] && isCutOff.Load() {
				return nil
			}
			return batch
		}
		c.hasGossipLink = matchNoLink
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(6, members[0]))
		require.Less(t, c.measureLongestHeight(members[0], 3), c.proposeTimeout/2)
		require.EqualValues(t, 1, members[0].getStore().blocks.LoadSeenCommit(8).Round)
	})
}

func TestSecondRoundGoesToAValidatorOfTheLatestCommit(t *testing.T) {
	runInSimulatedTime(t, 10, 0, func(t *testing.T, c *cluster) {
		// In the rotation, the second round of the first dead validator's height belongs to the next dead one.
		members := sortByAddress(c.nodes)
		live := slices.Concat(members[:3], members[4:6], members[7:9])
		c.startNodes(live...)
		require.NoError(t, c.waitForHeight(demotionHeight, live[0]))
		var maxRound int32
		for height := int64(4); height < demotionHeight; height++ {
			maxRound = max(maxRound, live[0].getStore().blocks.LoadSeenCommit(height).Round)
		}
		require.EqualValues(t, 1, maxRound)
	})
}

func TestSplitPrevotesDoNotWaitForSilentValidators(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		live := c.nodes[1:]
		c.startNodes(live...)
		require.NoError(t, c.waitForHeight(demotionHeight, live...))
		engine := live[0].process.Load().engine
		state := engine.machine.GetRoundState()
		state.Step, state.Votes = cstypes.RoundStepPrevoteWait, cstypes.NewHeightVoteSet(testChainID, state.Height, state.Validators)
		state.Round = 0
		block := types.BlockID{Hash: make([]byte, 32), PartSetHeader: types.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
		for index, id := range []types.BlockID{block, {}, block} {
			require.False(t, engine.pacer.isPrevoteWaitUseless(state), "vote_count=%d", index)
			key := convertPrivateKey(live[index].keys.Consensus)
			vote := &types.Vote{Type: cometpb.PrevoteType, Height: state.Height, BlockID: id, ValidatorAddress: key.PubKey().Address()}
			vote.ValidatorIndex, _ = state.Validators.GetByAddress(vote.ValidatorAddress)
			vote.Signature = must(key.Sign(types.VoteSignBytes(testChainID, vote.ToProto())))
			require.True(t, must(state.Votes.Prevotes(0).AddVote(vote)))
		}
		require.True(t, engine.pacer.isPrevoteWaitUseless(state))
	})
}
