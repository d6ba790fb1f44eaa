package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
)

const ledgerTimeout = time.Minute

// runWithLedger makes command call run with a client of the home's network. It reads no key.
func runWithLedger(command *cobra.Command, run func(arguments []string, ledger *ledgerclient.Client) error) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path, err := ResolveHomePath(command)
		if err != nil {
			return err
		}
		ledger, err := connectLedger(path)
		if err != nil {
			return err
		}
		defer ledger.Close()
		WarnIfDevnetStopped(command)
		return run(arguments, ledger)
	}
	return AddTimeoutFlag(command, ledgerTimeout)
}

// connectLedger takes a home or a node directory.
func connectLedger(path string) (*ledgerclient.Client, error) {
	genesis, err := home.ReadGenesis(path)
	if err != nil {
		return nil, err
	}
	return ledgerclient.New(nodedir.AddEntryPoints(path, genesis), ledgerclient.Options{})
}
