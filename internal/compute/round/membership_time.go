package round

import (
	"time"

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
func (m *membership) estimateLedgerTime() time.Time { return m.view.BlockTime.Add(m.now.Sub(m.viewAt)) }

// estimateTime returns the local clock in Unix milliseconds, clamped to the neighbourhood of the
// validators' time, so that a member with a skewed clock can still propose and vote.
func (m *membership) estimateTime() int64 {
	ledgerTime := m.estimateLedgerTime()
	return min(max(m.now.UnixMilli(), ledgerTime.UnixMilli()), ledgerTime.Add(protocol.MaxClockSkew/3).UnixMilli())
}

func (m *membership) selectRoundTime(parent *pb.RoundInput) int64 {
	return max(m.estimateTime(), parent.GetTimeUnixMs())
}

// isTimely reports whether an input's time is within the bounds that a vote requires.
func (m *membership) isTimely(input *pb.RoundInput) bool {
	isAhead := input.TimeUnixMs > m.estimateTime()+protocol.MaxClockSkew.Milliseconds()
	return !isAhead && !m.isOlderThan(input, protocol.MaxRoundAge)
}

func (m *membership) isOlderThan(input *pb.RoundInput, age time.Duration) bool {
	return input.TimeUnixMs+age.Milliseconds() <= m.estimateTime()
}
