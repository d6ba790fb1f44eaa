package compute

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type peerService struct {
	pb.UnimplementedPeerServiceServer
	node *node
	// strayMessages counts, by operator, the messages for runtimes that the two nodes do not share.
	strayMessages *ratelimit.Table[string, *ratelimit.Allowance]
}

func newPeerService(n *node) *peerService {
	return &peerService{node: n, strayMessages: ratelimit.NewTable(newHostAllowance)}
}

func (s *peerService) Deliver(stream pb.PeerService_DeliverServer) error {
	transactions := newForwardingQueue(stream.Context(), (*replica).submitTransactions)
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
		if err := s.handleEnvelope(stream.Context(), sender, envelope, transactions); err != nil {
			return err
		}
	}
}

// handleEnvelope waits for the budget of the sender's operator, so that an excess overflows the sender's queue.
func (s *peerService) handleEnvelope(ctx context.Context, sender string, envelope *pb.PeerEnvelope, transactions *forwardingQueue) error {
	var source *peer
	hosted := s.node.listReplicas()[envelope.Runtime]
	if hosted != nil {
		source = hosted.peers.findPeer(sender)
	}
	if source == nil {
		return s.dropEnvelope(ctx, sender, envelope)
	}
	isAlert := round.IsAlert(envelope.Message)
	forwarded := envelope.Message.GetTransactions()
	if forwarded != nil && !isAlert {
		return transactions.addMessage(ctx, hosted, source.budget.forwarding, forwarded)
	}
	allowance := source.budget.getMessageAllowance()
	if err := allowance.BeginTask(ctx); err != nil {
		return err
	}
	if isAlert {
		submissions := buildPeerSubmissions(forwarded)
		for _, alerted := range submissions {
			alerted.isUrgent = true
			alerted.alertSender = sender
		}
		hosted.submitTransactions(submissions)
		allowance.EndTask(sumSubmissionCosts(submissions))
		return nil
	}
	if envelope.Message.GetRoundsRequest() != nil {
		source.budget.requesters.Add(source, struct{}{})
	}
	cost, _ := hosted.estimateMessageCost(envelope.Message)
	if isValid := hosted.handlePeerMessage(sender, envelope.Message); !isValid {
		cost += protocol.InvalidMessageCost
	}
	allowance.EndTask(cost)
	return nil
}

func (s *peerService) dropEnvelope(ctx context.Context, sender string, envelope *pb.PeerEnvelope) error {
	allowance := s.strayMessages.Get(s.node.getOperator(sender))
	if err := allowance.BeginTask(ctx); err != nil {
		return err
	}
	allowance.EndTask(protocol.RequestCost + time.Duration(proto.Size(envelope))*protocol.ByteCost)
	return nil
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

// handlePeerMessage checks hashes and signatures before it takes the lock. The Machine may still reject a
// valid message, which an honest sender with another view of the ledger can cause.
func (r *replica) handlePeerMessage(sender string, message *pb.PeerMessage) (isValid bool) {
	var passed round.Verification
	var err error
	// The Machine ignores the content of an applied round.
	if findRoundInput(message).GetRound() > r.snapshots.getServedRound() {
		passed, err = round.VerifyMessage(r.node.chain, r.peers.getCommittees(), message)
	}
	isValid = err == nil
	if isValid {
		r.recordEvent(func(now time.Time) { err = r.machine.HandleVerifiedMessage(now, sender, message, passed) })
	}
	if err != nil {
		r.metrics.rejectedMessages.Inc()
		r.logger.Debug("peer message rejected", "sender", sender, "error", err)
	}
	return isValid
}
