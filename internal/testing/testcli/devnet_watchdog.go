package testcli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

// newDevnetWatchdogCommand returns the command that a devnet.Supervisor starts.
func newDevnetWatchdogCommand() *cobra.Command {
	command := &cobra.Command{Use: "watchdog HOME", Hidden: true, Args: cli.RequireArguments(1)}
	temporary := command.Flags().Bool("temporary", false, "also delete the home")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return devnet.RunWatchdog(arguments[0], *temporary, command.InOrStdin())
	}
	return command
}
