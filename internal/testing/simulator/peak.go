package simulator

import (
	"slices"
	"time"
)

// PeakEvent is what happens to the busiest runtime during a Peak.
type PeakEvent string

// PeakDeparture shuts the proposer down, which the other hosts cannot tell from a withdrawal.
const (
	PeakSteady    PeakEvent = "steady"
	PeakHandover  PeakEvent = "handover"
	PeakDeparture PeakEvent = "departure"
	PeakCrash     PeakEvent = "crash"
)

// PeakEvents holds every PeakEvent.
var PeakEvents = []PeakEvent{PeakSteady, PeakHandover, PeakDeparture, PeakCrash}

const (
	peakLoadStart = 2 * time.Second
	// The transactions before peakWarmUpEnd do not count. The event follows half a second later.
	peakWarmUpEnd = peakLoadStart + time.Second
	peakEventTime = peakWarmUpEnd + 500*time.Millisecond
	peakDuration  = peakEventTime + 2*time.Second
)

// Peak describes a run of 9+6 of 25 hosts on contended machines.
type Peak struct {
	Seed                  uint64
	Event                 PeakEvent
	TransactionsPerSecond float64
	// TransactionTime is the median time that a transaction adds to an execution.
	TransactionTime time.Duration
	// IsSiteCut separates one site from the others before the load starts. That site has no client.
	IsSiteCut bool
	// SendTime, if set, replaces the contended machines by equal ones with one core. It is the CPU time that each
	// transaction of a proposal takes for each recipient.
	SendTime time.Duration
}

// BuildScenario returns the run.
func (p Peak) BuildScenario() Scenario {
	s := NewReferenceScenario()
	s.Seed, s.PrimarySize, s.BackupSize = p.Seed, 9, 6
	s.BlockInterval, s.ExecutionTime = 110*time.Millisecond, 2*time.Millisecond
	s.TransactionsPerSecond, s.TransactionTime, s.hasContention = p.TransactionsPerSecond, p.TransactionTime, true
	// A node admits transactions on several cores.
	s.admissionTime = p.TransactionTime / 4
	if p.SendTime > 0 {
		s.CoreCount, s.sendTime, s.admissionTime, s.hasEqualHosts = 1, p.SendTime, p.TransactionTime*2/3, true
	}
	s.FollowsHints, s.hasSiteClients, s.ResendTimeout = false, true, 2*time.Second
	s.LoadStart, s.Duration, s.EpochDuration = peakLoadStart, peakDuration, time.Hour
	switch p.Event {
	case PeakSteady:
	case PeakHandover:
		s.EpochDuration = peakEventTime - 500*time.Millisecond
	case PeakDeparture:
		s.Faults = []Fault{{Type: Shutdown, Target: TargetProposer, Start: peakEventTime, Duration: time.Hour}}
	case PeakCrash:
		s.Faults = []Fault{{Type: Kill, Target: TargetProposer, Start: peakEventTime, Duration: time.Hour}}
	}
	if p.IsSiteCut {
		s.idleSiteCount = 1
		s.Faults = append(s.Faults, Fault{Type: CutOff, Target: TargetSite, node: "compute-3", Start: time.Second, Duration: time.Hour})
	}
	return s
}

// ListPeakLatencies returns those of a run's transactions after its warm-up, in ascending order.
func ListPeakLatencies(result Result) (latencies []time.Duration) {
	for _, answered := range result.answers {
		if answered.startedAt >= peakWarmUpEnd {
			latencies = append(latencies, answered.answeredAt-answered.startedAt)
		}
	}
	slices.Sort(latencies)
	return latencies
}
