package trie

import (
	"bytes"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// RowHashes holds the hashes that belong to one row.
type RowHashes struct {
	Leaf protocol.Hash
	// Branch is the hash of the branch whose right side starts with the row.
	Branch protocol.Hash
}

// CheckRange implements verify.CheckRange. If hashes is not nil, it has one element per row and
// receives the leaf hashes, and the hashes of the branches that have only proof rows below them.
func (h *Hasher) CheckRange(root []byte, keys protocol.KeyRange, proof *pb.RangeProof, hashes []RowHashes) (complete bool, err error) {
	rows := proof.GetRows()
	if err := CheckRows(keys, rows); err != nil {
		return false, err
	}
	if keys.IsEmpty() {
		if len(proof.GetTrie()) > 0 {
			return false, fmt.Errorf("trie_bytes=%d, expected 0 for an empty range", len(proof.GetTrie()))
		}
		return true, nil
	}

	decoder := rangeDecoder{hasher: h, keys: keys, hashes: hashes, rows: rows, input: proof.GetTrie()}
	computedRoot, err := decoder.decodeRoot()
	if err != nil {
		return false, err
	}
	if !computedRoot.Equal(root) {
		return false, fmt.Errorf("computed_root=%s differs from root=%.32x", computedRoot, root)
	}

	// The opened leaves are adjacent in a sorted tree, so only a pruned subtree at either edge
	// could hide a row of the range.
	seen := decoder.seen
	startsAtRow := len(rows) > 0 && bytes.Equal(rows[0].GetKey(), keys.Start)
	if seen[sectionPrunedBelow] && !seen[sectionNeighborBelow] && !startsAtRow {
		return false, errors.New("a pruned subtree may hide rows at the start of the range")
	}
	if !seen[sectionPrunedAbove] || seen[sectionNeighborAbove] {
		return true, nil
	}
	if len(rows) == 0 {
		return false, errors.New("incomplete proof has row_count=0")
	}
	return keys.EndsWith(rows[len(rows)-1].GetKey()), nil
}

// CheckRows checks that rows ascend, lie in keys and are within the size limits.
func CheckRows(keys protocol.KeyRange, rows []*pb.Row) error {
	for index, row := range rows {
		key, value := row.GetKey(), row.GetValue()
		switch {
		case len(key) > protocol.MaxKeyBytes:
			return fmt.Errorf("row_index=%d: key_bytes=%d exceeds max_key_bytes=%d", index, len(key), protocol.MaxKeyBytes)
		case len(value) > protocol.MaxValueBytes:
			return fmt.Errorf("row_index=%d: value_bytes=%d exceeds max_value_bytes=%d", index, len(value), protocol.MaxValueBytes)
		case !keys.Contains(key):
			return fmt.Errorf("row_index=%d: key=%.80q is outside the range", index, key)
		case index > 0 && bytes.Compare(rows[index-1].GetKey(), key) >= 0:
			return fmt.Errorf("row_index=%d: key=%.80q is not above the previous key", index, key)
		}
	}
	return nil
}
