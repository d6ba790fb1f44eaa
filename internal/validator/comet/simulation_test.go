package comet

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
)

var (
	firstSeed  = flag.Uint64("first-seed", 1, "the first seed of the consensus simulation")
	seedCount  = flag.Uint64("seeds", 50, "the number of seeds of the consensus simulation")
	printsLogs = flag.Bool("node-logs", false, "print the logs and votes of the simulated validators")
)

const (
	// Partitions and power losses end at the first of these limits. Byzantine behaviour never ends.
	maxFaultHeight   = 8
	maxFaultDuration = 30 * time.Second
	// progressHeightCount blocks must follow, within progressTimeout.
	progressHeightCount = 4
)

// lockedRandom is safe for concurrent use. A seed fixes the kinds and rates of a run's faults. The
// order of goroutines and CometBFT's own choices of what to gossip vary, so a rerun may need -count.
type lockedRandom struct {
	mutex  sync.Mutex
	source *rand.Rand
}

func (r *lockedRandom) drawIndex(count int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.source.IntN(count)
}

func (r *lockedRandom) drawChance(percent int) bool { return r.drawIndex(100) < percent }

func (r *lockedRandom) drawChoice(choices ...int) int { return choices[r.drawIndex(len(choices))] }

func (r *lockedRandom) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.drawIndex(int(limit)))
}

// simulation injects the faults of one seed into a cluster. Fewer than a third of the keys are Byzantine.
type simulation struct {
	*cluster
	random *lockedRandom
	honest []*node
	// members are the validators of the genesis. joining and leaving are updated at the given heights.
	members                 []*node
	joining, leaving        *node
	joinHeight, leaveHeight int64

	// The Byzantine validators' behaviour, each in percent of its occasions.
	supportPercent, claimPercent             int
	omissionPercent, corruptionPercent       int
	proposalFaultPercent, secondBlockPercent int
	// An honest precommit for a block is the moment at which a fault matters most.
	powerLossPercent, partitionPercent int

	isHealed    atomic.Bool
	powerLosses chan *node
	// isolatedUntil holds a time.Time for each partitioned *node.
	isolatedUntil sync.Map
}

// runSimulation returns the first violation of agreement or progress.
func runSimulation(t *testing.T, seed uint64, prepareProcess func(*process)) (err error) {
	random := &lockedRandom{source: rand.New(rand.NewPCG(seed, 0))}
	// With the spare, both sizes have enough registered validators for hubs.
	runInSimulatedTime(t, random.drawChoice(4, 4, 4, 4, 7), random.drawChoice(0, 1), func(t *testing.T, c *cluster) {
		c.prepareProcess = prepareProcess
		if *printsLogs {
			c.logger = slog.New(slog.NewTextHandler(t.Output(), nil))
		}
		s := &simulation{cluster: c, random: random, powerLosses: make(chan *node, 1)}
		s.assignRoles()
		s.drawFaults()
		c.startNodes(c.nodes...)
		s.injectFaults()
		err = c.waitForHeight(max(s.findHighestHeight(), maxFaultHeight)+progressHeightCount, s.honest...)
	})
	return err
}

func (s *simulation) assignRoles() {
	s.members = slices.Clone(s.nodes[:len(must(buildGenesisDocument(s.genesis)).Validators)])
	s.honest = slices.Clone(s.members)
	for range (len(s.members) - 1) / 3 {
		index := s.random.drawIndex(len(s.honest))
		s.honest[index].isByzantine = true
		s.honest = slices.Delete(s.honest, index, index+1)
	}
	if len(s.nodes) == len(s.members) {
		return
	}
	s.joining, s.leaving = s.nodes[len(s.members)], s.honest[s.random.drawIndex(len(s.honest))]
	s.honest = append(s.honest, s.joining)
	s.joinHeight = int64(1 + s.random.drawIndex(3))
	s.leaveHeight = s.joinHeight + int64(s.random.drawIndex(3))
	s.validatorUpdates = map[uint64][]ledger.ValidatorUpdate{
		uint64(s.joinHeight): {{ConsensusKey: s.joining.keys.Consensus.Public(), Power: ledger.ValidatorPower}},
	}
	removal := ledger.ValidatorUpdate{ConsensusKey: s.leaving.keys.Consensus.Public()}
	s.validatorUpdates[uint64(s.leaveHeight)] = append(s.validatorUpdates[uint64(s.leaveHeight)], removal)
}

// listMembers returns the validators with power at height, in the order of their indexes.
func (s *simulation) listMembers(height int64) []*node {
	const updateDelay = 2
	members := slices.Clone(s.members)
	if s.joining != nil && height >= s.joinHeight+updateDelay {
		members = append(members, s.joining)
	}
	if height >= s.leaveHeight+updateDelay {
		members = slices.DeleteFunc(members, func(n *node) bool { return n == s.leaving })
	}
	return sortByAddress(members)
}

func sortByAddress(nodes []*node) []*node {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *node) int {
		return strings.Compare(deriveAddress(a.keys.Consensus.PublicBytes()), deriveAddress(b.keys.Consensus.PublicBytes()))
	})
}

