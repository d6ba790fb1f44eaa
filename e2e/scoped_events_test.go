package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

// Two of four seats lack the old rounds, and the quorum is three.
func TestScopedStreamStartsInRoundsThatOnlySomeSeatsHold(t *testing.T) {
	t.Parallel()
	const retention = time.Second
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "3+1", "--epoch", "1h", "--retention", "0")
	n.run("role", "grant", "claims", "north", "provider:north")
	sender, keys := n.openClient(client.Options{})
	claimCount := 0
	for startTime := time.Now(); claimCount <= protocol.MaxFetchRounds || time.Since(startTime) < 3*retention; claimCount++ {
		call := newClaimCall("north", fmt.Sprint("c", claimCount), "acme", fmt.Sprint("p", claimCount))
		_, err := sender.ExecuteCall(t.Context(), keys.GetAccountKey("north"), call)
		require.NoError(t, err)
	}
	for _, node := range []string{"compute-0", "compute-1"} {
		n.run("devnet", "wipe", node)
		n.addComputeSetting(node, "receipt_retention", fmt.Sprintf("%q", retention))
		n.run("devnet", "restart", node)
	}
	require.Equal(t, claimCount, strings.Count(n.run("events", "claims", "--account", "north"), "claim_changed"))
}
