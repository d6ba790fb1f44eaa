package cli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/protocol"
)

func newRuntimeAccountCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "account NAME",
		Short:   "Print the account with which a runtime calls its peers",
		Example: `  maren role grant claims "$(maren runtime account pharmacy)" dispenser`,
		Args:    RequireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := protocol.ValidateName("NAME", arguments[0]); err != nil {
				return err
			}
			genesis, err := readGenesis(command, "")
			if err == nil {
				printLines(command, protocol.NewChain(genesis.ChainId).DeriveRuntimeAccount(arguments[0]).String())
			}
			return err
		},
	}
}
