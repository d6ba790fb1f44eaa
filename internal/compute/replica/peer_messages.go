package replica

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/peers"
	"github.com/maren-ledger/maren/internal/compute/round"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// FindPeer implements peerservice.Runtime.
func (r *Replica) FindPeer(name string) *peers.Peer { return r.peers.FindPeer(name) }

// SubmitForwarded implements peerservice.Runtime.
func (r *Replica) SubmitForwarded(requests []*pb.SubmitRequest) (cost time.Duration) {
	return r.api.SubmitForwarded(requests)
}

// SubmitAlert implements peerservice.Runtime.
func (r *Replica) SubmitAlert(sender string, alert *pb.ForwardedTransactions) (cost time.Duration) {
	return r.api.SubmitAlert(sender, alert)
}

// HandlePeerMessage checks hashes and signatures before it takes the lock. The Machine may still reject a
// valid message, which an honest sender with another view of the ledger can cause.
func (r *Replica) HandlePeerMessage(sender string, message *pb.PeerMessage) (isValid bool) {
	var passed round.Verification
	var err error
	// Of an applied round the Machine reads only votes, which may be evidence.
	if message.GetVote() != nil || round.FindInput(message).GetRound() > r.snapshots.GetServedRound() {
		if err = round.DecompressMessage(message); err == nil {
			passed, err = round.VerifyMessage(r.env.Chain, r.peers.GetCommittees(), message)
		}
	}
	isValid = err == nil
	if isValid {
		r.driver.RecordEvent(func(now time.Time) { err = r.machine.HandleVerifiedMessage(now, sender, message, passed) })
	}
	if err != nil {
		r.metrics.rejectedMessages.Inc()
		r.logger.Debug("peer message rejected", "sender", sender, "error", err)
	}
	return isValid
}

// EstimateUnfinalizedBytes implements peerservice.Runtime.
func (r *Replica) EstimateUnfinalizedBytes(request *pb.RoundsRequest) int {
	endRound := request.GetFirstRound() + uint64(request.GetRoundCount())
	unfinalizedCount := min(endRound-min(endRound, r.snapshots.GetServedRound()+1), protocol.MaxPipelineDepth)
	return int(unfinalizedCount) * int(r.recentRoundBytes.Load())
}

func (r *Replica) recordRoundSize(data *pb.RoundData) {
	previousBytes := r.recentRoundBytes.Load()
	r.recentRoundBytes.Store(max(int64(proto.Size(data)), previousBytes-previousBytes/protocol.MaxPipelineDepth))
}
