package e2e

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestVoteKeepsTheOnlyHostWhoseDiskIsIntact(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "2", "--committee", "1+1", "--epoch", "1h")
	n.run("tx", "kv", "put", `{"key":"payment","value":"confirmed"}`)
	opened, err := home.Open(n.homePath)
	require.NoError(t, err)
	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	enactAction := func(action *pb.GovernanceAction) error {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		_, err := governance.Enact(ctx, ledger, opened.Keyring, action.String(), action)
		return err
	}
	setHosts := func(hosts ...string) error {
		return enactAction(&pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHosts{SetHosts: &pb.RuntimeHosts{Runtime: "kv", Hosts: hosts}}})
	}
	registry, err := ledger.FetchRegistry(t.Context())
	require.NoError(t, err)
	remainingOperator := registry.Nodes["compute-0"].Registration.Operator

	// The restart gives the host a statement that is newer than the last round.
	n.run("devnet", "restart", "compute-0")
	n.run("devnet", "wipe", "compute-0")
	require.ErrorContains(t, setHosts(remainingOperator), "no remaining host has confirmed")

	n.run("devnet", "start", "compute-0")
	n.waitUntil("the host has confirmed its new copy", func() bool { return setHosts(remainingOperator) == nil })
	require.Equal(t, `"confirmed"`, n.run("get", "kv", "payment", "--node", "compute-0"))

	t.Log("a retired runtime without hosts gets one again")
	require.NoError(t, enactAction(&pb.GovernanceAction{Kind: &pb.GovernanceAction_RetireRuntime{RetireRuntime: "kv"}}))
	require.NoError(t, setHosts())
	n.run("devnet", "restart", "compute-0")
	require.NoError(t, setHosts(remainingOperator))
	require.Equal(t, `"confirmed"`, n.run("get", "kv", "payment", "--timeout", waitTimeout.String()))
}
