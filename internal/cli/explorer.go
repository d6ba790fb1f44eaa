package cli

import (
	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/frontend/explorer"
)

func newExplorerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explorer",
		Short: "Serve a web page that shows the network and verifies receipts",
		Long: "Shows the ledger's public state: rounds, rates, committees, faults and nodes. The explorer holds no key\n" +
			"and has no access to application data. See docs/explorer.md.",
		Example: "  maren explorer --genesis genesis.json",
		Args:    cobra.NoArgs,
	}
	server := addServerFlags(command, "127.0.0.1:8472")
	genesisPath := command.Flags().String("genesis", "", "the network's genesis `file` (default: that of the home)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		genesis, err := readGenesis(command, *genesisPath)
		if err != nil {
			return err
		}
		handler, err := explorer.NewServer(genesis)
		if err != nil {
			return err
		}
		defer handler.Close()
		return server.serveHTTP(command, handler)
	}
	return command
}
