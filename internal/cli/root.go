package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/home"
)

const homeFlagName = "home"

// exitError selects an exit status other than 1.
type exitError struct {
	error
	status int
}

// Execute runs the command that arguments name and returns the process's exit status.
func Execute(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "maren:", err)
	if exit, found := errors.AsType[*exitError](err); found {
		return exit.status
	}
	return 1
}

func newRootCommand() *cobra.Command {
	root := newGroupCommand("maren", "A ledger on which one set of validators finalizes many independent runtimes",
		newAccountCommand(),
		newBenchCommand(),
		newDemoCommand(),
		newDevnetCommand(),
		newEpochCommand(),
		newEventsCommand(),
		newExplorerCommand(),
		newExportCommand(),
		newFaultTestCommand(),
		newGatewayCommand(),
		newGenesisCommand(),
		newGetCommand(),
		newGovernanceCommand(),
		newHistoryCommand(),
		newListCommand(),
		newLoadCommand(),
		newMemberCommand(),
		newNodeCommand(),
		newReceiptCommand(),
		newRelayCommand(),
		newRoleCommand(),
		newRuntimeCommand(),
		newStatusCommand(),
		newSubmitCommand(),
		newTraceCommand(),
		newTxCommand(),
		newVersionCommand(),
	)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentFlags().String(homeFlagName, "", "`directory` with the genesis file and the keys (default $"+home.EnvironmentVariable+" or ~/.maren)")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see \"%s --help\"", err, command.CommandPath())
	})
	return root
}

// newGroupCommand returns a command that only holds subcommands. Unlike cobra's default for those,
// it fails on an unknown subcommand.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
