//go:build typescript

package e2e

import (
	"encoding/hex"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/frontend/relay"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Hosts send excerpts only in a network that is too large for a test, so this one has mock nodes.
func TestTypeScriptClientVerifiesRegistryExcerpts(t *testing.T) {
	t.Parallel()
	network := mocknet.StartWithOptions(t, mocknet.Options{OperatorCount: 4})
	network.AddIdleNodes(40)
	seats := []*pb.Member{{Node: "compute-1"}, {Node: "compute-0"}}
	network.PutRow(protocol.TableCommittees.Key("kv"), &pb.RuntimeCommittees{Current: &pb.Committee{Members: seats}})
	ledger, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	summary := &pb.LedgerSummary{}
	_, err = ledger.ReadRow(t.Context(), protocol.TableSummary.Key(""), summary)
	require.NoError(t, err)
	_, err = ledger.RefreshRegistry(t.Context(), summary)
	require.NoError(t, err)
	readRouting := ledgerclient.NewRoutingCache(ledger).ReadRouting
	for _, node := range network.ComputeNodes {
		network.Nodes[node].ReadRouting.Store(&readRouting)
	}
	handler, err := relay.New(network.Genesis)
	require.NoError(t, err)
	t.Cleanup(handler.Close)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)

	homePath, seed := t.TempDir(), network.AdminKey.Seed()
	genesis, err := protocol.EncodeJSON(network.Genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(homePath, "genesis.json"), genesis, 0o600))
	command := exec.CommandContext(t.Context(), "node", "../clients/typescript/dist/test/devnet/excerpts.js")
	command.Env = append(os.Environ(), "MAREN_HOME="+homePath, "RELAY="+server.URL, "ACCOUNT_SEED="+hex.EncodeToString(seed[:]))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
