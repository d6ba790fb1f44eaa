package round

import (
	"math/rand/v2"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	"github.com/maren-ledger/maren/protocol"
)

// idleInterval is the deadline that Advance returns when no timer runs.
const idleInterval = time.Minute

// Machine is the round protocol of one node and runtime.
type Machine struct {
	Config
	// random is cryptographically secure.
	random *rand.ChaCha8

	// now, deadline and actions belong to the call in progress.
	now, deadline time.Time
	actions       []Action

	view       LedgerView
	viewAt     time.Time
	membership membership
	// verifiedTip is the round that the node must apply before it votes or serves.
	verifiedTip    uint64
	hasVerifiedTip bool
	halted         bool
	departing      bool
	// drainingPeers holds the time until which each peer counts as departed.
	drainingPeers map[string]time.Time

	// applied is the round of the latest Finalize action. Its header is nil before round 1.
	applied        *result
	finalizedRound uint64
	window         window
	// branch is the preferred sequence of results that extends applied, as of the last Advance.
	branch []*result

	pool                   *txpool.Pool
	blockIntervalEstimator blockIntervalEstimator
	jobs                   jobTable
	deferred               deferredMessages
	proposer               proposerTerm
	stall                  stall
	leader                 leaderState
	forwarding             forwardingState
	fetch                  fetchState
	evidence               evidenceState
}

// New returns a Machine that holds the state InitialState.
func New(config Config) *Machine {
	return &Machine{
		Config:         config,
		random:         rand.NewChaCha8(config.EntropySeed),
		applied:        &result{header: config.Applied, hash: config.Chain.HashHeader(config.Applied), hasState: true},
		finalizedRound: config.Applied.GetInput().GetRound(),
		window:         window{rounds: map[uint64]*round{}, retainedBytes: map[string]int{}},
		drainingPeers:  map[string]time.Time{},
		pool:           txpool.New(txpool.Usage{Count: config.Tuning.MaxPoolTransactions, Bytes: config.Tuning.MaxPoolBytes}),
		jobs:           jobTable{running: map[StateID]runningJob{}},
		leader:         leaderState{batchLimit: protocol.MaxBatchTransactions},
	}
}

// Advance returns the actions that the recorded events and the expired timers call for, and the
// time of the next timer.
//
// It derives everything from the recorded facts (proposals, votes, finalized headers and the
// ledger view), so no event has to undo the effects of another.
func (m *Machine) Advance(now time.Time) (actions []Action, deadline time.Time) {
	m.now, m.deadline = now, now.Add(idleInterval)
	if !m.halted {
		m.markDepartedSeats()
		m.selectBranch()
		m.dropStaleRounds()
		m.recordPipelineDepth()
		m.applyFinalizedRounds()
		m.releaseExpiredTransactions()
		m.submitCommitments()
		m.updateProposer()
		m.updateStall()
		m.shareUnansweredVotes()
		m.performProposerDuties()
		m.startJobs()
		m.forwardTransactions()
		m.pushRoundData()
		m.fetchProofs()
		m.fetchRoundData()
		m.fetchParentData()
		m.submitEvidence()
	}
	actions, m.actions = m.actions, nil
	return actions, m.deadline
}

// Status returns a snapshot as of the last Advance.
func (m *Machine) Status() Status {
	return Status{
		Synced:           m.isSynced(),
		Serving:          m.isSynced() && m.applied.header != nil && m.isHost(m.Node),
		AppliedRound:     m.applied.getRound(),
		FinalizedRound:   m.finalizedRound,
		Quorum:           m.membership.getQuorum(),
		Proposer:         m.findProvenProposer(),
		Resigning:        m.isDrainingLeader(),
		PoolTransactions: m.pool.Usage().Count,
		PoolBytes:        m.pool.Usage().Bytes,
	}
}

func (m *Machine) isSynced() bool {
	return m.hasVerifiedTip && m.applied.getRound() >= m.verifiedTip && !m.halted
}

// isDue reports whether deadline has come. If not, it makes Advance return it.
func (m *Machine) isDue(deadline time.Time) bool {
	if !m.now.Before(deadline) {
		return true
	}
	if deadline.Before(m.deadline) {
		m.deadline = deadline
	}
	return false
}

// startTimer returns the time after delay, and makes Advance return it.
func (m *Machine) startTimer(delay time.Duration) time.Time {
	deadline := m.now.Add(delay)
	m.isDue(deadline)
	return deadline
}

func (m *Machine) emitAction(action Action) {
	if !m.halted {
		m.actions = append(m.actions, action)
	}
}

func findLatestTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
