//go:build unix

// Command storage measures the store, and supplies the state and the load of the scripts in bench/.
// docs/store.md and docs/checkpoint-sync.md give the commands and their results.
package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/bench/fixture"
)

func main() {
	var state fixture.State
	root := &cobra.Command{Use: "storage", Short: "Storage benchmarks", SilenceUsage: true}
	sizeGB := root.PersistentFlags().Float64("size-gb", 1, "size of the initial keys and values")
	root.PersistentFlags().IntVar(&state.RowBytes, "row-bytes", 300, "size of one key and value")
	root.PersistentFlags().StringVar(&chainID, "chain-id", "benchmark", "chain of the store in DIRECTORY")
	root.PersistentPreRun = func(*cobra.Command, []string) { state.SizeBytes = uint64(*sizeGB * 1e9) }
	root.AddCommand(newBuildCommand(&state), newPreloadCommand(&state), newLoadCommand(&state), newRoundsCommand(&state), newProofsCommand(&state), newReadsCommand(&state))
	root.AddCommand(newClaimsCommand(&state), newCheckClaimsCommand(&state))
	if root.Execute() != nil {
		os.Exit(1)
	}
}

type latencies []time.Duration

func (l latencies) String() string {
	if len(l) == 0 {
		return "none"
	}
	sorted := slices.Sorted(slices.Values(l))
	getMs := func(percentile int) float64 { return sorted[(len(sorted)-1)*percentile/100].Seconds() * 1000 }
	totalSeconds := 0.0
	for _, latency := range l {
		totalSeconds += latency.Seconds()
	}
	return fmt.Sprintf("mean=%.3fms p50=%.3fms p99=%.3fms", totalSeconds*1000/float64(len(l)), getMs(50), getMs(99))
}
