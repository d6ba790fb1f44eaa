package comet

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/validator/reputation"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// demotionHeight is above the first height that a validator which has never voted does not get.
const demotionHeight = 20

func (n *node) getStore() *Store { return n.process.Load().store }

func TestDeadValidatorCostsOnlyItsReservedTurns(t *testing.T) {
	const heightCount = 128
	for reputationHeight, expectedCount := range map[uint64]int{0: 1, math.MaxUint64: heightCount / 4} {
		runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
			c.reputationHeight = reputationHeight
			c.startNodes(c.nodes[1:]...)
			require.NoError(t, c.waitForHeight(demotionHeight+heightCount, c.nodes[1]))
			failedCount := 0
			for offset := range int64(heightCount) {
				if c.nodes[1].getStore().blocks.LoadSeenCommit(demotionHeight+offset).Round > 0 {
					failedCount++
				}
			}
			require.Equal(t, expectedCount, failedCount)
		})
	}
}

func TestProposersFollowTheRotationUntilReputationBegins(t *testing.T) {
	const reputationHeight = 10
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.reputationHeight = reputationHeight
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(4*reputationHeight, c.nodes[0]))
		stored := c.nodes[0].getStore()
		for height := uint64(1); height <= 4*reputationHeight; height++ {
			expected := []byte(must(stored.states.LoadValidators(int64(height))).Proposer.Address)
			if schedule := must(stored.loadSchedule(height - 1)); height > reputationHeight {
				expected = reputation.GetProposer(schedule, height)
			} else {
				require.Nil(t, schedule)
			}
			require.EqualValues(t, expected, stored.blocks.LoadBlockMeta(int64(height)).Header.ProposerAddress, "height=%d", height)
		}
	})
}

func TestScheduleSurvivesARestartCatchUpSyncAndSetChange(t *testing.T) {
	runInSimulatedTime(t, 7, 1, func(t *testing.T, c *cluster) {
		observer, restarted, imported, leaving, joining := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[6], c.nodes[7]
		c.validatorUpdates = map[uint64][]ledger.ValidatorUpdate{15: {
			{ConsensusKey: joining.keys.Consensus.Public(), Power: ledger.ValidatorPower}, {ConsensusKey: leaving.keys.Consensus.Public()},
		}}
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(10, c.nodes...))
		c.cutPower(restarted, 50, 1)
		c.cutPower(imported, 0, 0)
		require.NoError(t, c.waitForHeight(40, observer))
		c.importLatestState(imported, observer)
		c.startNodes(restarted, imported)
		require.NoError(t, c.waitForHeight(80, c.nodes...))
		for _, n := range c.nodes {
			require.True(t, proto.Equal(must(observer.getStore().loadSchedule(80)), must(n.getStore().loadSchedule(80))), n.name)
		}
		require.Zero(t, c.countFailedRounds(observer, 20))
	})
}

// After a restart, no commit precedes the first proposal.
func TestRestartedValidatorsUseTheScheduleInTheirFirstHeight(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.startNodes(c.nodes[1:]...)
		require.NoError(t, c.waitForHeight(demotionHeight, c.nodes[1]))
		differsFromRotation := false
		for range 4 {
			require.NoError(t, c.waitForHeight(c.nodes[2].getHeight()+2, c.nodes[1:]...))
			c.cutPower(c.nodes[1], 0, 0)
			opened := c.openProcess(c.nodes[1])
			state, rotation := opened.engine.machine.GetRoundState(), opened.engine.machine.GetState().Validators
			opened.close()
			expected := reputation.GetProposer(must(c.nodes[2].getStore().loadSchedule(uint64(state.Height)-1)), uint64(state.Height))
			require.EqualValues(t, expected, state.Validators.Proposer.Address)
			differsFromRotation = differsFromRotation || !slices.Equal(expected, rotation.Proposer.Address)
			c.startNodes(c.nodes[1])
		}
		require.True(t, differsFromRotation)
	})
}

