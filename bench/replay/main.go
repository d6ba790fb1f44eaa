//go:build linux

// Command replay records the write logs of a long claims trace, and measures what a store spends on applying
// them. docs/store.md gives the commands and their results.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/bench/fixture"
	"github.com/maren-ledger/maren/internal/goruntime"
	"github.com/maren-ledger/maren/protocol"
)

// These are the defaults of a compute node.
const (
	heapHeadroomBytes = 64 << 20
	defaultCacheMiB   = 256
)

var chain = protocol.NewChain("benchmark")

func main() {
	var state fixture.Claims
	root := &cobra.Command{Use: "replay", Short: "Replay benchmark of the store", SilenceUsage: true}
	sizeGB := root.PersistentFlags().Float64("size-gb", 0, "size of the initial keys and values")
	root.PersistentFlags().BoolVar(&usesPebble, "pebble", false, "measure the Pebble-based store")
	root.PersistentFlags().IntVar(&keptVersionCount, "keep-versions", 0, "replaced versions that stay readable")
	root.PersistentFlags().IntVar(&cacheMiB, "cache-mib", defaultCacheMiB, "a compute node's cache_mib")
	root.PersistentPreRun = func(*cobra.Command, []string) {
		state.SizeBytes = uint64(*sizeGB * 1e9)
		goruntime.SetHeapHeadroom(heapHeadroomBytes)
	}
	root.AddCommand(newRecordCommand(&state), newApplyCommand(), &cobra.Command{
		Use: "build DIRECTORY", Args: cobra.ExactArgs(1), Short: "Write the initial state to a new store",
		RunE: func(_ *cobra.Command, arguments []string) error { return buildStore(arguments[0], state) },
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}
