// Command simulate runs the deterministic simulator. docs/testing.md describes it.
package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/testing/simulator"
)

func main() {
	// A run allocates much and keeps little.
	debug.SetGCPercent(800)
	root := &cobra.Command{Use: "simulate", Short: "Run the ledger and the round protocol in simulated time", SilenceUsage: true}
	root.AddCommand(newSeedsCommand(), newReplayCommand(), newLatencyCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func newSeedsCommand() *cobra.Command {
	command := &cobra.Command{Use: "seeds", Short: "Check a range of seeds on all cores", Args: cobra.NoArgs}
	first := command.Flags().Uint64("first", 0, "first seed")
	count := command.Flags().Int("count", 1000, "number of seeds")
	command.RunE = func(*cobra.Command, []string) error {
		startedAt, failedCount, roundCount, seedCounts := time.Now(), 0, 0, map[string]int{}
		buildScenario := func(index int) simulator.Scenario { return simulator.GenerateScenario(*first + uint64(index)) }
		simulator.RunAll(*count, buildScenario, func(index int, result simulator.Result) {
			if result.Violation != nil {
				failedCount++
				fmt.Printf("FAIL seed=%d %v\n", *first+uint64(index), result.Violation)
			}
			roundCount += result.RoundCount
			for mark := range result.Marks {
				seedCounts[mark]++
			}
		})
		for _, mark := range simulator.ListMarks() {
			fmt.Printf("mark=%s seeds=%d\n", mark, seedCounts[mark])
		}
		fmt.Printf("first=%d count=%d failed=%d rounds=%d elapsed=%v\n", *first, *count, failedCount, roundCount, time.Since(startedAt).Round(time.Second))
		if failedCount > 0 {
			return fmt.Errorf("failed_count=%d; see one with: simulate replay --seed SEED", failedCount)
		}
		return nil
	}
	return command
}

func newReplayCommand() *cobra.Command {
	command := &cobra.Command{Use: "replay", Short: "Print every action of one seed", Args: cobra.NoArgs}
	seed := command.Flags().Uint64("seed", 0, "seed to replay")
	command.RunE = func(*cobra.Command, []string) error { return printTrace(os.Stdout, simulator.GenerateScenario(*seed)) }
	return command
}

func printTrace(output io.Writer, scenario simulator.Scenario) error {
	trace := bufio.NewWriter(output)
	fmt.Fprintf(trace, "%+v\n", scenario)
	result := simulator.Run(scenario, trace)
	if err := trace.Flush(); err != nil || result.Violation == nil {
		return err
	}
	return fmt.Errorf("%v", result.Violation)
}
