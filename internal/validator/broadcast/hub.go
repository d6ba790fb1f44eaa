package broadcast

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// hubCount hubs forward the same messages, so that one slow or faulty hub delays nothing.
	hubCount = 2
	// hubTermHeights is the number of heights after which one of a region's hubs is replaced.
	hubTermHeights = 32
	// In a smaller region, hubs would save too few messages to pay for their extra hop.
	minHubRegionSize = 5
	// maxHubRounds bounds the rounds of one height that use hubs. Later rounds send directly.
	maxHubRounds = 3
	// maxForwardDelay bounds the wait of a message that completes no quorum.
	maxForwardDelay = 20 * time.Millisecond
)

// selectHubs returns hubCount live members of distinct operators, or nil to send to every member.
// Validators that disagree about the hubs lose only time, since any validator forwards on request.
func selectHubs(members []*Peer, current Position) (hubs []*Peer) {
	if len(members) < minHubRegionSize || current.Round >= maxHubRounds {
		return nil
	}
	for offset := range int64(len(members)) {
		candidate := members[(current.Height/hubTermHeights+offset)%int64(len(members))]
		if candidate.IsSilent(current.Height) || len(hubs) > 0 && hubs[0].operator == candidate.operator {
			continue
		}
		if hubs = append(hubs, candidate); len(hubs) == hubCount {
			return hubs
		}
	}
	return nil
}

// BroadcastMessage sends a message to every other validator. It never waits for the network or for consensus.
func (p *Path) BroadcastMessage(message *pb.ConsensusMessage) {
	index := p.peers.getIndex()
	current := p.consensus.GetPosition()
	messages := []*pb.ConsensusMessage{message}
	for _, members := range index.byRegion {
		hubs := selectHubs(members, current)
		if hubs == nil {
			sendBatch(members, &pb.ConsensusBatch{Messages: messages})
		}
		sendBatch(hubs, &pb.ConsensusBatch{Messages: messages, Forward: true})
		if slices.Contains(hubs, index.self) {
			p.hub.forwardMessage(message)
		}
	}
}

// hub collects messages for the other validators of this region. Only a proposal or a quorum of votes
// lets them take a step, so only those are worth a packet at once.
type hub struct {
	peers       *peerSet
	decodePhase func(vote []byte) (Phase, error)

	mutex        sync.Mutex
	pending      []*pb.ConsensusMessage
	pendingBytes int
	timer        *time.Timer
	// voteCounts is unverified, so a faulty validator can cause an early batch.
	voteCounts map[Phase]int
}

// Phase identifies the votes that can form one quorum.
type Phase struct {
	Position
	VoteType int32
}

// maxCountedPhases bounds hub.voteCounts. Each reset delays at most one quorum by maxForwardDelay.
const maxCountedPhases = 4096

func (h *hub) forwardMessage(message *pb.ConsensusMessage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sizeBytes := proto.Size(message) + cacheEntryBytes
	if h.pendingBytes+sizeBytes > protocol.MaxLedgerTransactionBytes {
		h.sendPending()
	}
	if len(h.pending) == 0 {
		h.timer = time.AfterFunc(maxForwardDelay, func() {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.sendPending()
		})
	}
	h.pending = append(h.pending, message)
	h.pendingBytes += sizeBytes
	if message.GetProposal() != nil || h.completesQuorum(message.GetVote()) {
		h.sendPending()
	}
}

func (h *hub) completesQuorum(encodedVote []byte) bool {
	if encodedVote == nil {
		return false
	}
	phase, err := h.decodePhase(encodedVote)
	if err != nil {
		return false
	}
	if len(h.voteCounts) == maxCountedPhases {
		clear(h.voteCounts)
	}
	h.voteCounts[phase]++
	return h.voteCounts[phase] == 2*(len(h.peers.getIndex().byName)+1)/3+1
}

func (h *hub) sendPending() {
	if len(h.pending) == 0 {
		return
	}
	h.timer.Stop()
	index := h.peers.getIndex()
	sendBatch(index.byRegion[index.region], &pb.ConsensusBatch{Messages: h.pending})
	h.pending, h.pendingBytes = nil, 0
}
