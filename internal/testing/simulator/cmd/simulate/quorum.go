package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/testing/fault"
	"github.com/maren-ledger/maren/internal/testing/simulator"
	"github.com/maren-ledger/maren/protocol"
)

// A run has a fault from the middle of its first epoch on, and one handover.
const (
	faultStart    = 5 * time.Second
	epochDuration = 10 * time.Second
	runDuration   = 15 * time.Second
)

func newQuorumCommand() *cobra.Command {
	base := simulator.NewReferenceScenario()
	base.LoadStart, base.EpochDuration, base.Duration = 3*time.Second, epochDuration, runDuration
	command := &cobra.Command{Use: "quorum", Short: "Measure how long rounds wait for their quorum around a fault", Args: cobra.NoArgs}
	flags := command.Flags()
	sizes := governance.CommitteeSize{Primary: 9, Backup: 6}
	flags.Func("committee", "seats as `primary+backup` (default 9+6)", sizes.Set)
	flags.Uint32Var(&base.EngineVersion, "engine-version", protocol.LatestEngineVersion, "version of the engine, which selects the quorum rule")
	flags.Float64Var(&base.TransactionsPerSecond, "rate", base.TransactionsPerSecond, "transactions per second")
	flags.Uint64Var(&base.Seed, "first", base.Seed, "first seed")
	seedCount := flags.Int("count", 20, "number of seeds for each case")
	prefix := flags.String("case", "", "run only the cases whose names have this prefix")
	isTraced := flags.Bool("trace", false, "print every action of the first case and seed instead")
	command.RunE = func(*cobra.Command, []string) (err error) {
		base.PrimarySize, base.BackupSize = sizes.Primary, sizes.Backup
		cases := slices.DeleteFunc(listQuorumCases(base), func(listed latencyCase) bool { return !strings.HasPrefix(listed.name, *prefix) })
		switch {
		case len(cases) == 0 || *seedCount < 1:
			return fmt.Errorf("case=%q with count=%d selects no run", *prefix, *seedCount)
		case *isTraced:
			return printTrace(os.Stdout, cases[0].scenario)
		}
		fmt.Println("Times are in ms. A pair is the median and the maximum over the seeds.")
		fmt.Println("| Case | Quorum, p50 | Slowest quorum before the handover | After it | Stall | Transactions, p50 | p99 " +
			"| Executions per round | Messages per round | Commitment bytes |")
		fmt.Println("|" + strings.Repeat(" --- |", 10))
		for _, measured := range cases {
			err = errors.Join(err, printQuorumRow(measured, *seedCount))
		}
		return err
	}
	return command
}

func listQuorumCases(base simulator.Scenario) []latencyCase {
	cases := []latencyCase{{"no-fault", base}}
	for _, kind := range []fault.Kind{fault.Slow, fault.WrongRoot} {
		member, proposer := base, base
		member.Byzantine = []simulator.ByzantineSeat{{Seat: 3, Kind: kind}}
		proposer.Byzantine = []simulator.ByzantineSeat{{Seat: 0, Kind: kind}}
		cases = append(cases, latencyCase{string(kind) + "-member", member}, latencyCase{string(kind) + "-proposer", proposer})
	}
	for _, target := range []simulator.Target{simulator.TargetPrimary, simulator.TargetOtherSite, simulator.TargetProposerSite} {
		scenario := base
		scenario.Faults = []simulator.Fault{{Type: simulator.Kill, Target: target, Start: faultStart, Duration: runDuration}}
		cases = append(cases, latencyCase{"kill-" + string(target), scenario})
	}
	for _, interval := range []time.Duration{time.Second, 200 * time.Millisecond} {
		scenario := base
		// Each pause selects its own host. Their durations cycle from 30 to 150 ms.
		for start, index := base.LoadStart, 0; start < runDuration; start, index = start+interval, index+1 {
			duration := time.Duration(1+index%5) * 30 * time.Millisecond
			scenario.Faults = append(scenario.Faults, simulator.Fault{Type: simulator.Pause, Target: simulator.TargetNode, Start: start, Duration: duration})
		}
		cases = append(cases, latencyCase{"pause-every-" + interval.String(), scenario})
	}
	return cases
}

func printQuorumRow(measured latencyCase, seedCount int) (err error) {
	var (
		delays, firstEpochMaxima, secondEpochMaxima, stalls, latencies []time.Duration
		total                                                          simulator.Result
	)
	buildScenario := func(index int) simulator.Scenario {
		scenario := measured.scenario
		scenario.Seed += uint64(index)
		return scenario
	}
	simulator.RunAll(seedCount, buildScenario, func(index int, result simulator.Result) {
		if result.Violation != nil {
			err = errors.Join(err, fmt.Errorf("case=%s seed=%d: %v", measured.name, buildScenario(index).Seed, result.Violation))
		}
		maxima := map[uint64]time.Duration{}
		for _, timed := range result.QuorumDelays {
			if timed.ProposedAt >= measured.scenario.LoadStart && timed.ProposedAt < runDuration {
				delays = append(delays, timed.Delay)
				maxima[timed.Epoch] = max(maxima[timed.Epoch], timed.Delay)
			}
		}
		firstEpochMaxima, secondEpochMaxima = append(firstEpochMaxima, maxima[1]), append(secondEpochMaxima, maxima[2])
		stalls, latencies = append(stalls, result.MaxStall), append(latencies, result.Latencies...)
		total.RoundCount += result.RoundCount
		total.ExecutionCount += result.ExecutionCount
		total.MessageCount += result.MessageCount
		total.CommitmentBytes += result.CommitmentBytes
	})
	if err != nil {
		return err
	}
	formatPair := func(samples []time.Duration) string {
		return fmt.Sprintf("%d, %d", findPercentileMs(samples, 50), findPercentileMs(samples, 100))
	}
	roundCount := float64(total.RoundCount)
	fmt.Printf("| %s | %d | %s | %s | %s | %d | %d | %.1f | %.0f | %.0f |\n", measured.name, findPercentileMs(delays, 50),
		formatPair(firstEpochMaxima), formatPair(secondEpochMaxima), formatPair(stalls), findPercentileMs(latencies, 50), findPercentileMs(latencies, 99),
		float64(total.ExecutionCount)/roundCount, float64(total.MessageCount)/roundCount, float64(total.CommitmentBytes)/roundCount)
	return nil
}

func findPercentileMs(samples []time.Duration, percent int) int64 {
	slices.Sort(samples)
	return samples[(len(samples)-1)*percent/100].Milliseconds()
}
