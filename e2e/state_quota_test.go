package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestStateQuotaBoundsRowsAndKeys(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	networkClient, opened := n.openClient(client.Options{})
	executeCall := func(method, args string) (errorCode string) {
		call := client.Call{Runtime: "kv", Method: method, Args: []byte(args)}
		result, err := networkClient.ExecuteCall(t.Context(), opened.GetDefaultAccountKey(), call)
		require.NoError(t, err)
		return result.Outcome.Error
	}
	putRow := func(index int) string {
		return executeCall("put", fmt.Sprintf(`{"key":"k%d","value":"%s"}`, index, strings.Repeat("x", 60_000)))
	}
	for index := range 9 {
		require.Empty(t, putRow(index))
	}

	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	descriptor := n.readGenesisRegistry().Runtimes["kv"]
	descriptor.StateQuotaBytes = 1 << 20
	upgrade := &pb.GovernanceAction{Kind: &pb.GovernanceAction_UpgradeRuntime{UpgradeRuntime: descriptor}}
	_, err = governance.Enact(t.Context(), ledger, opened.Keyring, "lower the quota", upgrade)
	require.NoError(t, err)
	for deadline := time.Now().Add(waitTimeout); putRow(9) == ""; {
		require.Empty(t, executeCall("delete", `{"key":"k9"}`))
		require.True(t, time.Now().Before(deadline), "the new descriptor is not in force")
	}

	require.Equal(t, "quota_exceeded", putRow(9))
	require.Empty(t, executeCall("delete", `{"key":"k0"}`))
	require.Empty(t, putRow(9))

	// An account without a role gets 8 KiB, which 88 keys and their counter use up.
	stranger := protocol.GeneratePrivateKey()
	calls := make([]client.Call, 89)
	for index := range calls {
		calls[index] = client.Call{Runtime: "kv", Method: "delete", Args: []byte(`{"key":"k1"}`), IdempotencyKey: fmt.Sprint(index)}
	}
	_, err = networkClient.ExecuteSequence(t.Context(), stranger, calls[:88])
	require.NoError(t, err)
	_, err = networkClient.ExecuteCall(t.Context(), stranger, calls[88])
	require.ErrorIs(t, err, client.ErrKeyQuotaExceeded)
	repeated, err := networkClient.ExecuteCall(t.Context(), stranger, calls[0])
	require.NoError(t, err)
	require.True(t, repeated.Replayed)
	require.Equal(t, "forbidden", repeated.Outcome.Error)
}
