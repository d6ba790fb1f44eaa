package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type moduleHolder struct{ pb.ModuleServiceClient }

func (moduleHolder) FetchModule(context.Context, *pb.FetchModuleRequest, ...grpc.CallOption) (*pb.FetchModuleResponse, error) {
	return &pb.FetchModuleResponse{Code: []byte(moduleCode)}, nil
}

func TestBackupIncludesSealedCodeThatTheRegistryHasReplaced(t *testing.T) {
	network := mocknet.Start(t)
	client, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer client.Close()
	summary := &pb.LedgerSummary{}
	_, err = client.ReadRow(t.Context(), protocol.TableSummary.Key(""), summary)
	require.NoError(t, err)
	sealed := network.SealModule(summary.Epoch+1, "kv", []byte(moduleCode))

	modules, err := writer{ledger: client, modules: moduleHolder{}, runtime: "kv"}.fetchModules(t.Context(), client.GetRegistry().Runtimes["kv"])
	require.NoError(t, err)
	require.Len(t, modules, 1)
	require.Equal(t, sealed.GetWasmHash(), modules[0].WasmHash)
}
