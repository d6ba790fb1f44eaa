package compute

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var ownVersions = &pb.SupportedVersions{
	EngineVersion: protocol.LatestEngineVersion, ApplicationVersion: protocol.LatestApplicationVersion,
}

// checkVersions says which versions a binary needs, if it lacks them.
func checkVersions(supported *pb.SupportedVersions, required protocol.RuntimeVersions) error {
	if protocol.SupportsVersions(&pb.NodeStatement{Versions: supported}, required) {
		return nil
	}
	return fmt.Errorf("the runtime needs engine_version=%d and application_version=%d, but the binary has %d and %d; upgrade it",
		protocol.DecodeVersion(required.GetEngineVersion()), protocol.DecodeVersion(required.GetApplicationVersion()),
		protocol.DecodeVersion(supported.GetEngineVersion()), protocol.DecodeVersion(supported.GetApplicationVersion()))
}

// versionFilter keeps the data of a round from a peer that lacks the round's versions. Such a binary
// would execute the round, or serve its rows, under earlier rules.
type versionFilter struct {
	peerVersions    *pb.SupportedVersions
	fetchDescriptor func(ctx context.Context, hash []byte) (*pb.RuntimeDescriptor, error)
}

// newVersionFilter takes the context of a handler or of a client stream.
func (n *node) newVersionFilter(ctx context.Context) versionFilter {
	return versionFilter{peerVersions: transport.GetPeerVersions(ctx), fetchDescriptor: n.ledger.FetchDescriptor}
}

// checkInput returns nil if the peer may get the data of input's round, or if input is nil.
func (f versionFilter) checkInput(ctx context.Context, input *pb.RoundInput) error {
	if input == nil || checkVersions(f.peerVersions, ownVersions) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, descriptorTimeout)
	defer cancel()
	descriptor, err := f.fetchDescriptor(ctx, input.DescriptorHash)
	if err != nil {
		return err
	}
	if err := checkVersions(f.peerVersions, descriptor); err != nil {
		return status.Errorf(codes.FailedPrecondition, "round=%d: %v", input.Round, err)
	}
	return nil
}

// filteredStream drops the messages that its receiver may not get.
type filteredStream struct {
	pb.PeerService_DeliverClient
	filter versionFilter
}

func (s filteredStream) Send(envelope *pb.PeerEnvelope) error {
	if s.filter.checkInput(s.Context(), findRoundInput(envelope.Message)) != nil {
		return nil
	}
	return s.PeerService_DeliverClient.Send(envelope)
}

// findRoundInput returns nil for a message that belongs to no round.
func findRoundInput(message *pb.PeerMessage) *pb.RoundInput {
	header := cmp.Or(message.GetVote().GetHeader(), message.GetCommitment().GetHeader(), message.GetRoundData().GetHeader())
	return cmp.Or(header.GetInput(), message.GetProposal().GetInput())
}
