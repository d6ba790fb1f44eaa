package probe

import (
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const recordedRoundCount = 4096

// runtimeRecord holds the rounds that any host of one runtime has proved.
type runtimeRecord struct {
	chain *protocol.Chain

	mutex        sync.Mutex
	headers      *lru.Cache[uint64, *pb.RoundHeader]
	highestRound uint64
}

func newRuntimeRecord(chain *protocol.Chain) *runtimeRecord {
	// New fails only for a size below 1.
	headers, _ := lru.New[uint64, *pb.RoundHeader](recordedRoundCount)
	return &runtimeRecord{chain: chain, headers: headers}
}

func (r *runtimeRecord) getHighestRound() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.highestRound
}

func (r *runtimeRecord) addHeader(header *pb.RoundHeader) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	round, hash := header.Input.Round, r.chain.HashHeader(header)
	r.highestRound = max(r.highestRound, round)
	if earlier, found, _ := r.headers.PeekOrAdd(round, header); found && r.chain.HashHeader(earlier) != hash {
		return fmt.Errorf("rule=agreement: round=%d has header_hash=%s, but an earlier answer had %s", round, hash, r.chain.HashHeader(earlier))
	}
	for _, childRound := range []uint64{round, round + 1} {
		parent, hasParent := r.headers.Peek(childRound - 1)
		if child, hasChild := r.headers.Peek(childRound); hasParent && hasChild && !r.chain.HashHeader(parent).Equal(child.Input.ParentHash) {
			return fmt.Errorf("rule=sequential-rounds: round=%d has parent_hash=%x, expected %s", childRound, child.Input.ParentHash, r.chain.HashHeader(parent))
		}
	}
	return nil
}

// hostRecord holds what one host of a runtime has answered. Its requests do not overlap.
type hostRecord struct {
	runtime *runtimeRecord
	// nodeRound is the highest round that the host has stated.
	nodeRound uint64
	// restartRound was finalized before the host last had no process.
	restartRound uint64
}

func (h *hostRecord) addAnswer(header *pb.RoundHeader, nodeRound uint64) error {
	round, earlierNodeRound := header.Input.Round, h.nodeRound
	h.nodeRound = max(h.nodeRound, nodeRound)
	switch {
	case round < h.restartRound:
		return fmt.Errorf("rule=verified-tip: answered at round=%d, but round=%d was finalized before its start", round, h.restartRound)
	case round < earlierNodeRound || nodeRound < round:
		return fmt.Errorf("rule=node-order: answered round=%d node_round=%d after node_round=%d", round, nodeRound, earlierNodeRound)
	}
	return h.runtime.addHeader(header)
}
