package testcli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

// newDevnetExplorerCommand returns the command that a devnet.Supervisor starts.
func newDevnetExplorerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "explorer HOME", Hidden: true, Args: cli.RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return devnet.RunExplorer(command.Context(), arguments[0], cli.NewLogger(command))
		},
	}
}
