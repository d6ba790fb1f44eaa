package testcli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
)

func newDevnetAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-node --runtime NAME",
		Short:   "Add an empty compute node, wait until it serves, and print its name",
		Example: "  maren get kv greeting --node \"$(maren devnet add-node --runtime kv)\"",
		Args:    cobra.NoArgs,
	}
	runtimes := command.Flags().StringSlice("runtime", nil, "`name` of a runtime that the node hosts; may be repeated")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(*runtimes) == 0 {
			return errors.New("--runtime is required")
		}
		network, err := openNetwork(command)
		if err != nil {
			return err
		}
		node, err := network.AddNode(command.Context(), *runtimes, command.ErrOrStderr())
		if err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), node.Name)
		return nil
	}
	return cli.AddTimeoutFlag(command, time.Hour)
}
