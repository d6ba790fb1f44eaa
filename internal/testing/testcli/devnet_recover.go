package testcli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/testing/devnet"
)

func newDevnetRecoverCommand() *cobra.Command {
	return cli.AddTimeoutFlag(&cobra.Command{
		Use:     "recover",
		Short:   "Resume the chain with new validator keys, after a third or more of the validators have lost their disks",
		Example: "  maren devnet wipe validator-0 validator-1\n  maren devnet recover",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := openNetwork(command)
			if err != nil {
				return err
			}
			return network.Recover(command.Context(), command.OutOrStdout())
		},
	}, devnet.DefaultStartTimeout)
}
