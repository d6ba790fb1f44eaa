package compute

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestRefusalOfAnOversizedModuleNamesTheLimit(t *testing.T) {
	_, err := (&moduleService{}).UploadModule(t.Context(), &pb.UploadModuleRequest{Code: make([]byte, protocol.MaxWasmBytes+1)})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, strconv.Itoa(protocol.MaxWasmBytes))
}
