package testcli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

func newDevnetUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up",
		Short: "Create a network in the home, or resume the one that it holds",
		Example: `  maren devnet up --detach
  maren devnet up --validators 16 --compute-nodes 40`,
		Args: cobra.NoArgs,
	}
	topology := addTopologyFlags(command)
	detach := command.Flags().Bool("detach", false, "return once every runtime serves, and leave the nodes running")
	timeout := command.Flags().Duration(cli.TimeoutFlagName, devnet.DefaultStartTimeout, "how long to wait until every runtime serves")
	command.RunE = func(command *cobra.Command, _ []string) error {
		homePath, err := cli.ResolveHomePath(command)
		if err != nil {
			return err
		}
		if err := devnet.CheckTopology(homePath, *topology); err != nil {
			return err
		}
		supervisor, err := devnet.Supervise(homePath)
		if err != nil {
			return err
		}
		fmt.Fprintln(command.ErrOrStderr(), "Starting the network in", homePath)
		ctx, cancel := cli.ApplyTimeout(command.Context(), *timeout)
		defer cancel()
		network, err := supervisor.StartNetwork(ctx, *topology)
		if err != nil {
			return errors.Join(err, supervisor.Stop())
		}
		if err := network.Upgrade(ctx, command.ErrOrStderr()); err != nil {
			return errors.Join(fmt.Errorf("upgrade the network: %w", err), supervisor.Stop())
		}
		explorerURL, err := supervisor.StartExplorer(ctx)
		if err != nil {
			return errors.Join(err, supervisor.Stop())
		}
		fmt.Fprintf(command.OutOrStdout(), "Every runtime of %s is serving.\nExplorer: %s\n", network.Genesis.ChainId, explorerURL)
		if *detach {
			return supervisor.Detach()
		}
		return errors.Join(reportNodeChanges(command, supervisor), supervisor.Stop())
	}
	return command
}

func reportNodeChanges(command *cobra.Command, supervisor *devnet.Supervisor) error {
	fmt.Fprintln(command.ErrOrStderr(), "Press Ctrl-C to stop the network.")
	return supervisor.WatchNodes(command.Context(), func(node devnet.Node, running bool) {
		if running {
			fmt.Fprintln(command.ErrOrStderr(), node.Name, "started")
		} else {
			fmt.Fprintln(command.ErrOrStderr(), node.Name, "exited; see", node.GetLogPath())
		}
	})
}
