package simulator

import (
	"fmt"
	"slices"
	"time"
)

// CutSite selects the site that a SiteCut separates from all others.
type CutSite string

// The proposer is the first one of the first epoch, and the successor that of the second. CutOther selects a site of neither.
const (
	CutProposer  CutSite = "proposer"
	CutSuccessor CutSite = "successor"
	CutOther     CutSite = "other"
)

// CutSites holds every CutSite.
var CutSites = []CutSite{CutProposer, CutSuccessor, CutOther}

// eventWindow is how long before and after an event the transactions start that count for it.
const eventWindow = time.Second

// SiteCut describes a run of 9+6 of 25 hosts in which one site's packets are dropped for a while.
type SiteCut struct {
	Seed                  uint64
	Site                  CutSite
	TransactionsPerSecond float64
	// The cut begins Lead before the second epoch's activation, and lasts Duration. Lead may be negative.
	Lead, Duration time.Duration
}

// Disruption is what clients see around one event. It omits the transactions that were first sent to the separated
// site, which depend on the client's timeout.
type Disruption struct {
	// Stall is the longest time between two answers.
	Stall      time.Duration
	MaxLatency time.Duration
}

// CutResult has a Disruption for each event of a SiteCut. Events that are less than two seconds apart share transactions.
type CutResult struct {
	Result
	Cut, Handover, Return Disruption
}

// buildScenario gives each transaction the CPU time of as many as make up 12,000 a second, at 25 µs each. That is the
// busiest runtime's share of 50,000 a second, on the two cores that a machine has left for one of its nodes.
func (c SiteCut) buildScenario() Scenario {
	s := NewReferenceScenario()
	s.Seed, s.PrimarySize, s.BackupSize = c.Seed, 9, 6
	s.BlockInterval = 90 * time.Millisecond
	s.ExecutionTime = 4 * time.Millisecond
	s.CoreCount = 2
	s.TransactionsPerSecond = c.TransactionsPerSecond
	s.TransactionTime = time.Duration(float64(12_000*25*time.Microsecond) / c.TransactionsPerSecond)
	s.MessageTime = 50 * time.Microsecond
	s.FollowsHints, s.hasSiteClients = false, true
	s.LoadStart = 1500 * time.Millisecond
	s.EpochDuration = max(s.LoadStart+2*eventWindow+max(c.Lead, 0), c.Duration-c.Lead+2*eventWindow)
	return s
}

// Plan returns the scenario, with the times of a run without the cut. Both runs are equal until the cut.
func (c SiteCut) Plan() (CutPlan, error) {
	s := c.buildScenario()
	s.Duration = s.EpochDuration + eventWindow
	baseline := Run(s, nil)
	if baseline.Violation != nil || len(baseline.epochs) < 2 {
		return CutPlan{}, fmt.Errorf("seed=%d has epoch_count=%d violation=%v without a cut", c.Seed, len(baseline.epochs), baseline.Violation)
	}
	first, second := baseline.epochs[0], baseline.epochs[1]
	plan := CutPlan{activatedAt: second.activatedAt - first.activatedAt, site: first.firstSite}
	if c.Site == CutSuccessor {
		plan.site = second.firstSite
	}
	for c.Site == CutOther && (plan.site == first.firstSite || plan.site == second.firstSite) {
		plan.site = (plan.site + 1) % siteCount
	}
	// The first hosts are in consecutive sites.
	cut := Fault{Type: CutOff, Target: TargetSite, node: fmt.Sprint("compute-", plan.site), Start: plan.activatedAt - c.Lead, Duration: c.Duration}
	s.Faults = []Fault{cut}
	s.Duration = max(cut.Start+cut.Duration, plan.activatedAt) + eventWindow
	plan.Scenario = s
	return plan, nil
}

// CutPlan is the scenario of a SiteCut.
type CutPlan struct {
	Scenario    Scenario
	site        int
	activatedAt time.Duration
}

// Run simulates the scenario.
func (p CutPlan) Run() CutResult {
	result, cut := Run(p.Scenario, nil), p.Scenario.Faults[0]
	return CutResult{
		Result: result, Cut: p.measureDisruption(result.answers, cut.Start),
		Handover: p.measureDisruption(result.answers, p.activatedAt), Return: p.measureDisruption(result.answers, cut.Start+cut.Duration),
	}
}

func (p CutPlan) measureDisruption(answers []answer, eventAt time.Duration) (measured Disruption) {
	answers = slices.DeleteFunc(slices.Clone(answers), func(listed answer) bool { return listed.entrySite == p.site })
	for index, answered := range answers {
		if index > 0 && (answered.startedAt-eventAt).Abs() <= eventWindow {
			measured.Stall = max(measured.Stall, answered.answeredAt-answers[index-1].answeredAt)
			measured.MaxLatency = max(measured.MaxLatency, answered.answeredAt-answered.startedAt)
		}
	}
	return measured
}
