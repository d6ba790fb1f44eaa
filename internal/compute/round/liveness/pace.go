package liveness

import (
	"cmp"
	"slices"
	"time"
)

// journal/slow-proposer.md compares these with other values on recorded runs.
const (
	// A proposer's execution may take executionFactor times as long as its voters', plus executionAllowance.
	executionFactor    = 2
	executionAllowance = 2 * time.Millisecond
	// A successor must admit the backlog again, and that work also slows the proposer. Each backlogRoundsPerStep
	// therefore add one to executionFactor, up to maxBacklogSteps.
	backlogRoundsPerStep = 2
	maxBacklogSteps      = 3
	// Its finalization time includes the proposal's trip to the voters, so it may exceed theirs by
	// Pace.TripTime or by 1/finalizationShareDivisor, plus finalizationAllowance.
	finalizationShareDivisor = 4
	finalizationAllowance    = 20 * time.Millisecond
	// finalizationWeightDivisor gives each round that share of the moving mean.
	finalizationWeightDivisor = 4
	// A round that takes maxFinalizationTime has waited for an outage, which says nothing about later rounds.
	maxFinalizationTime = time.Second
	// maxRoundExcess keeps one or two slow rounds, as after a garbage collection, from deciding. A round that
	// has taken the voters longer is more evidence, and counts for up to their time.
	maxRoundExcess = 40 * time.Millisecond
	maxTotalExcess = 100 * time.Millisecond
	// A proposer that uses over 1/minCoreGain of a voter's cores is slowed by its own duties, as that voter would be.
	// Only its execution then counts, with busyExecutionFactor. See journal/saturated-proposer.md.
	minCoreGain         = 4
	busyExecutionFactor = 12
	// A backoff also follows each takeover of an epoch beyond freeTakeoverCount. Otherwise voters that report false
	// times could use the withdrawals of all members, and pass the role to their own seats again and again.
	freeTakeoverCount = 2
)

// CPUUsage describes the process of a member.
type CPUUsage struct {
	// CoreCount is the number of cores that it may use, or zero if that is unknown.
	CoreCount int
	// BusyCores is its recent CPU time per second. It is known only for the node itself.
	BusyCores float64
}

// IsBusy reports whether the process itself uses a large share of its cores.
func (u CPUUsage) IsBusy() bool { return u.isNearLimitOf(u) }

// isNearLimitOf reports whether the other member's machine could not give the process much more CPU time.
func (u CPUUsage) isNearLimitOf(other CPUUsage) bool {
	return u.BusyCores*minCoreGain > float64(cmp.Or(other.CoreCount, u.CoreCount))
}

// Pace is how long a member takes, by its own clock.
type Pace struct {
	ExecutionTime time.Duration
	// FinalizationTime is a moving mean of the time from getting a proposal to its proof, or zero without a sample.
	FinalizationTime time.Duration
	// RoundInterval is the time between small rounds that the member asks for. It is not part of any comparison.
	RoundInterval time.Duration
	// TripTime is half of a proposer's shortest time to a quorum. It is zero for any other member.
	TripTime time.Duration
	// BacklogRounds is how many large rounds a proposer's pool holds. It is zero for any other member.
	BacklogRounds int
	CPU           CPUUsage
}

// computeExcess returns the time by which p is slower than reference allows. It is negative for a fast p.
func (p Pace) computeExcess(reference Pace) time.Duration {
	if p.CPU.isNearLimitOf(reference.CPU) {
		return p.ExecutionTime - busyExecutionFactor*reference.ExecutionTime - executionAllowance
	}
	backlogSteps := min(p.BacklogRounds/backlogRoundsPerStep, maxBacklogSteps)
	excess := p.ExecutionTime - time.Duration(executionFactor+backlogSteps)*reference.ExecutionTime - executionAllowance
	if reference.FinalizationTime == 0 || backlogSteps > 0 {
		return excess
	}
	allowedTime := reference.FinalizationTime + max(p.TripTime, reference.FinalizationTime/finalizationShareDivisor) + finalizationAllowance
	return max(excess, p.FinalizationTime-allowedTime)
}

