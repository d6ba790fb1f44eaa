package cli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/devnet"
)

func newDevnetCommand() *cobra.Command {
	group := newGroupCommand("devnet", "Run a test network, one process for each node",
		newDevnetAddNodeCommand(),
		newDevnetDownCommand(),
		newDevnetFaultCommand(),
		newDevnetGenerateCommand(),
		newDevnetNodesCommand(),
		newDevnetProbeCommand(),
		newDevnetUpCommand(),
		newDevnetWaitCommand(),
		newDevnetExplorerCommand(),
		newDevnetWatchdogCommand(),
	)
	group.AddCommand(newDevnetControlCommands()...)
	return group
}

func openNetwork(command *cobra.Command) (*devnet.Network, error) {
	opened, err := openHome(command)
	return &devnet.Network{Home: opened}, err
}
