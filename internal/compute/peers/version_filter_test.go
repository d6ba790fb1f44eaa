package peers

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/engines"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

type recordingStream struct {
	pb.PeerService_DeliverClient
	sentCount, sharedCount int
}

func (*recordingStream) Context() context.Context { return context.Background() }

func (s *recordingStream) Send(*pb.PeerEnvelope) error {
	s.sentCount++
	return nil
}

func (s *recordingStream) SendMsg(any) error {
	s.sharedCount++
	return nil
}

func TestPeerGetsOnlyTheRoundsOfItsVersions(t *testing.T) {
	descriptors := map[string]*pb.RuntimeDescriptor{"old": {}, "engine": {EngineVersion: 2}, "application": {ApplicationVersion: 2}}
	fetchDescriptor := func(_ context.Context, hash []byte) (*pb.RuntimeDescriptor, error) {
		return descriptors[string(hash)], nil
	}
	countSentMessages := func(peerVersions *pb.SupportedVersions, descriptor string) int {
		header := &pb.RoundHeader{Input: &pb.RoundInput{DescriptorHash: []byte(descriptor)}}
		recorder := &recordingStream{}
		stream := filteredStream{recorder, VersionFilter{peerVersions, fetchDescriptor}, func(string) bool { return true }}
		for _, message := range []*pb.PeerMessage{
			{Kind: &pb.PeerMessage_Proposal{Proposal: &pb.Proposal{Input: header.Input}}},
			{Kind: &pb.PeerMessage_Vote{Vote: &pb.Vote{Header: header}}},
			{Kind: &pb.PeerMessage_Commitment{Commitment: &pb.Commitment{Header: header}}},
			{Kind: &pb.PeerMessage_RoundData{RoundData: &pb.RoundData{Header: header}}},
		} {
			require.NoError(t, stream.Send(&pb.PeerEnvelope{Message: message}))
			require.NoError(t, stream.SendMsg(transport.NewSharedMessage(&pb.PeerEnvelope{Message: message})))
		}
		require.Equal(t, recorder.sentCount, recorder.sharedCount)
		return recorder.sentCount
	}
	require.Equal(t, 4, countSentMessages(nil, "old"))
	for _, descriptor := range []string{"engine", "application"} {
		require.Zero(t, countSentMessages(nil, descriptor))
		require.Equal(t, 4, countSentMessages(engines.OwnVersions, descriptor))
	}
}
