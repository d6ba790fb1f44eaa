package peers

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/engines"
	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// descriptorTimeout bounds the time for which a missing descriptor delays a stream.
const descriptorTimeout = 2 * time.Second

// VersionFilter keeps the data of a round from a peer that lacks the round's versions. Such a binary
// would execute the round, or serve its rows, under earlier rules.
type VersionFilter struct {
	peerVersions    *pb.SupportedVersions
	fetchDescriptor func(ctx context.Context, hash []byte) (*pb.RuntimeDescriptor, error)
}

// NewVersionFilter takes the context of a handler or of a client stream.
func NewVersionFilter(ctx context.Context, ledger engines.Ledger) VersionFilter {
	return VersionFilter{peerVersions: transport.GetPeerVersions(ctx), fetchDescriptor: ledger.FetchDescriptor}
}

// CheckInput returns nil if the peer may get the data of input's round, or if input is nil.
func (f VersionFilter) CheckInput(ctx context.Context, input *pb.RoundInput) error {
	if input == nil || engines.CheckVersions(f.peerVersions, engines.OwnVersions) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, descriptorTimeout)
	defer cancel()
	descriptor, err := f.fetchDescriptor(ctx, input.DescriptorHash)
	if err != nil {
		return err
	}
	if err := engines.CheckVersions(f.peerVersions, descriptor); err != nil {
		return status.Errorf(codes.FailedPrecondition, "round=%d: %v", input.Round, err)
	}
	return nil
}

// filteredStream drops the messages that its receiver may not get.
type filteredStream struct {
	pb.PeerService_DeliverClient
	filter VersionFilter
	// hasRuntime reports whether the receiver is still a host.
	hasRuntime func(runtime string) bool
}

func (s filteredStream) isAllowed(envelope *pb.PeerEnvelope) bool {
	return s.filter.CheckInput(s.Context(), round.FindInput(envelope.Message)) == nil && s.hasRuntime(envelope.Runtime)
}

func (s filteredStream) Send(envelope *pb.PeerEnvelope) error {
	if !s.isAllowed(envelope) {
		return nil
	}
	return s.PeerService_DeliverClient.Send(envelope)
}

// SendMsg takes a *transport.SharedMessage.
func (s filteredStream) SendMsg(shared any) error {
	if !s.isAllowed(shared.(*transport.SharedMessage).Message.(*pb.PeerEnvelope)) {
		return nil
	}
	return s.PeerService_DeliverClient.SendMsg(shared)
}
