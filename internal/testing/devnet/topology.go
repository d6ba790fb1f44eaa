package devnet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// Defaults of a Topology.
const (
	DefaultValidatorCount   = 4
	DefaultComputeNodeCount = 6
	DefaultRuntimeCount     = 4
	DefaultEpochDuration    = 20 * time.Second
)

// DefaultCommitteeSize is the default of Topology.Committee, until more hosts raise it.
var DefaultCommitteeSize = governance.CommitteeSize{Primary: 3, Backup: 2}

const (
	// With fewer validators or operators, one operator holds a third of the validators.
	minOperatorCount = 4
	// These two are the reference deployment's figures, at which the defaults level off.
	referenceOperatorCount = 40
	referenceHostCount     = 25
	// maxCount bounds each count of a Topology, so that the ports of a local network suffice.
	maxCount         = 4096
	minEpochDuration = time.Second
)

// NoRetention gives the runtimes none, as if they had been upgraded from an earlier release.
const NoRetention time.Duration = -1

// Topology is the shape of a network. A zero field selects the default for a new network, and
// matches any existing one.
type Topology struct {
	ValidatorCount, ComputeNodeCount, OperatorCount int
	RuntimeCount, RuntimesPerNode                   int
	Committee                                       governance.CommitteeSize
	EpochDuration                                   time.Duration
	Engine                                          Engine
	// Retention is that of every runtime, or NoRetention.
	Retention time.Duration
	// Trace names the runtimes, and the accounts that receive roles.
	Trace *trace.Header
}

// Resolve fills in the defaults, and refuses a topology that cannot run.
func (t Topology) Resolve() (Topology, error) {
	if t.Trace != nil {
		if t.RuntimeCount != 0 && t.RuntimeCount != len(t.Trace.Runtimes) {
			return t, fmt.Errorf("--runtimes=%d contradicts the trace, which has %d runtimes", t.RuntimeCount, len(t.Trace.Runtimes))
		}
		t.RuntimeCount = len(t.Trace.Runtimes)
	}
	for _, count := range t.listCounts() {
		if count.value < 0 || count.value > maxCount {
			return t, fmt.Errorf("%s=%d is outside [1, %d]", count.flag, count.value, maxCount)
		}
	}
	t.ValidatorCount = cmp.Or(t.ValidatorCount, DefaultValidatorCount)
	hasDefaultCommittee := t.Committee == governance.CommitteeSize{}
	t.Committee = cmp.Or(t.Committee, DefaultCommitteeSize)
	t.ComputeNodeCount = cmp.Or(t.ComputeNodeCount, max(DefaultComputeNodeCount, t.Committee.CountSeats()))
	t.RuntimeCount = cmp.Or(t.RuntimeCount, DefaultRuntimeCount)
	t.EpochDuration = cmp.Or(t.EpochDuration, DefaultEpochDuration)
	if t.ValidatorCount < minOperatorCount {
		return t, fmt.Errorf("--validators=%d is below %d, so one operator would hold a third of them", t.ValidatorCount, minOperatorCount)
	}
	t.OperatorCount = cmp.Or(t.OperatorCount,
		max(min(t.ComputeNodeCount, referenceOperatorCount), t.Committee.CountSeats(), t.countRequiredOperators()))
	t.RuntimesPerNode = cmp.Or(t.RuntimesPerNode,
		min(t.RuntimeCount, divideRoundingUp(max(referenceHostCount, t.Committee.CountSeats())*t.RuntimeCount, t.ComputeNodeCount)))
	if err := t.validate(); err != nil || !hasDefaultCommittee {
		return t, err
	}
	t.Committee = t.Committee.RaiseForHosts(slices.Max(t.countHostOperators()))
	return t, t.validate()
}

func (t Topology) validate() error {
	seatCount := t.Committee.CountSeats()
	switch {
	case t.EpochDuration < minEpochDuration:
		return fmt.Errorf("--epoch=%s is below %s", t.EpochDuration, minEpochDuration)
	case t.OperatorCount < t.countRequiredOperators():
		return fmt.Errorf("--operators=%d gives one operator a third of --validators=%d; at least %d are required",
			t.OperatorCount, t.ValidatorCount, t.countRequiredOperators())
	case t.RuntimesPerNode > t.RuntimeCount:
		return fmt.Errorf("--runtimes-per-node=%d exceeds the number of runtimes, %d", t.RuntimesPerNode, t.RuntimeCount)
	case t.ComputeNodeCount < seatCount:
		return fmt.Errorf("--committee=%s has %d seats, but --compute-nodes=%d", t.Committee, seatCount, t.ComputeNodeCount)
	case t.OperatorCount < seatCount:
		return fmt.Errorf("--committee=%s has %d seats, at most one for each operator, but --operators=%d", t.Committee, seatCount, t.OperatorCount)
	case t.OperatorCount > max(t.ValidatorCount, t.ComputeNodeCount):
		return fmt.Errorf("--operators=%d exceeds both --validators=%d and --compute-nodes=%d", t.OperatorCount, t.ValidatorCount, t.ComputeNodeCount)
	}
	if hostCount := slices.Min(t.countHostOperators()); hostCount < seatCount {
		return fmt.Errorf("--committee=%s has %d seats, but with --runtimes-per-node=%d only %d operators host one of the runtimes",
			t.Committee, seatCount, t.RuntimesPerNode, hostCount)
	}
	return nil
}

// countRequiredOperators returns the least count at which each holds under a third of the validators.
func (t Topology) countRequiredOperators() int {
	return divideRoundingUp(t.ValidatorCount, (t.ValidatorCount-1)/3)
}

func (t Topology) listRuntimes() []trace.Runtime {
	if t.Trace != nil {
		return t.Trace.Runtimes
	}
	return trace.ListRuntimes(t.RuntimeCount)
}

type topologyCount struct {
	flag  string
	value int
}

func (t Topology) listCounts() []topologyCount {
	return []topologyCount{
		{"--validators", t.ValidatorCount},
		{"--compute-nodes", t.ComputeNodeCount},
		{"--operators", t.OperatorCount},
		{"--runtimes", t.RuntimeCount},
		{"--runtimes-per-node", t.RuntimesPerNode},
	}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