// PaceMonitor tells a proposer that it is much slower than its voters, as on a starved machine or behind a
// slow link. It belongs to one epoch, and its zero value is ready for use.
//
// The voters time themselves, because a slow node also reads their votes late.
type PaceMonitor struct {
	finalizationTime time.Duration
	// own compares the node as the proposer with its voters, and asVoter the node as any other seat.
	own, asVoter excessSum
	// The node may not withdraw while one of these runs.
	withdrawals, takeovers backoff
	successorTimer         timer
}

// excessSum is the time beyond the allowed one, less what later rounds have stayed below theirs.
type excessSum time.Duration

func (s excessSum) addRound(measured, reference Pace) excessSum {
	excess := min(measured.computeExcess(reference), max(maxRoundExcess, reference.ExecutionTime))
	return min(max(0, s+excessSum(excess)), excessSum(maxTotalExcess+maxRoundExcess))
}

func (s excessSum) exceeds(limit time.Duration) bool { return time.Duration(s) > limit }

// HandleFinalizedRound takes the time since the node got the round's proposal.
func (m *PaceMonitor) HandleFinalizedRound(duration time.Duration) {
	if duration < maxFinalizationTime {
		m.finalizationTime = cmp.Or(m.finalizationTime, duration)
		m.finalizationTime += (duration - m.finalizationTime) / finalizationWeightDivisor
	}
}

// GetFinalizationTime returns the node's Pace.FinalizationTime.
func (m *PaceMonitor) GetFinalizationTime() time.Duration { return m.finalizationTime }

// SelectReference returns the pace that two thirds of the voters match or beat, of which there is at least one.
func SelectReference(own Pace, voters []Pace) Pace {
	slices.SortFunc(voters, func(a, b Pace) int {
		return cmp.Or(cmp.Compare(own.computeExcess(b), own.computeExcess(a)), cmp.Compare(a.ExecutionTime, b.ExecutionTime))
	})
	return voters[(2*len(voters)-1)/3]
}

// HandleProposedRound compares the node with its voters.
func (m *PaceMonitor) HandleProposedRound(own Pace, voters []Pace) {
	m.own = m.own.addRound(own, SelectReference(own, voters))
}

// HandleFollowedRound compares the node with the voters of another seat's round, as its proposer has reported them.
func (m *PaceMonitor) HandleFollowedRound(ownTime, voterTime time.Duration) {
	m.asVoter = m.asVoter.addRound(Pace{ExecutionTime: ownTime}, Pace{ExecutionTime: voterTime})
}

// IsStarved reports whether the node is much slower than the voters even without the proposer's work.
func (m *PaceMonitor) IsStarved() bool { return m.asVoter.exceeds(maxTotalExcess) }

// HandleTakeover takes each change of the proposer within the epoch, whatever its cause. If the node was not starved as
// a voter and is then slow as the successor, the cause is the work of the role, and a withdrawal would only add to it.
func (m *PaceMonitor) HandleTakeover(now time.Time) {
	m.takeovers.recordEvent(now, freeTakeoverCount)
	m.successorTimer.stop()
	if !m.IsStarved() {
		m.successorTimer.start(now, firstWithdrawalInterval)
	}
}

// ShouldWithdraw reports whether another member would serve the runtime better.
func (m *PaceMonitor) ShouldWithdraw(now time.Time) bool {
	return m.own.exceeds(maxTotalExcess) && !m.isWaiting(now)
}

// ShouldWithdrawDuring is ShouldWithdraw as if the round that the node still executes had ended now.
func (m *PaceMonitor) ShouldWithdrawDuring(now time.Time, own Pace, voters []Pace) bool {
	return m.own.addRound(own, SelectReference(own, voters)).exceeds(maxTotalExcess) && !m.isWaiting(now)
}

func (m *PaceMonitor) isWaiting(now time.Time) bool {
	return m.withdrawals.isWaiting(now) || m.takeovers.isWaiting(now) || m.successorTimer.isRunning(now)
}

// RecordWithdrawal starts the comparison anew.
func (m *PaceMonitor) RecordWithdrawal(now time.Time) {
	m.own = 0
	m.withdrawals.recordEvent(now, 0)
}