// drawFaults turns each kind of fault off in some runs, since one kind can mask the effect of another.
func (s *simulation) drawFaults() {
	s.proposalFaultPercent = s.random.drawChoice(0, 35, 35, 60)
	s.secondBlockPercent = s.random.drawChoice(0, 50, 100)
	s.corruptionPercent = s.random.drawChoice(0, 0, 20)
	s.omissionPercent = s.random.drawChoice(0, 0, 30)
	s.powerLossPercent = s.random.drawChoice(0, 15, 40)
	s.partitionPercent = s.random.drawChoice(0, 15, 40)
	if s.random.drawChance(60) {
		// The Byzantine Engines only follow the chain and propose. All their votes are forged.
		s.omissionPercent = 100
		s.supportPercent = s.random.drawChoice(70, 100)
		s.claimPercent = s.random.drawChoice(0, 60, 100)
		s.dropsGossip = func(from, to *node) bool { return from.isByzantine && !to.isByzantine }
	} else if s.random.drawChance(70) {
		s.duplicateKeys()
	}
	maxDelay := time.Duration(s.random.drawChoice(2, 20, 20, 200)) * time.Millisecond
	s.drawDelay = func() time.Duration { return s.random.drawDuration(maxDelay) }
	s.isPartitioned = func(from, to *node) bool { return s.isIsolated(from) || s.isIsolated(to) }
	s.alterBatch = s.alterByzantineBatch
	s.observeVote = s.reactToVote
}

// duplicateKeys runs each Byzantine validator twice, and lets each honest one reach one of the copies.
func (s *simulation) duplicateKeys() {
	isSecondGroup := map[*node]bool{}
	for _, n := range slices.Clone(s.nodes) {
		if n.isByzantine {
			duplicate := &node{name: n.name, keys: n.keys, disk: vfs.NewCrashableMem(), isByzantine: true}
			s.nodes = append(s.nodes, duplicate)
			isSecondGroup[duplicate] = true
		} else {
			isSecondGroup[n] = s.random.drawChance(50)
		}
	}
	s.hasPushLink = func(from, to *node) bool {
		return !from.isByzantine && !to.isByzantine || isSecondGroup[from] == isSecondGroup[to]
	}
	s.hasGossipLink = s.hasPushLink
}

func (s *simulation) isIsolated(n *node) bool {
	end, found := s.isolatedUntil.Load(n)
	return found && time.Now().Before(end.(time.Time)) && !s.isHealed.Load()
}

func (s *simulation) reactToVote(voter *node, vote *cometpb.Vote) {
	s.logger.Info("vote", "node", voter.name, "height", vote.Height, "round", vote.Round, "type", int(vote.Type), "hash", fmt.Sprintf("%.3X", vote.BlockID.Hash))
	if voter.isByzantine {
		return
	}
	s.supportVote(voter, vote)
	if vote.Type != cometpb.PrecommitType || len(vote.BlockID.Hash) == 0 {
		return
	}
	// A block is decided once the Byzantine validators could complete its commit, and show it to a client.
	members := s.listMembers(vote.Height)
	if byzantineCount := (len(s.members) - 1) / 3; 3*(s.history.countMatchingVotes(vote)+byzantineCount) > 2*len(members) {
		s.history.recordDecision(vote.Height, vote.BlockID.Hash)
	}
	if !slices.ContainsFunc(s.honest, s.isIsolated) && s.random.drawChance(s.partitionPercent) {
		end := time.Now().Add(s.random.drawDuration(6 * time.Second))
		for range (len(members) - 1) / 3 {
			s.isolatedUntil.Store(s.honest[s.random.drawIndex(len(s.honest))], end)
		}
	}
	if s.random.drawChance(s.powerLossPercent) {
		select {
		case s.powerLosses <- voter:
		default:
		}
	}
}

func (s *simulation) injectFaults() {
	defer s.isHealed.Store(true)
	for deadline := time.Now().Add(maxFaultDuration); s.findHighestHeight() < maxFaultHeight && time.Now().Before(deadline); {
		select {
		case voter := <-s.powerLosses:
			time.Sleep(2 * s.drawDelay())
			s.restartNodes(voter)
		case <-time.After(s.random.drawDuration(200 * time.Millisecond)):
			if s.random.drawChance(s.powerLossPercent / 10) {
				s.restartNodes(s.honest[s.random.drawIndex(len(s.honest)):]...)
			}
		}
	}
}

func (s *simulation) restartNodes(nodes ...*node) {
	for _, n := range nodes {
		s.logger.Info("power loss", "node", n.name)
		s.cutPower(n, s.random.drawChoice(0, 50, 100), uint64(s.random.drawIndex(1<<30)))
	}
	time.Sleep(s.random.drawDuration(500 * time.Millisecond))
	s.startNodes(nodes...)
}

func (s *simulation) findHighestHeight() (height uint64) {
	for _, n := range s.honest {
		height = max(height, n.getHeight())
	}
	return height
}

func TestValidatorsAgreeAndProgressUnderSeededFaults(t *testing.T) {
	count := *seedCount
	if testing.Short() {
		count = min(count, 8)
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runSimulation(t, seed, keepProtections))
		})
	}
}

func removeLockProtection(p *process) {
	p.signer.isReleased = func(blockLock, int32) bool { return true }
	removeMajorityClaims(p)
}

func removeMajorityClaims(p *process) {
	p.engine.log.prepareReplay = func(*cstypes.HeightVoteSet, *types.Vote) error { return nil }
}

func removeVariantFilter(p *process) {
	p.engine.checkMessage = func(consensus.Message) error { return nil }
}
