package faulttest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// recoveryTimeout bounds everything about one fault but its Schedule.FaultDuration.
const recoveryTimeout = 2 * time.Minute

const recoveryPollInterval = 100 * time.Millisecond

// Schedule determines the sequence of faults. Their exact timing and, through the beacon, the nodes
// that they hit differ between runs.
type Schedule struct {
	Seed uint64
	// Faults hit the first runtime in turn, each at least once. Without any, both are drawn from Seed.
	Faults []Fault
	// Faults last FaultDuration, are Interval apart, and start until Duration has passed.
	Duration, FaultDuration, Interval time.Duration
}

// Injection records one fault.
type Injection struct {
	Fault        string   `json:"fault"`
	Nodes        []string `json:"nodes"`
	StartSeconds float64  `json:"start_s"`
	// RecoverySeconds is the time from the end of the fault until every node was ready.
	RecoverySeconds float64  `json:"recovery_s"`
	Convicted       []string `json:"convicted"`
	// HasDeviated is true if a compute node's Byzantine behaviour has changed a message of a round or a read.
	HasDeviated bool `json:"has_deviated"`
	// EpochCount is the number of epochs that began during the fault and the recovery.
	EpochCount uint64 `json:"epoch_count"`
}

type injector struct {
	Schedule
	network     *devnet.Network
	nodes       []devnet.Node
	client      *client.Client
	ledger      *ledgerclient.Client
	random      *rand.Rand
	logger      *slog.Logger
	readFaults  *ReadFaults
	convictions *convictionChecker
}

// Run returns the faults so far also with an error.
func Run(ctx context.Context, network *devnet.Network, schedule Schedule, readFaults *ReadFaults, logger *slog.Logger) (injections []Injection, err error) {
	i := &injector{Schedule: schedule, network: network, random: rand.New(rand.NewPCG(schedule.Seed, 0)), readFaults: readFaults, logger: logger}
	if i.nodes, err = network.ListNodes(); err != nil {
		return nil, err
	}
	if i.client, err = client.New(network.Genesis, client.Options{}); err != nil {
		return nil, err
	}
	defer i.client.Close()
	if i.ledger, err = ledgerclient.New(network.Genesis, ledgerclient.Options{}); err != nil {
		return nil, err
	}
	defer i.ledger.Close()
	i.convictions = &convictionChecker{network: network, ledger: i.ledger, lastTips: map[string]map[string]*pb.RuntimeTip{}}

	for startedAt := time.Now(); time.Since(startedAt)+i.Interval < i.Duration || len(injections) < len(i.Faults); {
		next, runtimeIndex := drawFault(i.random), i.random.IntN(len(network.Genesis.Runtimes))
		if len(i.Faults) > 0 {
			next, runtimeIndex = i.Faults[len(injections)%len(i.Faults)], 0
		}
		injection := Injection{Fault: next.String(), StartSeconds: (time.Since(startedAt) + i.Interval).Seconds()}
		err := i.runFault(ctx, next, network.Genesis.Runtimes[runtimeIndex].Name, &injection)
		if injections = append(injections, injection); err != nil {
			i.logger.Error("no recovery", "fault", next, "error", err) // The caller reports it only after the load.
			return injections, fmt.Errorf("fault=%s nodes=%v: %w", next, injection.Nodes, err)
		}
	}
	return injections, nil
}

func (i *injector) runFault(ctx context.Context, injected Fault, runtime string, record *Injection) error {
	ctx, cancel := context.WithTimeout(ctx, i.Interval+i.FaultDuration+recoveryTimeout)
	defer cancel()
	if err := wait.Sleep(ctx, i.Interval); err != nil {
		return err
	}
	before, err := i.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	record.Nodes = i.selectNodes(injected, before, runtime)
	nodes, err := i.network.SelectNodes(record.Nodes)
	if err != nil {
		return err
	}
	if injected.kind == fault.WrongRoot || injected.kind == fault.Equivocate {
		i.convictions.beginFault(record.Nodes)
	}
	i.readFaults.setEndTime(injected.kind, record.Nodes, time.Time{})
	i.logger.Info("injecting", "fault", injected, "runtime", runtime, "nodes", record.Nodes)
	if err := devnet.ApplyToNodes(nodes, func(node devnet.Node) error { return beginFault(ctx, node, injected.kind) }); err != nil {
		return err
	}
	_ = wait.Sleep(ctx, i.FaultDuration) // The fault must end even if ctx has.
	endedAt := time.Now()
	if err := devnet.ApplyToNodes(nodes, func(node devnet.Node) error { return endFault(ctx, node, injected.kind) }); err != nil {
		return err
	}
	i.readFaults.setEndTime(injected.kind, record.Nodes, time.Now())
	if err := i.convictions.endFaults(ctx); err != nil {
		return err
	}
	for _, node := range nodes {
		kind, err := fault.TakeDeviation(node.Path)
		if err != nil {
			return err
		}
		record.HasDeviated = record.HasDeviated || kind == injected.kind
	}
	// A convicted node is not ready, and a conviction can follow the end of the fault.
	return wait.Until(ctx, recoveryPollInterval, func() (bool, error) {
		if err := devnet.CheckRunning(i.nodes); err != nil {
			return false, err
		}
		areNodesReady := devnet.AreReady(ctx, i.nodes)
		record.RecoverySeconds = time.Since(endedAt).Seconds()
		after, err := i.client.GetStatus(ctx)
		if err != nil {
			return false, err
		}
		record.EpochCount = after.Epoch - before.Epoch
		if len(after.Convicted) == 0 {
			return areNodesReady, nil
		}
		record.Convicted = append(record.Convicted, after.Convicted...)
		return false, i.convictions.reinstateFaultyNodes(ctx)
	})
}

func (i *injector) selectNodes(injected Fault, status *client.Status, runtimeName string) []string {
	runtime := status.Runtimes[slices.IndexFunc(status.Runtimes, func(listed client.RuntimeStatus) bool { return listed.Name == runtimeName })]
	seats := slices.Concat(runtime.Primary, runtime.Backup)
	proposerSeat := max(0, slices.Index(seats, runtime.Proposer))
	var names []string
	switch injected.target {
	case targetProposer:
		// The following seats are the challengers, which is the worst case for a takeover.
		names = slices.Concat(seats[proposerSeat:], seats[:proposerSeat])
	case targetMember:
		names = slices.DeleteFunc(seats, func(name string) bool { return name == runtime.Proposer })
	case targetHost:
		names = i.shuffleNames(runtime.Nodes)
	case targetValidator:
		names = i.shuffleNames(status.Validators)
	default:
		registry, all := i.ledger.GetRegistry(), i.shuffleNames(slices.Concat(status.Validators, status.ComputeNodes))
		getRegion := func(name string) string { return registry.Operators[registry.Nodes[name].Registration.Operator].Region }
		region := getRegion(all[0])
		return slices.DeleteFunc(all, func(name string) bool { return injected.target == targetRegion && getRegion(name) != region })
	}
	return names[:min(injected.nodeCount, len(names))]
}

func (i *injector) shuffleNames(names []string) []string {
	i.random.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	return names
}
