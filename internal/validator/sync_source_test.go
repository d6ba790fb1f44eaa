package validator

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// releasedSource answers like a validator of commit 50018ec, which has no EvidenceService.
type releasedSource struct {
	grpc.ClientConnInterface
	records archive
}

func (s releasedSource) Invoke(_ context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	if method != pb.SyncService_FetchConsensusState_FullMethodName {
		return status.Error(codes.Unimplemented, "unknown service")
	}
	exported, err := s.records.blocks.ExportState(request.(*pb.ConsensusStateRequest).Height)
	if err == nil {
		proto.Merge(response.(proto.Message), exported)
	}
	return status.Convert(err).Err()
}

// checkReleasedSource compares a block with a source whose block of that height has a time offset of one minute.
func checkReleasedSource(t *testing.T, heldTimeOffset time.Duration, prunedCount int) error {
	const height = 10
	first := &pb.BlockEvidence{
		Block: &pb.SignedBlock{Header: &pb.BlockHeader{Height: height}}, ConsensusKeys: [][]byte{protocol.GeneratePrivateKey().PublicBytes()},
	}
	held, err := secondChain{timeOffsets: []time.Duration{heldTimeOffset}}.buildArchive(t, "test", first).listEvidence(nil)
	require.NoError(t, err)
	source := secondChain{timeOffsets: []time.Duration{time.Minute, 2 * time.Minute}, prunedCount: prunedCount}.buildArchive(t, "test", first)
	next, err := source.blocks.LoadSignedBlock(height + 1)
	require.NoError(t, err)
	return checkSourceChain(t.Context(), releasedSource{records: source}, next.Header, heldEvidence{blocks: held})
}

func TestSyncComparesTheBlockOfAnEarlierReleaseItself(t *testing.T) {
	require.NoError(t, checkReleasedSource(t, time.Minute, 0))
	require.NoError(t, checkReleasedSource(t, time.Minute, 1))
	require.ErrorContains(t, checkReleasedSource(t, time.Second, 0), "different chains")
}

func TestOpenBugRollbackGoesUnnoticedAtAHeightThatAnEarlierReleasePruned(t *testing.T) {
	var violation error
	if checkReleasedSource(t, time.Second, 1) == nil {
		violation = errors.New("a source of the second chain is accepted")
	}
	knownbug.ExpectFailure(t, "known-5", "a source of the second chain is accepted", violation)
}

// refusingSource fails every request with code.
type refusingSource struct {
	grpc.ClientConnInterface
	code codes.Code
}

func (s refusingSource) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return status.Error(s.code, "refused")
}

func TestReportedBlockThatTheSourceCannotVerifyPreventsNoSync(t *testing.T) {
	evidence := &pb.BlockEvidence{Block: &pb.SignedBlock{Header: &pb.BlockHeader{Height: 1 << 40}}}
	checkSource := func(code codes.Code, reported *pb.BlockEvidence) error {
		held := heldEvidence{blocks: []*pb.BlockEvidence{evidence}, reported: reported}
		return checkSourceChain(t.Context(), refusingSource{code: code}, &pb.BlockHeader{Height: 100}, held)
	}
	require.NoError(t, checkSource(codes.InvalidArgument, evidence))
	require.Error(t, checkSource(codes.InvalidArgument, nil), "the block is the validator's own")
	require.Error(t, checkSource(codes.FailedPrecondition, evidence), "the source has halted")
	require.Error(t, checkSource(codes.ResourceExhausted, evidence), "the source has not compared the block")
}
