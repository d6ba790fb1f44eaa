package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/protocol"
)

func newAccountCommand() *cobra.Command {
	return NewGroupCommand("account", "Create a client home and print its accounts' public keys", newAccountInitCommand(), newAccountKeyCommand())
}

func newAccountInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init --genesis FILE",
		Short:   "Create a home with a new secret for an existing network, and print its account's public key",
		Example: "  maren account init --genesis genesis.json --home billing",
		Args:    cobra.NoArgs,
	}
	genesisPath := addRequiredFlag(command, "genesis", "the network's genesis `file`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		genesis, err := configfile.ReadGenesis(*genesisPath)
		if err != nil {
			return err
		}
		homePath, err := ResolveHomePath(command)
		if err != nil {
			return err
		}
		keyring := home.GenerateKeyring()
		if err := home.Create(homePath, genesis, keyring); err != nil {
			return err
		}
		return printAccount(command, keyring.GetDefaultAccountKey().Public())
	}
	return AddJSONFlag(command)
}

func newAccountKeyCommand() *cobra.Command {
	return AddJSONFlag(&cobra.Command{
		Use:     "key [NAME]",
		Short:   "Print the public key of the home's own account, or of the one that it derives for NAME",
		Example: "  maren account key alice",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			opened, err := OpenHome(command)
			if err != nil {
				return err
			}
			return printAccount(command, getAccountKey(opened, strings.Join(arguments, "")).Public())
		},
	})
}

func printAccount(command *cobra.Command, account protocol.PublicKey) error {
	return PrintReport(command, map[string]string{"account": account.String()}, func(output io.Writer) { fmt.Fprintln(output, account) })
}
