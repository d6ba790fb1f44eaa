package statesync

import (
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// BuildChunk returns the data that a Server would send for the largest chunk from start on. It is valid
// until the Codec's next use.
func (c *Codec) BuildChunk(version *store.Version, start []byte) ([]byte, error) {
	proof, err := version.Prove(protocol.KeyRange{Start: start}, protocol.MaxChunkRows, protocol.MaxChunkBytes)
	if err != nil {
		return nil, err
	}
	return c.encodeProof(proof), nil
}
