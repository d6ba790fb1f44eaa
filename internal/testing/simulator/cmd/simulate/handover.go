package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/testing/simulator"
)

func newHandoverCommand() *cobra.Command {
	command := &cobra.Command{Use: "handover", Short: "Measure the slowest transaction when a proposer fails at an epoch change", Args: cobra.NoArgs}
	flags := command.Flags()
	firstSeed := flags.Uint64("first", 1, "first seed")
	seedCount := flags.Uint64("count", 8, "number of seeds")
	rate := flags.Float64("rate", 100, "transactions per second")
	offsets := flags.DurationSlice("offsets", simulator.HandoverOffsets, "times from the activation to the fault")
	prefix := flags.String("case", "", "run only the cases whose names have this prefix")
	isTraced := flags.Bool("trace", false, "print every action of the first case, seed and offset instead")
	command.RunE = func(*cobra.Command, []string) error {
		cases := slices.DeleteFunc(simulator.ListHandoverCases(), func(listed simulator.HandoverCase) bool {
			return !strings.HasPrefix(listed.String(), *prefix)
		})
		if len(cases) == 0 || len(*offsets) == 0 || *seedCount == 0 {
			return fmt.Errorf("case=%q offsets=%v count=%d select no run", *prefix, *offsets, *seedCount)
		}
		var handovers []simulator.Handover
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			handover := simulator.NewHandover(seed, *rate)
			if len(handover.Baseline.Latencies) == 0 || handover.Baseline.Violation != nil {
				return fmt.Errorf("seed=%d has answer_count=%d violation=%v", seed, len(handover.Baseline.Latencies), handover.Baseline.Violation)
			}
			if *isTraced {
				return printTrace(os.Stdout, handover.BuildScenario(cases[0], (*offsets)[0]))
			}
			handovers = append(handovers, handover)
		}
		return printHandovers(handovers, cases, *offsets)
	}
	return command
}

// printHandovers compares each run's slowest transaction with that of its seed's run without a fault.
func printHandovers(handovers []simulator.Handover, cases []simulator.HandoverCase, offsets []time.Duration) (err error) {
	fmt.Println("| Case | Offset, ms | Slowest: median, max, ms | Excess: median, max, ms | Worst seed |")
	fmt.Println("| --- | --- | --- | --- | --- |")
	for _, selected := range cases {
		for _, offset := range offsets {
			slowest := make([]time.Duration, len(handovers))
			excess := make([]time.Duration, len(handovers))
			buildScenario := func(index int) simulator.Scenario { return handovers[index].BuildScenario(selected, offset) }
			simulator.RunAll(len(handovers), buildScenario, func(index int, result simulator.Result) {
				if result.Violation != nil {
					err = errors.Join(err, fmt.Errorf("case=%s offset=%v seed=%d: %v", selected, offset, buildScenario(index).Seed, result.Violation))
					return
				}
				slowest[index] = slices.Max(result.Latencies)
				excess[index] = slowest[index] - slices.Max(handovers[index].Baseline.Latencies)
			})
			worstSeed := buildScenario(slices.Index(slowest, slices.Max(slowest))).Seed
			fmt.Printf("| %s | %d | %s | %s | %d |\n", selected, offset.Milliseconds(), formatSpread(slowest), formatSpread(excess), worstSeed)
		}
	}
	return err
}

func formatSpread(durations []time.Duration) string {
	sorted := slices.Sorted(slices.Values(durations))
	return fmt.Sprintf("%d, %d", sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)-1].Milliseconds())
}
