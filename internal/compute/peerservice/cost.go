package peerservice

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// estimateMessageCost returns what a peer's message costs beyond its transport. isDeclared is false for
// a kind whose work has not been estimated, which a test forbids.
func estimateMessageCost(hosted Runtime, message *pb.PeerMessage) (cost time.Duration, isDeclared bool) {
	var work ratelimit.WorkMeter
	work.AddWork(1, protocol.MessageCost)
	work.AddWork(proto.Size(message)+round.GetDecompressedSize(message), protocol.ByteCost)
	switch kind := message.GetKind().(type) {
	case *pb.PeerMessage_Proposal, *pb.PeerMessage_DisputedProposal, *pb.PeerMessage_Vote:
		work.AddWork(1, protocol.SignatureCost)
	case *pb.PeerMessage_Commitment:
		work.AddWork(len(kind.Commitment.GetSignatures())/protocol.SignatureSize, protocol.SignatureCost)
	case *pb.PeerMessage_RoundData:
		work.AddWork(len(kind.RoundData.GetOutcomes()), 2*protocol.ElementCost)
	case *pb.PeerMessage_RoundsRequest:
		// The Machine answers for unfinalized rounds from memory. serveRounds charges the others.
		work.AddWork(hosted.EstimateUnfinalizedBytes(kind.RoundsRequest), protocol.ByteCost)
	case *pb.PeerMessage_Transactions:
		// peers.ForwardingBudget charges each transaction that does not enter the pool.
		return 0, true
	case *pb.PeerMessage_Departure, *pb.PeerMessage_Heartbeat, *pb.PeerMessage_Probe, *pb.PeerMessage_Complaint,
		*pb.PeerMessage_Handover:
	default:
		return work.Cost, false
	}
	return work.Cost, true
}
