package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/home"
)

const homeFlagName = "home"

// exitError selects an exit status other than 1.
type exitError struct {
	error
	status int
}

// WithExitStatus returns an error that ends the process with status.
func WithExitStatus(err error, status int) error { return &exitError{err, status} }

// Execute runs the command that arguments name and returns the process's exit status.
func Execute(ctx context.Context, tools TestTools, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := NewRootCommand(tools)
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(context.WithValue(ctx, testToolsKey{}, tools))
	if err == nil {
		return 0
	}
	fmt.Fprintln(root.ErrOrStderr(), "maren:", err)
	if exit, found := errors.AsType[*exitError](err); found {
		return exit.status
	}
	return 1
}

// NewRootCommand returns the tree of all commands.
func NewRootCommand(tools TestTools) *cobra.Command {
	root := NewGroupCommand("maren", "A ledger on which one set of validators finalizes many independent runtimes")
	addHelpSection(root, "Commands:",
		newAccountCommand(),
		newEpochCommand(),
		newEventsCommand(),
		newChangesCommand(),
		newExplorerCommand(),
		newExportCommand(),
		newGatewayCommand(),
		newGenesisCommand(),
		newGetCommand(),
		newGovernanceCommand(),
		newListCommand(),
		newMemberCommand(),
		newMirrorCommand(),
		newNodeCommand(),
		newReceiptCommand(),
		newRecoveryCommand(),
		newRelayCommand(),
		newRoleCommand(),
		newRuntimeCommand(),
		newStatusCommand(),
		newSubmitCommand(),
		newTxCommand(),
		newVersionCommand(),
	)
	addHelpSection(root, "Test tools:", tools.Commands...)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentFlags().String(homeFlagName, "", "`directory` with the genesis file and the keys (default $"+home.EnvironmentVariable+" or ~/.maren)")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see \"%s --help\"", err, command.CommandPath())
	})
	return root
}

func addHelpSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// NewGroupCommand returns a command that only holds subcommands. Unlike cobra's default for those,
// it fails on an unknown subcommand.
func NewGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
