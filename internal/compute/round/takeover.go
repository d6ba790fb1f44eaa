package round

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// stallHoldSteps is the number of Tuning.TakeoverStep for which a stall outlasts its cause. A
// proposer that includes each transaction only after its timer has run out is still replaced.
const stallHoldSteps = 4

// proposerTerm is one member's period as proposer.
type proposerTerm struct {
	// node is empty if the committee has no quorum.
	node  string
	seat  uint32
	epoch uint64
	// lastMessageAt is when the last proposal or vote of the proposer arrived, and faultDetectedAt its last lie.
	since, lastMessageAt, faultDetectedAt time.Time
	// shortTermCount counts the consecutive earlier terms that ended within Tuning.RefusalTimeout.
	shortTermCount int
}

type stall struct {
	// since is when the node first saw the proposer stall, or zero. The stall ends at until.
	since, until time.Time
	// pipelineFullAt is when the proposer was last held up by the validators.
	pipelineFullAt time.Time
	// leaders holds the seats whose proposals the node votes for.
	leaders protocol.SeatSet
}

func (m *Machine) isProposer() bool {
	return m.proposer.node != "" && m.membership.self.Has(m.proposer.seat)
}

// findProvenProposer returns the proposer's name once it has a finalized round, and while nothing
// speaks against it. Clients that follow it never move to a node that is dead or slow from the start.
func (m *Machine) findProvenProposer() string {
	input := m.applied.header.GetInput()
	if input.GetEpoch() != m.proposer.epoch || input.GetProposerSeat() != m.proposer.seat || !m.stall.since.IsZero() {
		return ""
	}
	return m.proposer.node
}

// isLeading reports whether the node acts as the proposer or as a challenger.
func (m *Machine) isLeading() bool { return m.mayVote() && m.stall.leaders&m.membership.self != 0 }

// updateProposer follows the latest certified round. A quorum for a challenger already shows the
// committee's decision, so the takeover does not wait for the block that finalizes it.
func (m *Machine) updateProposer() {
	term := proposerTerm{epoch: m.membership.committee.GetEpoch(), since: m.now}
	head := m.findCertifiedHead().header
	if head.GetInput().GetRound() < m.view.Tip.GetInput().GetRound() {
		head = m.view.Tip
	}
	if seat, found := protocol.FindProposerSeat(m.view.Committees, head); found && m.membership.hasQuorum() {
		term.seat, term.node = seat, m.membership.committee.Members[seat].Node
	}
	if term.node == m.proposer.node && term.epoch == m.proposer.epoch {
		return
	}
	if term.epoch == m.proposer.epoch && m.now.Sub(m.proposer.since) < m.Tuning.RefusalTimeout && !m.hasDeparted(m.proposer.node) {
		term.shortTermCount = m.proposer.shortTermCount + 1
	}
	m.proposer, m.stall = term, stall{}
	m.forwardPool()
}

// recordPipelineDepth must run before finalized rounds leave the branch.
func (m *Machine) recordPipelineDepth() {
	if certified, _ := m.splitBranch(); len(certified) >= protocol.MaxPipelineDepth {
		m.stall.pipelineFullAt = m.now
	}
}

// updateStall decides whose proposals the node votes for.
func (m *Machine) updateStall() {
	wasLeading := m.isLeading()
	m.stall.leaders = 0
	if m.proposer.node == "" || !m.mayVote() {
		return
	}
	proposer := protocol.SeatSet(0).With(m.proposer.seat)
	// A lie counts for a limited time, because the other members may never learn of it.
	hasLied := !m.isDue(m.proposer.faultDetectedAt.Add(stallHoldSteps * m.Tuning.TakeoverStep))
	isStalled := hasLied || m.membership.departed&proposer != 0 || m.hasStallTimerExpired()
	if isStalled {
		if m.stall.since.IsZero() {
			m.stall.since = m.now
		}
		m.stall.until = m.now.Add(stallHoldSteps * m.Tuning.TakeoverStep)
	}
	if m.stall.since.IsZero() || m.isDue(m.stall.until) {
		m.stall.since, m.stall.leaders = time.Time{}, proposer
		return
	}
	m.stall.leaders = m.findChallengers()
	// A censoring proposer's pipeline would win every race against a challenger if it kept its votes.
	// The proposer itself votes for both, because either quorum may need its vote.
	if !isStalled || m.isProposer() || !m.isLeading() && !m.hasProposalFrom(m.stall.leaders) {
		m.stall.leaders |= proposer
	}
	if m.isLeading() && !wasLeading && !m.isProposer() {
		m.recordMark(MarkTakeoverAttempted)
		m.membership.lagging |= proposer
	}
}

