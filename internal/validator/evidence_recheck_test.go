package validator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// queuedStatusService answers each report with the next of statusCodes.
type queuedStatusService struct {
	pb.UnimplementedEvidenceServiceServer
	statusCodes chan codes.Code
}

func (s queuedStatusService) ReportBlock(context.Context, *pb.ReportBlockRequest) (*pb.ReportBlockResponse, error) {
	return &pb.ReportBlockResponse{}, status.Error(<-s.statusCodes, "refused")
}

func TestHaltedValidatorSyncsOnlyIfOverAThirdRefuseItsEvidence(t *testing.T) {
	service := queuedStatusService{statusCodes: make(chan codes.Code, 4)}
	network := mocknet.StartWithOptions(t, mocknet.Options{EvidenceService: service})
	lightClient, err := verify.NewLightClient(network.Genesis)
	require.NoError(t, err)
	evidence := lightClient.BuildBlockEvidence(network.CommitBlock().Signed)
	v := secondChain{timeOffsets: []time.Duration{time.Second}}.buildValidator(t, network.Genesis, evidence)
	rows, err := protocol.ListGenesisRows(network.Genesis)
	require.NoError(t, err)
	require.NoError(t, v.registry.storeRows(rows, 0))
	require.True(t, v.isSyncAllowed(t.Context()))
	_, err = v.handleEvidence(evidence, nil)
	require.NoError(t, err)

	isAllowedAfter := func(statusCodes ...codes.Code) bool {
		for _, code := range statusCodes {
			service.statusCodes <- code
		}
		return v.isSyncAllowed(t.Context())
	}
	require.False(t, isAllowedAfter(codes.InvalidArgument, codes.OK, codes.FailedPrecondition, codes.Unimplemented))
	require.True(t, isAllowedAfter(codes.InvalidArgument, codes.InvalidArgument, codes.OK, codes.OK))
	network.ReplaceValidators("other", 4)
	network.CommitBlock()
	require.False(t, isAllowedAfter(codes.InvalidArgument, codes.InvalidArgument, codes.OK, codes.OK), "the refusing validators have no power")
}
