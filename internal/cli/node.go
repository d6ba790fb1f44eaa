package cli

import "github.com/spf13/cobra"

func newNodeCommand() *cobra.Command {
	return NewGroupCommand("node", "Set up and run a validator or a compute node",
		newNodeInitCommand(),
		newNodeRunCommand(),
		newNodeStagesCommand(),
		newNodeUpdateCommand(),
	)
}