// hasStallTimerExpired reports whether a stall timer has run out, and every round that had a
// quorum by then is applied without the transaction. Slow validators therefore cause no stall,
// and a backup can tell without seeing the batches.
func (m *Machine) hasStallTimerExpired() bool {
	startedAt, isRunning := m.findStallTimer()
	if !isRunning {
		return false
	}
	startedAt = findLatestTime(startedAt, findLatestTime(m.proposer.since, m.stall.pipelineFullAt))
	// During a stall the node executes a challenger's rounds, which must not extend the proposer's timeout.
	roundTime := m.jobs.executionTime.mean
	if m.stall.since.IsZero() {
		roundTime = m.estimateRoundTime()
	} else if m.isLongRound(m.jobs.lastExecutionTime) {
		roundTime = max(roundTime, m.jobs.lastExecutionTime)
	}
	timeout := m.Tuning.StallTimeout + (maxUncertifiedRounds+1)*roundTime
	// A proposer that still sends messages may be calling backups. A silent one is not working at all.
	if !m.isProposer() && m.proposer.lastMessageAt.Before(startedAt) {
		timeout /= 2
	}
	if startedAt.Sub(m.proposer.since) < m.Tuning.RefusalTimeout {
		timeout <<= min(m.proposer.shortTermCount, maxBackoffShift)
	}
	expiresAt := startedAt.Add(timeout)
	if !m.isDue(expiresAt) || m.applied.getRound() < m.finalizedRound {
		return false
	}
	certified, _ := m.splitBranch()
	return len(certified) == 0 || certified[0].certifiedAt.After(expiresAt)
}

// findStallTimer returns the start of the longest wait for the proposer.
func (m *Machine) findStallTimer() (startedAt time.Time, isRunning bool) {
	// Nodes accept no transactions before round 1, so that round is always due.
	if m.applied.header == nil {
		return m.proposer.since, true
	}
	for entry := range m.pool.ListAlerted() {
		if startedAt.IsZero() || entry.RestartedAt.Before(startedAt) {
			startedAt = entry.RestartedAt
		}
	}
	if !startedAt.IsZero() {
		return startedAt, true
	}
	// Members may withhold their votes over a transaction that the proposer's pool has refused.
	if _, pending := m.splitBranch(); m.isProposer() && len(pending) > 0 {
		return pending[0].executed.executedAt, true
	}
	return time.Time{}, false
}

// findChallengers returns the seats whose turn to take over has come. The order is cyclic from the
// proposer, so that faulty members cannot pass the role back and forth between themselves.
func (m *Machine) findChallengers() protocol.SeatSet {
	var challengers protocol.SeatSet
	eligible, seatCount := m.membership.active&^m.membership.faultySeats&^m.membership.departed, uint32(len(m.membership.committee.Members))
	turnAt := m.stall.since
	for distance := uint32(1); distance < seatCount; distance++ {
		seat := (m.proposer.seat + distance) % seatCount
		if !eligible.Has(seat) {
			continue
		}
		// Members see the stall at slightly different times, so others' turns come one step early.
		if m.membership.self.Has(seat) && m.isDue(turnAt) || !m.membership.self.Has(seat) && m.isDue(turnAt.Add(-m.Tuning.TakeoverStep)) {
			challengers = challengers.With(seat)
		}
		turnAt = turnAt.Add(m.Tuning.TakeoverStep)
	}
	return challengers
}

func (m *Machine) hasProposalFrom(seats protocol.SeatSet) bool {
	for number := m.finalizedRound + 1; m.window.rounds[number] != nil; number++ {
		for _, candidate := range m.window.rounds[number].candidates {
			if input := candidate.proposal.Input; m.membership.isCurrent(input) && seats.Has(input.ProposerSeat) {
				return true
			}
		}
	}
	return false
}

// restartStallTimers restarts the stall timers of the accounts to which a full round gave a fair
// share. Having no share at all is fair only for a limited time.
func (m *Machine) restartStallTimers(outcomes []*pb.Outcome) {
	if m.pool.FindOldestAlerted() == nil {
		return
	}
	counts, maxCount := map[string]int{}, 0
	for _, outcome := range outcomes {
		counts[string(outcome.Account)]++
		maxCount = max(maxCount, counts[string(outcome.Account)])
	}
	for entry := range m.pool.ListAlerted() {
		count := counts[string(entry.Transaction.Account[:])]
		isFair := count >= maxCount-1 && (count > 0 || m.now.Sub(entry.AlertedAt()) < m.Tuning.RefusalTimeout)
		if isFair || entry.Account() == (txpool.AccountID{}) {
			m.restartStallTimer(entry)
		}
	}
}

func (m *Machine) startStallTimer(entry *txpool.Entry) {
	if entry.AlertedAt().IsZero() {
		entry.RestartedAt = m.now
		entry.LastQueuedRound = max(m.findCertifiedHead().getRound(), m.finalizedRound) + maxUncertifiedRounds + 1
	}
	m.pool.MarkAlerted(m.now, entry)
}

func (m *Machine) restartStallTimer(entry *txpool.Entry) {
	m.recordMark(MarkStallTimerRestarted)
	entry.RestartedAt = m.now
}
