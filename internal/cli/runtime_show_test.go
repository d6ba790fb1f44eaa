package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestRuntimeShowPrintsSealedCodeThatTheRegistryHasReplaced(t *testing.T) {
	network := mocknet.Start(t)
	client, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer client.Close()
	summary := &pb.LedgerSummary{}
	_, err = client.ReadRow(t.Context(), protocol.TableSummary.Key(""), summary)
	require.NoError(t, err)
	sealed := network.SealModule(summary.Epoch+1, "kv", []byte("code"))

	report, err := fetchRuntimeRiskReport(t.Context(), client, "kv")
	require.NoError(t, err)
	require.Equal(t, governance.DescribeCode(sealed), report.PendingCode)
}