func TestLaterRoundsCommitWhileValidatorsDisagreeAboutTheSchedule(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(5, c.nodes...))
		c.stopAll()
		var firstHeight uint64
		for _, n := range c.nodes {
			p := c.openProcess(n)
			firstHeight = max(firstHeight, p.store.GetHeight()+1)
			// Each validator takes all turns. The previous schedule counts too, since a start replays the last block.
			schedule := must(p.store.loadSchedule(p.store.GetHeight() - 1))
			schedule.Proposers = slices.Repeat([][]byte{[]byte(deriveAddress(n.keys.Consensus.PublicBytes()))}, 6)
			require.NoError(t, p.store.saveSchedule(schedule))
			p.close()
		}
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(firstHeight+10, c.nodes...))
		for height := firstHeight + 1; height < firstHeight+4; height++ {
			require.Positive(t, c.nodes[0].getStore().blocks.LoadSeenCommit(int64(height)).Round)
		}
	})
}

func TestPredictedRegionsAreThoseOfTheNextBlocks(t *testing.T) {
	for _, reputationHeight := range []uint64{0, math.MaxUint64} {
		runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
			c.reputationHeight = reputationHeight
			for _, n := range c.nodes {
				c.registry.Operators[c.registry.Nodes[n.name].Registration.Operator].Region = n.name
			}
			c.buildProposal = func(proposer *node, _ uint64) [][]byte { return [][]byte{[]byte(proposer.name)} }
			c.startNodes(c.nodes[1:]...)
			observer := c.nodes[1].process.Load()
			for height := uint64(5); height < 2*demotionHeight; height += 5 {
				require.NoError(t, c.waitForHeight(height, observer.node))
				predicted := observer.engine.options.Schedule.PredictBlocks(time.Now(), height).GetProposerRegions()
				require.Len(t, predicted, 4)
				require.NoError(t, c.waitForHeight(height+4, observer.node))
				for offset, region := range predicted {
					transactions, _ := observer.store.LoadTransactions(height + 1 + uint64(offset))
					require.Equal(t, string(transactions[0]), region)
				}
			}
		})
	}
}

func TestStoreRefusesAScheduleThatALaterOneHasReplaced(t *testing.T) {
	c := newCluster(t, 4, 0)
	archive, stored := openTestStore(t, c.nodes[0].disk)
	defer func() { require.NoError(t, archive.Close()) }()
	require.NoError(t, stored.saveSchedule(&pb.ProposerSchedule{Height: 3 + retainedSchedules}))
	_, err := stored.loadSchedule(3)
	require.ErrorContains(t, err, "is replaced")
	require.Nil(t, must(stored.loadSchedule(3+2*retainedSchedules)))
}

// The first block after a base holds the placeholder's commit, so its schedule names no validator.
func TestScheduleStartsAgainAfterARecovery(t *testing.T) {
	const baseHeight, heightCount = 10, 64
	for _, isLocked := range []bool{false, true} {
		runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
			base := c.selectBase(isLocked, baseHeight, c.nodes...)
			c.nodes[3].disk = vfs.NewCrashableMem()
			c.restartAfter(base, c.nodes...)
			live := c.nodes[1:]
			c.startNodes(live...)
			lastHeight := base.Height + demotionHeight + heightCount
			require.NoError(t, c.waitForHeight(lastHeight+1, live...))

			// An intact disk must keep no schedule that an empty one lacks.
			for _, n := range live {
				for height := uint64(1); height <= base.Height; height++ {
					require.Nil(t, must(n.getStore().loadSchedule(height)), "node=%s height=%d", n.name, height)
				}
				require.True(t, proto.Equal(must(live[0].getStore().loadSchedule(lastHeight)), must(n.getStore().loadSchedule(lastHeight))), n.name)
			}
			// The validator that has not started keeps only its reserved turn, of which 128 heights have one.
			failedCount := 0
			for height := lastHeight - heightCount; height < lastHeight; height++ {
				if live[0].getStore().blocks.LoadSeenCommit(int64(height)).Round > 0 {
					failedCount++
				}
			}
			require.LessOrEqual(t, failedCount, 1)
		})
	}
}
