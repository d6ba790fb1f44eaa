package channels

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxDeliveryInterval lets the caller tell an idle channel from a host that withholds it.
	maxDeliveryInterval = time.Second
	// demandInterval keeps a host without a seat eager while it serves a stream.
	demandInterval = maxDeliveryInterval / 2
	// maxOperatorBytesPerSecond bounds what the node proves for all hosts of one operator. Each look at a channel counts
	// as lookBytes.
	maxOperatorBytesPerSecond = 64 << 20
	lookBytes                 = 16 << 10
)

// Source is the replica of a runtime whose rows the node serves.
type Source interface {
	// UseTip calls use with the newest finalized state, unless the replica does not serve. It returns the error of use.
	UseTip(use func(*state.Snapshot) error) error
	// WaitForRound also returns if the replica stops serving.
	WaitForRound(round uint64, timeout <-chan time.Time)
	// ReportDemand says that a stream needs the state of each round.
	ReportDemand()
}

// ServiceConfig holds the dependencies of a Service.
type ServiceConfig struct {
	Peers *PeerStates
	// IdentifyPeer returns the name of the calling node.
	IdentifyPeer func(context.Context) (string, error)
	// FindSource returns nil unless the node runs the runtime.
	FindSource func(runtime string) Source
}

// Service implements pb.ChannelServiceServer.
type Service struct {
	pb.UnimplementedChannelServiceServer
	config  ServiceConfig
	budgets *ratelimit.Table[string, *ratelimit.Bucket]
}

// NewService returns a Service.
func NewService(config ServiceConfig) *Service {
	newBudget := func(string) *ratelimit.Bucket { return ratelimit.NewBucket(maxOperatorBytesPerSecond, 1) }
	return &Service{config: config, budgets: ratelimit.NewTable(newBudget)}
}

// Follow implements pb.ChannelServiceServer.
func (s *Service) Follow(request *pb.FollowChannelRequest, stream pb.ChannelService_FollowServer) error {
	ctx := stream.Context()
	followed := channelStream{request: request}
	for {
		operator, err := s.authorizeCaller(ctx, request)
		if err != nil {
			return err
		}
		budget, source := s.budgets.Get(operator), s.config.FindSource(request.Runtime)
		if source == nil {
			return status.Errorf(codes.Unavailable, "the node does not run runtime=%s", request.Runtime)
		}
		if err := budget.Wait(ctx); err != nil {
			return err
		}
		budget.Charge(lookBytes)
		var delivery *pb.Delivery
		if err := source.UseTip(func(tip *state.Snapshot) (err error) {
			delivery, err = followed.buildDueDelivery(tip)
			return err
		}); err != nil {
			return status.Errorf(codes.Unavailable, "the node cannot prove the channel of runtime=%s with peer=%s", request.Runtime, request.Peer)
		}
		if delivery != nil {
			budget.Charge(proto.Size(delivery))
			if err := stream.Send(delivery); err != nil || request.IsProbe {
				return err
			}
		}
		source.ReportDemand()
		if !followed.hasUnsentRows() {
			source.WaitForRound(followed.round+1, time.After(min(demandInterval, time.Until(followed.sentAt.Add(maxDeliveryInterval)))))
		}
	}
}

// authorizeCaller precedes each delivery, so that a stream ends with its caller's right to it.
func (s *Service) authorizeCaller(ctx context.Context, request *pb.FollowChannelRequest) (operator string, _ error) {
	caller, err := s.config.IdentifyPeer(ctx)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return "", err
	}
	registry := s.config.Peers.Ledger.GetRegistry()
	node := registry.Nodes[caller]
	if slices.Contains(registry.Runtimes[request.Runtime].GetPeers(), request.Peer) && registry.IsHost(node, request.Peer) {
		committees, err := s.config.Peers.fetchCommittees(ctx, request.Peer)
		if err != nil {
			return "", status.Error(codes.Unavailable, err.Error())
		}
		if operator := node.Registration.Operator; !protocol.IsConvicted(committees, operator) {
			return operator, nil
		}
	}
	return "", status.Errorf(codes.PermissionDenied, "node=%s is no unconvicted host of peer=%.80q, or runtime=%.80q lacks that peer", caller, request.Peer, request.Runtime)
}

// channelStream is the position of one call of Follow.
type channelStream struct {
	// request holds the cursor after the last delivery, which was sent at sentAt and had the row channel.
	request *pb.FollowChannelRequest
	channel *pb.Channel
	sentAt  time.Time
	// round is the newest that the stream has looked at.
	round uint64
}

func (s *channelStream) hasUnsentRows() bool {
	return s.request.NextRequest < s.channel.GetSentCount() || s.request.NextReply < s.channel.GetExecutedCount()
}

// buildDueDelivery returns nil if the caller has all that the tip could tell it.
func (s *channelStream) buildDueDelivery(tip *state.Snapshot) (*pb.Delivery, error) {
	channel, err := readChannel(tip, s.request.Peer)
	s.round = tip.Round
	if err != nil || proto.Equal(channel, s.channel) && !s.hasUnsentRows() && time.Since(s.sentAt) < maxDeliveryInterval {
		return nil, err
	}
	s.channel, s.sentAt = channel, time.Now()
	return buildDelivery(tip, channel, s.request)
}
