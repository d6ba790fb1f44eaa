package testcli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

func newDevnetCommand() *cobra.Command {
	group := cli.NewGroupCommand("devnet", "Run a test network, one process for each node",
		newDevnetAddNodeCommand(),
		newDevnetDownCommand(),
		newDevnetFaultCommand(),
		newDevnetGenerateCommand(),
		newDevnetNodesCommand(),
		newDevnetProbeCommand(),
		newDevnetRecoverCommand(),
		newDevnetUpCommand(),
		newDevnetWaitCommand(),
		newDevnetExplorerCommand(),
		newDevnetWatchdogCommand(),
	)
	group.AddCommand(newDevnetControlCommands()...)
	return group
}

func openNetwork(command *cobra.Command) (*devnet.Network, error) {
	opened, err := cli.OpenHome(command)
	return &devnet.Network{Home: opened}, err
}
