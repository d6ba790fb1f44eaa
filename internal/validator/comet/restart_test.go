package comet

import (
	"crypto/sha256"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// readStoppedNode returns the latest block of a stopped node, and its locked block or nil.
func (c *cluster) readStoppedNode(n *node) (latest, locked *Block) {
	p := c.openProcess(n)
	defer p.close()
	if height := p.store.blocks.Height(); height > 0 {
		latest = must(DecodeBlock(must(p.store.LoadCommittedBlock(height))))
	}
	if encoded := must(p.store.LoadLockedBlock(p.signer)); encoded != nil {
		locked = must(DecodeBlock(encoded))
	}
	return latest, locked
}

// restartAfter gives each of the stopped nodes a new consensus key and the state after base.
func (c *cluster) restartAfter(base *Block, nodes ...*node) {
	restart := Restart{Base: base, Certified: &pb.BlockEvidence{Block: base.Signed}, StateRoot: sha256.Sum256(base.Hash[:])}
	for _, n := range nodes {
		n.keys.Consensus = protocol.GeneratePrivateKey()
		c.registry.Nodes[n.name].Registration.Validator.ConsensusKey = n.keys.Consensus.PublicBytes()
		restart.ConsensusKeys = append(restart.ConsensusKeys, n.keys.Consensus.PublicBytes())
	}
	// The history identifies a voter by its name, and the old keys may have voted above the base.
	c.history.votes = nil
	for _, n := range nodes {
		archive, restarted := openTestStore(c.t, n.disk)
		require.NoError(c.t, restarted.RestartAfter(c.genesis, restart))
		require.NoError(c.t, archive.Close())
		require.NoError(c.t, n.disk.RemoveAll("position"))
		n.importedHeight, n.importedRoot, n.hasStarted = base.Height, restart.StateRoot, true
		p := c.openProcess(n)
		require.NoError(c.t, p.signer.ResumeAbove(base.Height))
		p.close()
	}
}

// stopAtPrecommit cuts the power of all nodes once the first has locked a block at height, which none has committed.
func (c *cluster) stopAtPrecommit(height uint64, nodes ...*node) {
	locked := make(chan struct{})
	disks := map[*node]*vfs.MemFS{}
	c.observeVote = func(n *node, vote *cometpb.Vote) {
		if vote.Type != cometpb.PrecommitType || uint64(vote.Height) != height || len(vote.BlockID.Hash) == 0 {
			return
		}
		c.linkMutex.Lock()
		disks[n] = n.disk.CrashClone(vfs.CrashCloneCfg{})
		isLast := len(disks) == len(nodes)
		c.linkMutex.Unlock()
		if isLast {
			close(locked)
		}
		<-n.process.Load().ctx.Done()
	}
	c.startNodes(nodes...)
	<-locked
	synctest.Wait()
	c.stopAll()
	c.observeVote = func(*node, *cometpb.Vote) {}
	for n, disk := range disks {
		n.disk = disk
	}
}

// selectBase runs nodes to about height, stops them, and returns the base that the first one's disk gives.
func (c *cluster) selectBase(isLocked bool, height uint64, nodes ...*node) *Block {
	if isLocked {
		c.stopAtPrecommit(height, nodes...)
	} else {
		c.startNodes(nodes...)
		require.NoError(c.t, c.waitForHeight(height, nodes...))
		c.stopAll()
	}
	var base *Block
	for _, n := range nodes {
		latest, locked := c.readStoppedNode(n)
		if isLocked {
			require.Equal(c.t, height, locked.Height)
			require.Equal(c.t, latest.Hash, locked.ParentHash)
			require.Nil(c.t, c.history.decisions[int64(height)])
		}
		for _, candidate := range []*Block{latest, locked} {
			if candidate != nil && (base == nil || candidate.Height > base.Height) {
				base = candidate
			}
		}
	}
	return base
}

func TestNewValidatorsContinueAfterABase(t *testing.T) {
	for _, isLocked := range []bool{false, true} {
		t.Run(fmt.Sprint("is_locked=", isLocked), func(t *testing.T) {
			runInSimulatedTime(t, 4, 3, func(t *testing.T, c *cluster) {
				base := c.selectBase(isLocked, 5, c.nodes[:4]...)
				c.nodes[2].disk, c.nodes[3].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
				c.restartAfter(base, c.nodes...)
				time.Sleep(time.Hour)

				// Six of seven start, and the last one catches up from the base.
				c.startNodes(c.nodes[:6]...)
				require.NoError(t, c.waitForHeight(base.Height+10, c.nodes[:6]...))
				c.startNodes(c.nodes[6])
				require.NoError(t, c.waitForHeight(base.Height+20, c.nodes...))
				blocks := c.nodes[6].process.Load().store
				first := must(DecodeBlock(must(blocks.LoadCommittedBlock(int64(base.Height) + 1))))
				require.Equal(t, base.Hash, first.ParentHash)
				require.Equal(t, base.Time.Add(timeAfterBase), first.Time)
				require.Equal(t, base.Signed.PartsHash, must(blocks.LoadSignedBlock(base.Height)).PartsHash)
				require.Len(t, must(blocks.LoadSignedBlock(base.Height)).Precommits, 3)
				c.requireBlockTime(0)

				// A validator syncs a state after the base, and then every block needs its vote.
				for _, n := range c.nodes[4:] {
					c.cutPower(n, 0, 0)
				}
				c.importLatestState(c.nodes[4], c.nodes[0])
				c.startNodes(c.nodes[4])
				require.NoError(t, c.waitForHeight(c.nodes[0].getHeight()+5, c.nodes[:5]...))

				height := c.nodes[0].getHeight()
				c.stopAll()
				second := c.selectBase(!isLocked, height+5, c.nodes[:5]...)
				c.restartAfter(second, c.nodes[:4]...)
				c.startNodes(c.nodes[:4]...)
				require.NoError(t, c.waitForHeight(second.Height+10, c.nodes[:4]...))
			})
		})
	}
}

func TestRestartDeletesTheOldValidatorsMessages(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.stopAtPrecommit(3, c.nodes...)
		committed, _ := c.readStoppedNode(c.nodes[0])
		c.restartAfter(committed, c.nodes...)
		p := c.openProcess(c.nodes[0])
		defer p.close()
		_, err := must(p.engine.log.readEntries()).Decode()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestPowerLossesAroundTheFirstBlockAfterABase(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
				base := c.selectBase(seed%2 == 0, 3, c.nodes...)
				c.restartAfter(base, c.nodes...)
				// Each start gets a little further, so the losses fall in every step of the first heights.
				for attempt := uint64(0); c.nodes[0].getHeight() < base.Height+3; attempt++ {
					require.Less(t, attempt, uint64(200), "the chain does not continue")
					for _, n := range c.nodes {
						c.cutPower(n, int(seed%3)*50, seed+attempt)
					}
					c.startNodes(c.nodes...)
					time.Sleep(time.Duration(attempt*attempt*(seed+1)) * time.Millisecond)
					require.NoError(t, c.history.getViolation())
				}
			})
		})
	}
}

