package compute

import (
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	peerBurstSeconds = 2
	// maxOperatorTasks bounds how many of an operator's messages queue for the replica's lock, however
	// many streams it opens. The second keeps a heartbeat from waiting for a large message.
	maxOperatorTasks = 2
	// maxRequestersPerOperator bounds the nodes without a seat for which answers wait in memory.
	maxRequestersPerOperator = 4

	// An operator may download chunkCopiesPerDay times the state's size on disk, which is compressed, and
	// minChunkRate chunks per second besides.
	chunkCopiesPerDay = 16
	minChunkRate      = 1
	minChunkBurst     = 64
)

// operatorBudget bounds the work that all nodes of one operator cause in one runtime.
type operatorBudget struct {
	// hasSeat is set while the operator has a primary, backup or reserve seat in a committee that matters.
	hasSeat                    atomic.Bool
	seatMessages, hostMessages *ratelimit.Allowance
	forwarding                 *forwardingBudget
	// A backfill must not delay the rounds that a voter is waiting for.
	recentRounds, storedRounds *ratelimit.Allowance
	// requesters holds the nodes that asked for rounds last. Any other loses its unsent answers.
	requesters *lru.Cache[*peer, struct{}]
	// chunks is created at the first request, when the size of the state is known.
	chunks atomic.Pointer[rate.Limiter]
}

func newOperatorBudget(string) *operatorBudget {
	// The size is positive.
	requesters, _ := lru.NewWithEvict(maxRequestersPerOperator, func(former *peer, _ struct{}) {
		if !former.hasSeat.Load() {
			former.sender.Reset()
		}
	})
	return &operatorBudget{
		seatMessages: ratelimit.NewAllowance(protocol.MaxSeatWork, peerBurstSeconds, maxOperatorTasks),
		hostMessages: newHostAllowance(""),
		forwarding:   newForwardingBudget(),
		recentRounds: ratelimit.NewAllowance(protocol.MaxServingWork, protocol.RateBurstSeconds, 1),
		storedRounds: ratelimit.NewAllowance(protocol.MaxServingWork, protocol.RateBurstSeconds, 1),
		requesters:   requesters,
	}
}

// newHostAllowance has a long burst, for the first rounds of a seat that this node has not seen yet.
func newHostAllowance(string) *ratelimit.Allowance {
	return ratelimit.NewAllowance(protocol.MaxHostWork, protocol.RateBurstSeconds, 1)
}

func (b *operatorBudget) getMessageAllowance() *ratelimit.Allowance {
	if b.hasSeat.Load() {
		return b.seatMessages
	}
	return b.hostMessages
}

// takeChunk reports whether the operator may download another chunk of a state of stateBytes.
func (b *operatorBudget) takeChunk(stateBytes uint64) (isTaken bool) {
	dailyChunks := int(chunkCopiesPerDay * stateBytes / protocol.MaxChunkBytes)
	limit := minChunkRate + rate.Every(24*time.Hour)*rate.Limit(dailyChunks)
	current := b.chunks.Load()
	// A state that has doubled starts a new bucket.
	if current == nil || 2*current.Burst() < minChunkBurst+dailyChunks {
		b.chunks.CompareAndSwap(current, rate.NewLimiter(limit, minChunkBurst+dailyChunks))
	}
	return b.chunks.Load().Allow()
}

// estimateMessageCost returns what a peer's message costs beyond its transport. isDeclared is false for
// a kind whose work has not been estimated, which a test forbids.
func (r *replica) estimateMessageCost(message *pb.PeerMessage) (cost time.Duration, isDeclared bool) {
	var work workMeter
	work.addWork(1, protocol.MessageCost)
	work.addWork(proto.Size(message), protocol.ByteCost)
	switch kind := message.GetKind().(type) {
	case *pb.PeerMessage_Proposal, *pb.PeerMessage_Vote:
		work.addWork(1, protocol.SignatureCost)
	case *pb.PeerMessage_Commitment:
		work.addWork(len(kind.Commitment.GetSignatures())/protocol.SignatureSize, protocol.SignatureCost)
	case *pb.PeerMessage_RoundData:
		work.addWork(len(kind.RoundData.GetOutcomes()), 2*protocol.ElementCost)
	case *pb.PeerMessage_RoundsRequest:
		// The Machine answers for unfinalized rounds from memory. serveRounds charges the others.
		endRound := kind.RoundsRequest.GetFirstRound() + uint64(kind.RoundsRequest.GetRoundCount())
		unfinalizedCount := min(endRound-min(endRound, r.snapshots.getServedRound()+1), protocol.MaxPipelineDepth)
		work.addWork(int(unfinalizedCount)*int(r.recentRoundBytes.Load()), protocol.ByteCost)
	case *pb.PeerMessage_Transactions:
		// forwardingBudget charges each transaction that does not enter the pool.
		return 0, true
	case *pb.PeerMessage_Departure, *pb.PeerMessage_Heartbeat, *pb.PeerMessage_Probe, *pb.PeerMessage_Complaint:
	default:
		return work.cost, false
	}
	return work.cost, true
}

func (r *replica) recordRoundSize(data *pb.RoundData) {
	previousBytes := r.recentRoundBytes.Load()
	r.recentRoundBytes.Store(max(int64(proto.Size(data)), previousBytes-previousBytes/protocol.MaxPipelineDepth))
}
