package trie

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// rangeSection classifies the terminal nodes of a proof. From left to right they must appear in
// this order, which leaves no pruned subtree between two opened leaves.
type rangeSection int

const (
	sectionPrunedBelow rangeSection = iota
	sectionNeighborBelow
	sectionRows
	sectionNeighborAbove
	sectionPrunedAbove
	sectionCount
)

var rangeSectionNames = [sectionCount]string{"pruned-below", "neighbor-below", "row", "neighbor-above", "pruned-above"}

// rangeDecoder computes the root of a RangeProof in one pass.
type rangeDecoder struct {
	hasher *Hasher
	keys   protocol.KeyRange
	hashes []RowHashes
	// rows and input are the parts of the proof that are not yet consumed.
	rows  []*pb.Row
	input []byte

	section   rangeSection
	seen      [sectionCount]bool
	leafCount int
}

func (d *rangeDecoder) decodeRoot() (protocol.Hash, error) {
	if len(d.input) == 0 && len(d.rows) == 0 {
		return d.hasher.HashEmptyRoot(), nil
	}
	top, err := d.decodeNode(0)
	if err != nil {
		return protocol.Hash{}, err
	}
	if len(d.input) > 0 || len(d.rows) > 0 {
		return protocol.Hash{}, fmt.Errorf("unused_trie_bytes=%d and unused_row_count=%d, expected 0", len(d.input), len(d.rows))
	}
	return d.hasher.HashRoot(top), nil
}

func (d *rangeDecoder) decodeNode(depth int) (protocol.Hash, error) {
	tag, err := d.readBytes(1)
	if err != nil {
		return protocol.Hash{}, err
	}
	switch tag[0] {
	case TagBranch:
		return d.decodeBranch(depth)
	case TagPruned:
		return d.decodePruned()
	case TagRow:
		return d.decodeRow()
	case TagNeighbor:
		return d.decodeNeighbor()
	}
	return protocol.Hash{}, fmt.Errorf("unknown node tag=%d", tag[0])
}

func (d *rangeDecoder) decodeBranch(depth int) (protocol.Hash, error) {
	if depth >= MaxDepth {
		return protocol.Hash{}, fmt.Errorf("trie exceeds max_depth=%d", MaxDepth)
	}
	previousLeafCount := d.leafCount
	left, err := d.decodeNode(depth + 1)
	if err != nil {
		return protocol.Hash{}, err
	}
	remainingRowCount := len(d.rows)
	right, err := d.decodeNode(depth + 1)
	if err != nil {
		return protocol.Hash{}, err
	}
	// This confines pruned subtrees to the two edge paths, which bounds the work by the row count.
	if d.leafCount == previousLeafCount {
		return protocol.Hash{}, fmt.Errorf("branch at depth=%d opens no leaf", depth)
	}
	hash := d.hasher.HashBranch(left, right)
	if d.hashes != nil && len(d.rows) < remainingRowCount {
		d.hashes[len(d.hashes)-remainingRowCount].Branch = hash
	}
	return hash, nil
}

func (d *rangeDecoder) decodePruned() (protocol.Hash, error) {
	hash, err := d.readBytes(protocol.HashSize)
	if err != nil {
		return protocol.Hash{}, err
	}
	if d.leafCount > 0 {
		d.section = sectionPrunedAbove
	}
	d.seen[d.section] = true
	return protocol.Hash(hash), nil
}

func (d *rangeDecoder) decodeRow() (protocol.Hash, error) {
	if len(d.rows) == 0 {
		return protocol.Hash{}, errors.New("trie has more row nodes than the proof has rows")
	}
	row := d.rows[0]
	hash, err := d.openLeaf(sectionRows, row.GetKey(), d.hasher.HashValue(row.GetValue()))
	if d.hashes != nil {
		d.hashes[len(d.hashes)-len(d.rows)].Leaf = hash
	}
	d.rows = d.rows[1:]
	return hash, err
}

func (d *rangeDecoder) decodeNeighbor() (protocol.Hash, error) {
	header, err := d.readBytes(2)
	if err != nil {
		return protocol.Hash{}, err
	}
	keyBytes := int(binary.BigEndian.Uint16(header))
	if keyBytes > protocol.MaxKeyBytes {
		return protocol.Hash{}, fmt.Errorf("neighbor key_bytes=%d exceeds max_key_bytes=%d", keyBytes, protocol.MaxKeyBytes)
	}
	body, err := d.readBytes(keyBytes + protocol.HashSize)
	if err != nil {
		return protocol.Hash{}, err
	}
	key, valueHash := body[:keyBytes], protocol.Hash(body[keyBytes:])
	if d.keys.Contains(key) {
		return protocol.Hash{}, fmt.Errorf("neighbor key=%.80q is inside the range", key)
	}
	if bytes.Compare(key, d.keys.Start) < 0 {
		return d.openLeaf(sectionNeighborBelow, key, valueHash)
	}
	return d.openLeaf(sectionNeighborAbove, key, valueHash)
}

func (d *rangeDecoder) openLeaf(section rangeSection, key []byte, valueHash protocol.Hash) (protocol.Hash, error) {
	if section < d.section || section == d.section && section != sectionRows {
		return protocol.Hash{}, fmt.Errorf("%s node with key=%.80q follows a %s node",
			rangeSectionNames[section], key, rangeSectionNames[d.section])
	}
	d.section, d.seen[section] = section, true
	d.leafCount++
	return d.hasher.HashLeaf(key, valueHash), nil
}

func (d *rangeDecoder) readBytes(count int) ([]byte, error) {
	if len(d.input) < count {
		return nil, fmt.Errorf("trie is truncated: remaining_bytes=%d, expected at least %d", len(d.input), count)
	}
	field := d.input[:count]
	d.input = d.input[count:]
	return field, nil
}
