package simulator

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const emptyBlockInterval = time.Second

// consensus stands for all validators: one ledger, one pool, and agreement that only takes time.
type consensus struct {
	endpoint
	runner *ledgertest.Runner
	pool   *ledger.Pool
	// submitted holds what arrived since the last proposal, valid or not.
	submitted  [][]byte
	isDeciding bool
	// committedAt is the next block's time, since CometBFT takes that from the previous block's votes.
	committedAt time.Time
	latest      *ledgerState
}

// ledgerState is the state after one block.
type ledgerState struct {
	ledgertest.Runner
	summary    *pb.LedgerSummary
	committees *pb.RuntimeCommittees
	tip        *pb.RoundHeader
	// hosts names the nodes that are neither convicted nor suspended, sorted.
	hosts []string
}

func (s *simulation) startConsensus() {
	runner := requireValue(ledgertest.NewRunner(s.keys))
	s.consensus = consensus{endpoint: newEndpoint(0), runner: runner, pool: runner.Ledger.NewPool(), committedAt: s.getTime()}
	s.consensus.latest = s.readLedgerState()
	s.proposeBlock()
}

func (s *simulation) readLedgerState() *ledgerState {
	runner := s.consensus.runner
	state := &ledgerState{Runner: *runner, summary: runner.ReadSummary(), committees: runner.ReadCommittees(runtimeName), tip: runner.ReadTip(runtimeName)}
	for index, name := range s.keys.ComputeNodes {
		if !protocol.IsConvicted(state.committees, s.keys.Operators[index]) && (s.Marks[markSuspended] == 0 || !state.isSuspended(name)) {
			state.hosts = append(state.hosts, name)
		}
	}
	slices.Sort(state.hosts)
	return state
}

// submitToLedger takes a transaction from one validator to the block proposer, at any site.
func (s *simulation) submitToLedger(encoded []byte) {
	c := &s.consensus
	s.schedule(s.drawDelay(0, s.random.IntN(siteCount)), func() {
		c.submitted = append(c.submitted, encoded)
		added, err := c.pool.Add(c.runner.State, encoded)
		if err != nil {
			s.tracef("validators", "refuse: %v", err)
		}
		if added {
			s.proposeBlock()
		}
	})
}

func (s *simulation) proposeBlock() {
	c := &s.consensus
	if c.isDeciding {
		return
	}
	c.runner.BlockInterval = c.committedAt.Sub(c.runner.Time)
	transactions := c.submitted
	if c.faults[UncheckedBlocks] == 0 || s.drawBoolean(0.5) {
		transactions = requireValue(c.runner.Ledger.SelectTransactions(c.runner.State, c.runner.BuildBlock(c.pool.List()...), math.MaxInt))
	} else if _, err := c.runner.Ledger.ApplyBlock(c.runner.State, c.runner.BuildBlock(transactions...)); err != nil {
		if _, isVerdict := errors.AsType[*ledger.InvalidBlockError](err); isVerdict {
			s.Marks[markBlockRejected]++
			transactions = nil
		}
	}
	c.isDeciding, c.submitted = true, nil
	s.decideBlock(transactions)
}

func (s *simulation) decideBlock(transactions [][]byte) {
	s.schedule(s.addJitter(s.BlockInterval), func() {
		if s.consensus.faults[HaltConsensus] > 0 {
			s.decideBlock(transactions)
		} else {
			s.commitBlock(transactions)
		}
	})
}

func (s *simulation) commitBlock(transactions [][]byte) {
	c := &s.consensus
	result, err := c.runner.CommitBlock(transactions...)
	if err != nil {
		s.failCheck(checkValidBlock, "%v", err)
	}
	requireSuccess(c.pool.Prune(c.runner.State))
	previous, current := c.latest, s.readLedgerState()
	c.latest, c.committedAt, c.isDeciding = current, s.getTime(), false
	s.tracef("validators", "commit height=%d epoch=%d round=%d", current.Height, current.summary.Epoch, current.tip.GetInput().GetRound())
	s.checkBlock(previous, current, result, transactions)
	if epoch := current.summary.Epoch; epoch != previous.summary.Epoch && epoch == 1 {
		s.startScenario(current.committees.Current)
	} else if epoch != previous.summary.Epoch && s.FollowsSeats {
		s.assignByzantineSeats(current.committees.Current)
	}
	for _, follower := range s.hosts {
		if receiver := follower.process; receiver != nil {
			// A block's header proves the state after the previous block.
			s.transmit(&c.endpoint, &follower.endpoint, func() {
				receiver.recordEvent(func() { receiver.handleBlock(previous, current.Time, result.Rounds) })
			})
		}
	}
	s.runBeacon()
	s.runGovernance()
	if s.ContinuousBlocks || result.NeedsBlock || len(result.WriteLog.Writes) > 0 || len(c.submitted) > 0 {
		s.proposeBlock()
		return
	}
	s.schedule(emptyBlockInterval, func() {
		if c.latest == current {
			s.proposeBlock()
		}
	})
}

// runBeacon lets one validator withhold at all times, and all but one under WithholdReveals.
func (s *simulation) runBeacon() {
	senders := s.keys.Validators[1:]
	if s.consensus.faults[WithholdReveals] > 0 && s.consensus.latest.summary.BeaconPhase == pb.BeaconPhase_BEACON_PHASE_REVEALING {
		s.Marks[markBeaconStalled]++
		senders = senders[:1]
	}
	for _, encoded := range requireValue(s.consensus.runner.BuildBeaconTransactions(senders...)) {
		s.submitToLedger(encoded)
	}
}
