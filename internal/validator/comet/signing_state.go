package comet

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cometbft/cometbft/libs/protoio"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
)

// The steps of a round, in order.
const (
	stepProposal  = 0
	stepPrevote   = int32(cometpb.PrevoteType)
	stepPrecommit = int32(cometpb.PrecommitType)
)

// signingPosition orders a validator's signatures.
type signingPosition struct {
	Height      int64
	Round, Step int32
}

func (p signingPosition) compareTo(other signingPosition) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Round, other.Round), cmp.Compare(p.Step, other.Step))
}

// getReservedProposal returns the first position of the next height. A record of p also stands for a
// proposal there, which therefore needs no fsync and is refused after a restart.
func (p signingPosition) getReservedProposal() signingPosition {
	return signingPosition{Height: p.Height + 1}
}

// blockLock is a precommit for a block, which may have completed a commit elsewhere.
type blockLock struct {
	Round     int32
	BlockHash []byte
}

// signingState describes the latest signature. The zero value is that of a key that has never signed.
type signingState struct {
	signingPosition
	Time    time.Time
	Message []byte
	// Lock is the latest one of Height, unless a quorum of prevotes has released it.
	Lock *blockLock `json:",omitempty"`
	// RecordsLock is false in the states of earlier releases, the first of which could omit a lock.
	RecordsLock bool `json:",omitempty"`
}

func (s *signingState) hasPosition() bool { return s != nil && s.Height > 0 }

// decodeSigningState returns nil for a discarded state.
func decodeSigningState(encoded []byte) (state *signingState, err error) {
	if err := json.Unmarshal(encoded, &state); err != nil {
		return nil, err
	}
	if state == nil || state.Step != stepPrecommit || len(state.Message) == 0 {
		return state, nil
	}
	// The first release stored no Lock, but its latest message may be one.
	var vote cometpb.CanonicalVote
	if err := protoio.UnmarshalDelimited(state.Message, &vote); err != nil {
		return nil, err
	}
	if hash := vote.BlockID.GetHash(); len(hash) > 0 {
		state.Lock = &blockLock{Round: state.Round, BlockHash: hash}
	}
	return state, nil
}

// writeSigningState also deletes the nonce, which is valid for one loss of the state. Its sync makes
// every earlier write to the database durable.
func writeSigningState(records *database, state *signingState) error {
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	batch := records.pebble.NewBatch()
	if err := batch.Set([]byte(signingStateKey), encoded, nil); err != nil {
		return err
	}
	if err := batch.Delete([]byte(nonceKey), nil); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return batch.Close()
}
