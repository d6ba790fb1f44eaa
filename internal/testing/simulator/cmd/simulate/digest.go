package main

import (
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/testing/simulator"
)

// seedsPerCase is the number of generated scenarios for each site cut and each handover, which cost more.
const seedsPerCase = 25

func newDigestCommand() *cobra.Command {
	command := &cobra.Command{Use: "digest", Short: "Print a hash of all actions of each run, to compare two builds", Args: cobra.NoArgs}
	count := command.Flags().Uint64("count", 300, "number of seeds")
	generateScenario := addVersionFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		lines := make([]string, *count)
		var runs errgroup.Group
		runs.SetLimit(runtime.GOMAXPROCS(0))
		for seed := range *count {
			runs.Go(func() (err error) {
				lines[seed] = fmt.Sprintf("seed=%d faults=%.8x", seed, simulator.ComputeDigest(generateScenario(seed)))
				if seed%seedsPerCase == 0 {
					var digests string
					digests, err = formatCaseDigests(seed / seedsPerCase)
					lines[seed] += digests
				}
				return err
			})
		}
		if err := runs.Wait(); err != nil {
			return err
		}
		for _, line := range lines {
			fmt.Println(line)
		}
		return nil
	}
	return command
}

// formatCaseDigests runs the site cut and the handover that index selects.
func formatCaseDigests(index uint64) (string, error) {
	const rate = 50
	cut := simulator.SiteCut{
		Seed: index, Site: selectElement(simulator.CutSites, index), TransactionsPerSecond: rate,
		Lead: selectElement([]time.Duration{time.Second, 0}, index), Duration: 2 * time.Second,
	}
	plan, err := cut.Plan()
	if err != nil {
		return "", err
	}
	handover := simulator.NewHandover(index, rate)
	if handover.Baseline.Violation != nil {
		return "", fmt.Errorf("seed=%d: %v", index, handover.Baseline.Violation)
	}
	scenario := handover.BuildScenario(selectElement(simulator.ListHandoverCases(), index), selectElement(simulator.HandoverOffsets, index))
	return fmt.Sprintf(" cut=%.8x handover=%.8x", simulator.ComputeDigest(plan.Scenario), simulator.ComputeDigest(scenario)), nil
}

func selectElement[Element any](elements []Element, index uint64) Element {
	return elements[index%uint64(len(elements))]
}
