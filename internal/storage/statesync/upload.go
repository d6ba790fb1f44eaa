package statesync

import (
	"errors"
	"fmt"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/trie"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxSaltProofBytes leaves room for 28 branches above the salt row. The key spaces of a state give at most 9.
const maxSaltProofBytes = 1024

// ErrInvalidUpload marks a chunk that is no part of the expected state.
var ErrInvalidUpload = errors.New("invalid upload")

// ProveSalt returns the proof that OpenSalt takes.
func ProveSalt(version *store.Version) ([]byte, error) {
	proof, err := version.Prove(protocol.NewPointRange([]byte(protocol.ApplicationSecretKey)), 1, protocol.SaltSize)
	if err != nil {
		return nil, err
	}
	return protocol.Marshal(proof), nil
}

// OpenSalt returns the salt of the initial state with root. Only a holder of that state can prove it.
func OpenSalt(chain *protocol.Chain, root, encodedProof []byte) ([]byte, error) {
	if err := protocol.CheckSize("salt_proof", len(encodedProof), maxSaltProofBytes); err != nil {
		return nil, err
	}
	proof := &pb.RangeProof{}
	err := protocol.Unmarshal(encodedProof, proof)
	if err == nil {
		_, err = trie.NewHasher(chain).CheckRange(root, protocol.NewPointRange([]byte(protocol.ApplicationSecretKey)), proof, nil)
	}
	if err != nil || len(proof.Rows) != 1 {
		return nil, fmt.Errorf("salt_proof does not belong to root=%.32x", root)
	}
	return proof.Rows[0].Value, nil
}

// Receiver builds version 0 of a store from chunks that arrive in key order. It is not safe for concurrent use.
type Receiver struct {
	chain    *protocol.Chain
	root     protocol.Hash
	restorer *store.Restorer
	writer   *ChunkWriter
	codec    Codec
	// nextStart is the first missing key, unless isComplete.
	nextStart  []byte
	isComplete bool
}

// NewReceiver takes an empty restorer, which the caller closes.
func NewReceiver(chain *protocol.Chain, root protocol.Hash, restorer *store.Restorer) *Receiver {
	return &Receiver{chain: chain, root: root, restorer: restorer, writer: NewChunkWriter(restorer)}
}

// GetNextStart returns the first missing key.
func (r *Receiver) GetNextStart() (key []byte, isComplete bool) { return r.nextStart, r.isComplete }

// AddChunk ignores a chunk that does not cover the first missing key. It takes the rest of one that begins before
// that key, so a sender of other chunk boundaries obstructs nobody. The last chunk finishes and closes the store.
// After any error but ErrInvalidUpload, the Receiver is unusable.
func (r *Receiver) AddChunk(start, data []byte) error {
	proof, err := r.codec.DecodeProof(data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidUpload, err)
	}
	chunk, err := store.VerifyChunk(r.chain, 0, r.root, protocol.KeyRange{Start: start}, proof)
	if err != nil {
		return fmt.Errorf("%w: row_count=%d is not proved for root=%s", ErrInvalidUpload, len(proof.Rows), r.root)
	}
	if r.isComplete || !chunk.Keys().Contains(r.nextStart) {
		return nil
	}
	chunk.DropRowsBelow(r.nextStart)
	if err := r.writer.AddChunk(chunk); err != nil {
		return err
	}
	if r.nextStart = chunk.Keys().End; len(r.nextStart) > 0 {
		return nil
	}
	state, err := r.restorer.Finish(0, r.root, nil)
	if err != nil {
		return err
	}
	r.isComplete = true
	return state.Close()
}
