// Package testcli implements the commands of the maren binary that start test networks, apply load and
// inject faults. They follow the conventions of package cli.
package testcli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/cli"
	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/fault"
)

// NewTools returns the test tools for one call of cli.Execute.
func NewTools() cli.TestTools {
	return cli.TestTools{
		Commands: []*cobra.Command{
			newBenchCommand(),
			newDemoCommand(),
			newDevnetCommand(),
			newFaultTestCommand(),
			newHistoryCommand(),
			newLoadCommand(),
			newMessageLoadCommand(),
			newTraceCommand(),
		},
		HasFaults:       fault.Enabled,
		IsDevnetStopped: devnet.IsStopped,
		OfferRuntime: func(ctx context.Context, opened *home.Home, ledger *ledgerclient.Client, runtime string) error {
			return (&devnet.Network{Home: opened}).OfferRuntime(ctx, ledger, runtime)
		},
	}
}
