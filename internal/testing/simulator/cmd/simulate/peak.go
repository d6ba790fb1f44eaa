package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/testing/simulator"
)

func newPeakCommand() *cobra.Command {
	var base simulator.Peak
	command := &cobra.Command{Use: "peak", Short: "Measure a busy runtime on contended machines, around a change of its proposer", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.Uint64Var(&base.Seed, "first", 1, "first seed")
	flags.Float64Var(&base.TransactionsPerSecond, "rate", 10_000, "transactions per second")
	flags.DurationVar(&base.TransactionTime, "transaction-time", 39*time.Microsecond, "median execution time of a transaction")
	flags.BoolVar(&base.IsSiteCut, "cut", false, "separate one site from the others")
	flags.DurationVar(&base.SendTime, "send-time", 0, "use equal one-core hosts, with this CPU time for each copy of a transaction that they send")
	seedCount := flags.Int("count", 24, "number of seeds for each case")
	prefix := flags.String("case", "", "run only the cases whose names have this prefix")
	isTraced := flags.Bool("trace", false, "print every action of the first case and seed instead")
	command.RunE = func(*cobra.Command, []string) error {
		events := slices.DeleteFunc(slices.Clone(simulator.PeakEvents), func(event simulator.PeakEvent) bool { return !strings.HasPrefix(string(event), *prefix) })
		if len(events) == 0 || *seedCount < 1 || base.TransactionsPerSecond < 100 {
			return fmt.Errorf("case=%q count=%d rate=%v: expected a case's prefix, a count from 1 and a rate from 100", *prefix, *seedCount, base.TransactionsPerSecond)
		}
		if *isTraced {
			base.Event = events[0]
			return printTrace(os.Stdout, base.BuildScenario())
		}
		fmt.Println("Times are in ms. Each is the mean over the seeds, unless its column names a quantile.")
		fmt.Println("| Case | p50 | p99 | Median p99 | Worst p99 (seed) | Withdrawals | Takeover attempts | Executions per round |")
		fmt.Println("|" + strings.Repeat(" --- |", 8))
		for _, base.Event = range events {
			if err := printPeakRow(base, *seedCount); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}

func printPeakRow(first simulator.Peak, seedCount int) (err error) {
	buildScenario := func(index int) simulator.Scenario {
		peak := first
		peak.Seed += uint64(index)
		return peak.BuildScenario()
	}
	tails := make([]time.Duration, seedCount)
	var medianSum, tailSum time.Duration
	var attemptCount, withdrawalCount, executionCount, roundCount int
	simulator.RunAll(seedCount, buildScenario, func(index int, result simulator.Result) {
		latencies := simulator.ListPeakLatencies(result)
		if result.Violation != nil || len(latencies) == 0 {
			err = errors.Join(err, fmt.Errorf("seed=%d has violation=%v answer_count=%d", first.Seed+uint64(index), result.Violation, len(latencies)))
			return
		}
		tails[index] = latencies[len(latencies)*99/100]
		medianSum, tailSum = medianSum+latencies[len(latencies)/2], tailSum+tails[index]
		attemptCount += result.Marks[string(round.MarkTakeoverAttempted)]
		withdrawalCount += result.Marks[string(round.MarkWithdrawn)]
		executionCount, roundCount = executionCount+result.ExecutionCount, roundCount+result.RoundCount
	})
	if err != nil {
		return err
	}
	worstSeed := first.Seed + uint64(slices.Index(tails, slices.Max(tails)))
	slices.Sort(tails)
	fmt.Printf("| %s | %d | %d | %d | %d (%d) | %.2f | %.1f | %.1f |\n", first.Event,
		medianSum.Milliseconds()/int64(seedCount), tailSum.Milliseconds()/int64(seedCount),
		tails[seedCount/2].Milliseconds(), tails[seedCount-1].Milliseconds(), worstSeed,
		float64(withdrawalCount)/float64(seedCount), float64(attemptCount)/float64(seedCount), float64(executionCount)/float64(roundCount))
	return nil
}
