package testcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/probe"
)

func newDevnetProbeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "probe",
		Short:   "Poll every compute node, and check that they agree and that no round goes backward",
		Example: "  maren devnet probe --duration 5m --home net/client",
		Args:    cobra.NoArgs,
	}
	duration := command.Flags().Duration("duration", time.Minute, "how long to poll")
	faultyNodes := command.Flags().StringSlice("faulty-nodes", nil, "`names` of the nodes that may violate the rules")
	command.RunE = func(command *cobra.Command, _ []string) error {
		network, err := cli.OpenHome(command)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *duration)
		defer cancel()
		result, err := probe.Run(ctx, network, nil)
		if err != nil {
			return err
		}
		return errors.Join(cli.PrintReport(command, result, func(output io.Writer) { fmt.Fprintln(output, result) }), result.CheckHonestNodes(*faultyNodes))
	}
	return cli.AddJSONFlag(command)
}
