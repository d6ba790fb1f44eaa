package round

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// staleRoundAge is the age at which every member abandons a round without a quorum. A leader that
	// kept it would get no votes for it after a long outage, and would never propose another.
	staleRoundAge = protocol.MaxRoundAge / 2
	// minCandidateLifetime is how long a proposal counts toward its proposer's limits even if it is stale.
	// Otherwise backdated proposals would be executed and stored without any limit.
	minCandidateLifetime = staleRoundAge / 2
)

// estimateLedgerTime extrapolates the validators' time from the latest view.
func (m *Machine) estimateLedgerTime() time.Time { return m.view.BlockTime.Add(m.now.Sub(m.viewAt)) }

// estimateTime returns the local clock in Unix milliseconds, clamped to the neighbourhood of the
// validators' time, so that a member with a skewed clock can still propose and vote.
func (m *Machine) estimateTime() int64 {
	ledgerTime := m.estimateLedgerTime()
	return min(max(m.now.UnixMilli(), ledgerTime.UnixMilli()), ledgerTime.Add(protocol.MaxClockSkew/3).UnixMilli())
}

func (m *Machine) selectRoundTime(parent *pb.RoundInput) int64 {
	return max(m.estimateTime(), parent.GetTimeUnixMs())
}

// isTimely reports whether an input's time is within the bounds that a vote requires.
func (m *Machine) isTimely(input *pb.RoundInput) bool {
	isAhead := input.TimeUnixMs > m.estimateTime()+protocol.MaxClockSkew.Milliseconds()
	return !isAhead && !m.isOlderThan(input, protocol.MaxRoundAge)
}

func (m *Machine) isOlderThan(input *pb.RoundInput, age time.Duration) bool {
	return input.TimeUnixMs+age.Milliseconds() <= m.estimateTime()
}

// dropStaleRounds removes the stale proposals without a quorum, with their votes and states.
func (m *Machine) dropStaleRounds() {
	for round := range m.listUnfinalizedRounds {
		var stale []protocol.Hash
		for _, held := range round.candidates {
			if held.phase == executionRunning || round.hasCertifiedInput(held.inputHash) {
				continue
			}
			remaining := time.Duration(held.proposal.Input.TimeUnixMs-m.estimateTime())*time.Millisecond + staleRoundAge
			staleAt := liveness.FindLatestTime(m.now.Add(remaining), held.receivedAt.Add(minCandidateLifetime))
			m.scheduleWakeup(staleAt)
			if m.hasPassed(staleAt) {
				stale = append(stale, held.inputHash)
			}
		}
		if len(stale) > 0 {
			m.recordMark(MarkRoundAbandoned)
			m.dropEntries(round, func(input *pb.RoundInput) bool { return slices.Contains(stale, m.Chain.HashInput(input)) })
		}
	}
}

// dropStaleClaims removes the stale headers that count toward a sender's limit, and that dropStaleRounds
// does not reach because the node lacks their proposal.
func (m *Machine) dropStaleClaims(round *round, sender string) {
	m.dropResults(round, func(claimed *result) bool {
		isClaim := claimed.source == sender && claimed.executed == nil && !claimed.isCertified()
		return isClaim && m.isOlderThan(claimed.header.Input, staleRoundAge)
	})
}

// releaseExpiredTransactions uses the validators' time, which no leader's round time is behind.
func (m *Machine) releaseExpiredTransactions() {
	timeUnixMs := m.estimateLedgerTime().UnixMilli()
	nextUnixMs, isNeeded := m.pool.ReleaseExpired(m.now, timeUnixMs)
	if isNeeded {
		m.startTimer(time.Duration(nextUnixMs-timeUnixMs) * time.Millisecond)
	}
}
