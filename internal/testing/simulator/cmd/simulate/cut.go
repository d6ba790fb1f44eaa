package main

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/testing/simulator"
)

func newCutCommand() *cobra.Command {
	var base simulator.SiteCut
	command := &cobra.Command{Use: "cut", Short: "Measure the stalls when a site is cut off across an epoch change", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.Uint64Var(&base.Seed, "first", 1, "first seed")
	flags.Float64Var(&base.TransactionsPerSecond, "rate", 200, "transactions per second")
	flags.DurationVar(&base.Duration, "duration", 6*time.Second, "duration of the cut")
	leads := flags.DurationSlice("leads", []time.Duration{3 * time.Second}, "times from the cut to the epoch's activation")
	seedCount := flags.Int("count", 20, "number of seeds for each case")
	prefix := flags.String("case", "", "run only the cases whose names have this prefix")
	isTraced := flags.Bool("trace", false, "print every action of the first case, seed and lead instead")
	command.RunE = func(*cobra.Command, []string) error {
		sites := slices.DeleteFunc(slices.Clone(simulator.CutSites), func(site simulator.CutSite) bool { return !strings.HasPrefix(string(site), *prefix) })
		if len(sites) == 0 || len(*leads) == 0 || *seedCount < 1 || base.TransactionsPerSecond <= 0 {
			return fmt.Errorf("case=%q leads=%v count=%d rate=%v select no run", *prefix, *leads, *seedCount, base.TransactionsPerSecond)
		}
		if *isTraced {
			base.Site, base.Lead = sites[0], (*leads)[0]
			plan, err := base.Plan()
			if err != nil {
				return err
			}
			return printTrace(os.Stdout, plan.Scenario)
		}
		fmt.Println("Times are in ms. Each is the median and the maximum over the seeds, with the seed of that maximum.")
		fmt.Println("| Site | Lead | Cut: stall | Slowest | Handover: stall | Slowest | Return: stall | Slowest " +
			"| Takeover attempts | Withdrawals | Executions per round |")
		fmt.Println("|" + strings.Repeat(" --- |", 11))
		for _, base.Site = range sites {
			for _, base.Lead = range *leads {
				if err := printCutRow(base, *seedCount); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return command
}

func printCutRow(first simulator.SiteCut, seedCount int) error {
	results := make([]simulator.CutResult, seedCount)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for index := range results {
		runs.Go(func() error {
			cut := first
			cut.Seed += uint64(index)
			plan, err := cut.Plan()
			if err != nil {
				return err
			}
			if results[index] = plan.Run(); results[index].Violation != nil {
				return fmt.Errorf("%+v: %v", cut, results[index].Violation)
			}
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	var columns [6][]time.Duration
	var attemptCount, withdrawalCount, executionCount, roundCount int
	for _, result := range results {
		for index, event := range []simulator.Disruption{result.Cut, result.Handover, result.Return} {
			columns[2*index] = append(columns[2*index], event.Stall)
			columns[2*index+1] = append(columns[2*index+1], event.MaxLatency)
		}
		attemptCount += result.Marks[string(round.MarkTakeoverAttempted)]
		withdrawalCount += result.Marks[string(round.MarkWithdrawn)]
		executionCount, roundCount = executionCount+result.ExecutionCount, roundCount+result.RoundCount
	}
	fmt.Printf("| %s | %d |", first.Site, first.Lead.Milliseconds())
	for _, column := range columns {
		fmt.Printf(" %s (%d) |", formatSpread(column), first.Seed+uint64(slices.Index(column, slices.Max(column))))
	}
	fmt.Printf(" %.1f | %.2f | %.1f |\n", float64(attemptCount)/float64(seedCount), float64(withdrawalCount)/float64(seedCount),
		float64(executionCount)/float64(roundCount))
	return nil
}
