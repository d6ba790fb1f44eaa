package testcli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

func newDevnetAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-node --runtime NAME",
		Short:   "Add an empty compute node, wait until it serves, and print its name",
		Example: "  maren get kv greeting --node \"$(maren devnet add-node --runtime kv)\"",
		Args:    cobra.NoArgs,
	}
	var request devnet.NodeRequest
	flags := command.Flags()
	flags.StringSliceVar(&request.Runtimes, "runtime", nil, "`name` of a runtime that the node hosts; may be repeated")
	flags.StringVar(&request.Sibling, "sibling", "", "`name` of a compute node whose operator and runtimes the node shares, in place of --runtime")
	flags.StringVar(&request.Name, "name", "", "`name` of the node (default the first unused one)")
	flags.StringVar(&request.Address, "address", "", "`HOST:PORT` at which other machines dial the node (default a free port beside the home's nodes)")
	command.MarkFlagsMutuallyExclusive("runtime", "sibling")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(request.Runtimes) == 0 && request.Sibling == "" {
			return errors.New("--runtime is required, or --sibling")
		}
		network, err := openNetwork(command)
		if err != nil {
			return err
		}
		node, err := network.AddNode(command.Context(), request, command.ErrOrStderr())
		if err != nil {
			return err
		}
		fmt.Fprintln(command.OutOrStdout(), node.Name)
		return nil
	}
	return cli.AddTimeoutFlag(command, time.Hour)
}
