package compute

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestHostPinsSealedCodeThatTheRegistryHasReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5)
	client, err := ledgerclient.New(c.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer client.Close()
	summary := &pb.LedgerSummary{}
	_, err = client.ReadRow(t.Context(), protocol.TableSummary.Key(""), summary)
	require.NoError(t, err)
	summary.BeaconPhase = pb.BeaconPhase_BEACON_PHASE_REVEALING
	c.SealModule(summary.Epoch+1, "kv", []byte("code"))
	c.PutRow(protocol.TableSummary.Key(""), summary)

	c.hosts[0].storeLog(storedLog{rounds: listRange(1, 5)})
	c.hosts[0].start()
	c.hosts[0].waitUntilLogged("waiting for a module")
}
