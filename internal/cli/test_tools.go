package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/ledgerclient"
)

// TestTools is what the test tools add to the command line. The main package supplies it, so that no
// production command imports them.
type TestTools struct {
	Commands []*cobra.Command
	// HasFaults is true in a binary that can behave as a Byzantine node.
	HasFaults bool
	// IsDevnetStopped reports whether the home holds nodes and none of them runs.
	IsDevnetStopped func(homePath string) bool
	// OfferRuntime registers the compute nodes that a devnet's home holds for a new runtime.
	OfferRuntime func(ctx context.Context, opened *home.Home, ledger *ledgerclient.Client, runtime string) error
}

type testToolsKey struct{}

func getTestTools(command *cobra.Command) TestTools {
	return command.Context().Value(testToolsKey{}).(TestTools)
}
