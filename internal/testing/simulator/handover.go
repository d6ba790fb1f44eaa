package simulator

import (
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/testing/fault"
)

// HandoverCase is one fault of a proposer at the first epoch change of the reference deployment.
type HandoverCase struct {
	// IsIncoming selects the second epoch's proposer, and not the first one's.
	IsIncoming bool
	// One of Type and Kind is set.
	Type FaultType
	Kind fault.Kind
}

// HandoverOffsets are times from the activation of the second epoch to a fault. Hosts see the activation one block
// later, so the offsets cover the old committee's last rounds, each phase of the handover and the first new rounds.
var HandoverOffsets = []time.Duration{
	-300 * time.Millisecond, 0, 150 * time.Millisecond, 300 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond,
}

// ListHandoverCases returns each fault for the incoming and for the outgoing proposer.
func ListHandoverCases() (cases []HandoverCase) {
	for _, isIncoming := range []bool{true, false} {
		cases = append(cases,
			HandoverCase{IsIncoming: isIncoming, Kind: fault.Slow}, HandoverCase{IsIncoming: isIncoming, Kind: fault.WrongRoot},
			HandoverCase{IsIncoming: isIncoming, Type: Kill}, HandoverCase{IsIncoming: isIncoming, Type: Pause})
	}
	return cases
}

func (c HandoverCase) String() string {
	role := "outgoing"
	if c.IsIncoming {
		role = "incoming"
	}
	return fmt.Sprintf("%s-%s%s", role, c.Type, c.Kind)
}

// Handover is a run without faults, from which runs with one are derived. They are equal until the fault.
type Handover struct {
	Baseline Result
	scenario Scenario
}

// NewHandover sends all transactions through one host, which the seed selects among those that propose in neither epoch.
func NewHandover(seed uint64, transactionsPerSecond float64) Handover {
	s := NewReferenceScenario()
	s.Seed = seed
	s.BlockInterval = 85 * time.Millisecond
	s.EpochDuration = 3 * time.Second
	s.LoadStart = 1500 * time.Millisecond
	s.Duration = 5500 * time.Millisecond
	s.TransactionsPerSecond = transactionsPerSecond
	s.FollowsHints = false
	// No other host helps, however long the first one takes.
	s.ResendTimeout = 0
	for index := seed; ; index++ {
		s.entryNode = fmt.Sprint("compute-", index%uint64(s.NodeCount))
		baseline := Run(s, nil)
		if baseline.Violation != nil || baseline.epochs[0].firstProposer != s.entryNode && baseline.epochs[1].firstProposer != s.entryNode {
			return Handover{Baseline: baseline, scenario: s}
		}
	}
}

// BuildScenario requires a Baseline without a violation.
func (h Handover) BuildScenario(selected HandoverCase, offset time.Duration) Scenario {
	first, second := h.Baseline.epochs[0], h.Baseline.epochs[1]
	planned := Fault{
		Type: selected.Type, kind: selected.Kind, node: first.firstProposer,
		Start: second.activatedAt - first.activatedAt + offset, Duration: time.Hour,
	}
	if selected.IsIncoming {
		planned.node = second.firstProposer
	}
	s := h.scenario
	s.Faults = []Fault{planned}
	return s
}