func TestFirstProposerAfterABaseCannotChooseTheBlockTime(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.restartAfter(c.selectBase(false, 3, c.nodes...), c.nodes...)
		p := c.openProcess(c.nodes[0])
		defer p.close()
		state := p.engine.machine.GetState()
		filter := variantFilter{machine: p.engine.machine, executor: p.engine.executor, verified: &p.engine.verified}
		checkProposal := func(lead time.Duration) error {
			signed := state.Copy()
			signed.LastBlockTime = signed.LastBlockTime.Add(lead)
			block := must(state.MakeBlock(state.LastBlockHeight+1, nil, must(signPlaceholderCommit(signed)), nil, state.Validators.Proposer.Address))
			return filter.checkBlock(must(encodeBlock(block)))
		}
		require.ErrorContains(t, checkProposal(30*time.Second), "block after a recovery has block_time=")
		require.NoError(t, checkProposal(0))
	})
}

func TestLockedBlockIsThatOfTheLatestQuorumOfPrevotes(t *testing.T) {
	runScript(t, keepProtections, func(t *testing.T, s script) {
		validator := s.members[scriptedIndex]
		readLock := func() *Block {
			s.cutPower(validator, 0, 0)
			_, locked := s.readStoppedNode(validator)
			s.restartValidator()
			return locked
		}
		first := s.sendProposal(0, must(encodeBlock(s.buildBlock("first"))))
		s.sendVotes(0, cometpb.PrevoteType, first, 0)
		require.Nil(t, readLock())
		s.sendVotes(0, cometpb.PrevoteType, first, 0, 1)
		require.Equal(t, [][]byte{[]byte("first")}, readLock().Transactions)

		s.sendVotes(0, cometpb.PrecommitType, types.BlockID{}, 0, 1, 2)
		time.Sleep(defaultProposeTimeout / 5)
		second := s.sendProposal(1, must(encodeBlock(s.buildBlock("second"))))
		s.sendVotes(1, cometpb.PrevoteType, second, 0, 1, 2)
		locked := readLock()
		require.Equal(t, [][]byte{[]byte("second")}, locked.Transactions)
		require.EqualValues(t, 1, locked.Signed.ConsensusRound)
	})
}

func TestLockThatTheLogLacksIsAnError(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.stopAtPrecommit(3, c.nodes...)
		p := c.openProcess(c.nodes[0])
		defer p.close()
		require.NoError(t, p.engine.log.rows.deleteRows())
		_, err := p.store.LoadLockedBlock(p.signer)
		require.ErrorIs(t, err, ErrIncompleteRecord)
	})
}
