package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const seriesPlan = `format_version = 1
[defaults]
binary = %q
trace_flags = "--rate 100"
duration_s = 2
[[run]]
name = "first"
[[run]]
name = "second"
seed = 2
load_flags = "--clients 6 --reconnect-at 1s --subscribers 8"
`

func TestSeriesRunsOnSeveralMachinesAndPrintsTheTables(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	seriesPath, planPath, outputDirectory := filepath.Join(directory, "series"), filepath.Join(directory, "plan.toml"), filepath.Join(directory, "output")
	output, err := exec.Command("go", "build", "-o", seriesPath, "../bench/series").CombinedOutput()
	require.NoError(t, err, string(output))
	require.NoError(t, os.WriteFile(planPath, fmt.Appendf(nil, seriesPlan, binaryPath), 0o600))
	// Neither "devnet up" nor another test selects a port below 9200.
	port := 8200 + 32*rand.N(30)
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	machines, ctx := errgroup.WithContext(ctx)
	for _, machine := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6"} {
		dataDirectory := filepath.Join(directory, machine)
		for _, run := range []string{"first", "second"} {
			openNetwork(t, filepath.Join(dataDirectory, run, machine))
			openNetwork(t, filepath.Join(dataDirectory, run, "client"))
		}
		machines.Go(func() error {
			output, err := exec.CommandContext(ctx, seriesPath, "--plan", planPath, "--hosts", "127.0.0.2=east,127.0.0.3=west", "--generators", "127.0.0.4,127.0.0.5",
				"--joining-hosts", "127.0.0.6", "--self", machine, "--port", strconv.Itoa(port), "--data", dataDirectory, "--output", outputDirectory).CombinedOutput()
			if err != nil {
				return fmt.Errorf("machine=%s: %w\n%s", machine, err, output)
			}
			return nil
		})
	}
	require.NoError(t, machines.Wait())

	for _, run := range []string{"first", "second"} {
		table, err := os.ReadFile(filepath.Join(outputDirectory, run, "table.md"))
		require.NoError(t, err)
		require.Regexp(t, `\| `+run+` \| [1-9]\d* \| [1-9]\d* \|.* of 11 \| correct`, string(table))
		require.Regexp(t, "`commitment_to_block` \\| [1-9]", string(table))
		require.Contains(t, string(table), "Of 11 nodes, 11 were running at the end, and 0 had panicked.")
		require.Regexp(t, `\| Joining nodes \|.*\n.*\n\| 1 \| 0 \|`, string(table))
		if run == "second" {
			require.Regexp(t, `\| Subscribers \|.*\n.*\n\| 8 \| 0 \| [1-9]`, string(table))
			require.Regexp(t, `\| All clients reconnect at, s \|.*\n.*\n\| 1 \| [1-9]`, string(table))
		}
	}
}
