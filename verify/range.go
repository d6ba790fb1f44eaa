package verify

import (
	"fmt"

	"github.com/maren-ledger/maren/internal/storage/trie"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// CheckRange checks that proof.Rows are the first rows of keys, with none omitted, in the state
// that has the given trusted root. It reports whether keys holds no further row. A valid proof
// that is not complete has at least one row, so a caller that continues after it makes progress.
func CheckRange(chain *protocol.Chain, root []byte, keys protocol.KeyRange, proof *pb.RangeProof) (complete bool, err error) {
	complete, err = trie.NewHasher(chain).CheckRange(root, keys, proof, nil)
	if err != nil {
		return false, fmt.Errorf("check range proof: start=%.80q end=%.80q: %w", keys.Start, keys.End, err)
	}
	return complete, nil
}
