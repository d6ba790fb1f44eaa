package testcli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/load/checker"
	"github.com/maren-ledger/maren/internal/testing/load/model"
	"github.com/maren-ledger/maren/internal/testing/load/runner"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/internal/testing/load/workload"
)

// loadNetwork is a network that runs only for one generated trace.
type loadNetwork struct {
	*devnet.Network
	workload workload.Options
	options  runner.Options
}

// addLoadNetworkFlags returns a function that starts the network, calls use and stops the network.
func addLoadNetworkFlags(command *cobra.Command) (runWithNetwork func(use func(loadNetwork) error) error) {
	topology, load := addTopologyFlags(command), addWorkloadFlags(command)
	keptPath := command.Flags().String("keep", "", "keep the nodes' logs and data, the trace and the history in this new `directory`")
	command.Flag("trace").Hidden = true
	return func(use func(loadNetwork) error) (err error) {
		if topology.Trace != nil {
			return fmt.Errorf(`%s generates its own trace; pass --trace to "maren devnet up" and "maren load" instead`, command.Name())
		}
		load.RuntimeCount, topology.RuntimeCount = cmp.Or(topology.RuntimeCount, devnet.DefaultRuntimeCount), 0
		if topology.Trace, err = workload.BuildHeader(*load); err != nil {
			return err
		}
		var supervisor *devnet.Supervisor
		if *keptPath == "" {
			supervisor, err = devnet.SuperviseTemporary()
		} else if err = os.Mkdir(*keptPath, 0o700); err == nil {
			supervisor, err = devnet.Supervise(*keptPath)
		}
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, supervisor.Stop()) }()

		fmt.Fprintln(command.ErrOrStderr(), "Starting the network in", supervisor.HomePath)
		ctx, cancel := cli.ApplyTimeout(command.Context(), devnet.DefaultStartTimeout)
		defer cancel()
		network := loadNetwork{workload: *load, options: runner.DefaultOptions()}
		if network.Network, err = supervisor.StartNetwork(ctx, *topology); err != nil {
			return err
		}
		network.options.TracePath, network.options.HistoryPath = filepath.Join(network.Path, "trace.jsonl"), filepath.Join(network.Path, "history.jsonl")
		if err := writeTraceFile(network.options.TracePath, *load); err != nil {
			return err
		}
		return use(network)
	}
}

func (n loadNetwork) checkHistory() (*checker.Result, error) {
	return checker.CheckHistory(n.options.TracePath, []string{n.options.HistoryPath},
		checker.Options{ApplicationVersion: model.LatestVersion})
}

func requireFinalizedAndCorrect(check *checker.Result) (err error) {
	if check.RefusedCount+check.UnknownCount > 0 {
		err = fmt.Errorf("requests are not finalized: refused=%d unknown=%d", check.RefusedCount, check.UnknownCount)
	}
	return errors.Join(err, requireCorrect(trace.Shard{}, check.Verdict))
}
