package compute

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

type peerService struct {
	pb.UnimplementedPeerServiceServer
	node *node
}

func (s *peerService) Deliver(stream pb.PeerService_DeliverServer) error {
	transactions := newForwardingQueue((*replica).submitTransactions)
	defer transactions.close()
	for {
		// The key may be revoked while the stream is open.
		sender, err := s.node.identifyPeer(stream.Context())
		if err != nil {
			return err
		}
		envelope, err := stream.Recv()
		if err != nil {
			return err
		}
		hosted := s.node.listReplicas()[envelope.Runtime]
		if hosted == nil {
			continue
		}
		switch source, forwarded := hosted.peers.findPeer(sender), envelope.Message.GetTransactions(); {
		case source == nil:
		case forwarded != nil:
			if err := transactions.addMessage(stream.Context(), hosted, source.forwarding, forwarded); err != nil {
				return err
			}
		default:
			hosted.handlePeerMessage(sender, envelope.Message)
		}
	}
}

// identifyPeer returns the name under which the caller's link key is registered.
func (n *node) identifyPeer(ctx context.Context) (string, error) {
	key, hasKey := transport.GetPeerKey(ctx)
	registered := n.ledger.GetRegistry().FindNodeByKey(key)
	if !hasKey || registered == nil {
		return "", status.Errorf(codes.PermissionDenied, "node_key=%s is not registered", key)
	}
	return registered.Registration.Name, nil
}

func (r *replica) handlePeerMessage(sender string, message *pb.PeerMessage) {
	r.recordEvent(func(now time.Time) {
		if err := r.machine.HandleMessage(now, sender, message); err != nil {
			r.metrics.rejectedMessages.Inc()
			r.logger.Debug("peer message rejected", "sender", sender, "error", err)
		}
	})
}
