package testcli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

func newDevnetDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "down",
		Short:   "Stop every node and keep the data",
		Example: "  maren devnet down",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			homePath, err := cli.ResolveHomePath(command)
			if err != nil {
				return err
			}
			return devnet.StopNetwork(homePath)
		},
	}
}
