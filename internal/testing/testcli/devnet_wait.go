package testcli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

func newDevnetWaitCommand() *cobra.Command {
	return cli.AddTimeoutFlag(&cobra.Command{
		Use:     "wait",
		Short:   "Wait until every runtime serves; the first call in a home grants the initial roles",
		Example: "  maren devnet wait --home net/client",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := openNetwork(command)
			if err != nil {
				return err
			}
			return network.WaitUntilServing(command.Context())
		},
	}, devnet.DefaultStartTimeout)
}
