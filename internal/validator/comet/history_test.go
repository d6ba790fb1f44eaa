package comet

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
)

var errFork = errors.New("two blocks are decided at one height")

// history checks what the honest validators sign and decide. The zero value is ready for use.
type history struct {
	mutex sync.Mutex
	// votes holds each validator's block ID, by position.
	votes     map[signingPosition]map[string]string
	decisions map[int64][]byte
	violation error
}

func (h *history) recordViolation(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.violation = errors.Join(h.violation, err)
}

func (h *history) getViolation() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.violation
}

func (h *history) recordDecision(height int64, hash []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.decisions == nil {
		h.decisions = map[int64][]byte{}
	}
	if other := h.decisions[height]; other != nil && !bytes.Equal(hash, other) {
		h.violation = errors.Join(h.violation, fmt.Errorf("%w: height=%d hashes=%X,%X", errFork, height, other, hash))
	}
	h.decisions[height] = hash
}

func describeVote(vote *cometpb.Vote) (position signingPosition, blockID string) {
	return signingPosition{vote.Height, vote.Round, int32(vote.Type)}, string(vote.BlockID.Hash) + string(vote.BlockID.PartSetHeader.Hash)
}

func (h *history) recordVote(validator string, vote *cometpb.Vote) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	position, blockID := describeVote(vote)
	if h.votes == nil {
		h.votes = map[signingPosition]map[string]string{}
	}
	if h.votes[position] == nil {
		h.votes[position] = map[string]string{}
	}
	if other, found := h.votes[position][validator]; found && other != blockID {
		h.violation = errors.Join(h.violation, fmt.Errorf("validator=%s signed two votes at position=%+v", validator, position))
	}
	h.votes[position][validator] = blockID
}

// countMatchingVotes returns the number of honest validators that have signed the same as vote.
func (h *history) countMatchingVotes(vote *cometpb.Vote) (count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	position, blockID := describeVote(vote)
	for _, other := range h.votes[position] {
		if other == blockID {
			count++
		}
	}
	return count
}
