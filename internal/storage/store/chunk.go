package store

import (
	"slices"

	"github.com/maren-ledger/maren/internal/storage/trie"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Chunk holds all rows that one version has in a key range, with the hashes that were computed to
// verify them. Segments accept nothing else, so unverified rows cannot reach the disk by mistake.
type Chunk struct {
	keys   protocol.KeyRange
	number uint64
	rows   []*pb.Row
	hashes []trie.RowHashes
}

// VerifyChunk checks that proof holds the first rows of keys in the version with the given number
// and trusted root. The chunk keeps references into proof.
func VerifyChunk(chain *protocol.Chain, number uint64, root protocol.Hash, keys protocol.KeyRange, proof *pb.RangeProof) (*Chunk, error) {
	rows := proof.GetRows()
	chunk := &Chunk{keys: keys, number: number, rows: rows, hashes: make([]trie.RowHashes, len(rows))}
	complete, err := trie.NewHasher(chain).CheckRange(root[:], keys, proof, chunk.hashes)
	if err != nil {
		return nil, err
	}
	if !complete {
		chunk.keys.End = slices.Concat(rows[len(rows)-1].Key, []byte{0})
	}
	return chunk, nil
}

// ImportRows returns a chunk of version 0 from rows that the caller trusts, for building a large
// state in bulk. They must be all rows of keys, in ascending order.
func ImportRows(chain *protocol.Chain, keys protocol.KeyRange, rows []*pb.Row) (*Chunk, error) {
	if err := trie.CheckRows(keys, rows); err != nil {
		return nil, err
	}
	hasher, hashed := trie.NewHasher(chain), &page{}
	for _, row := range rows {
		hashed.appendRow(row.Key, nil, true, hasher.HashLeaf(row.Key, hasher.HashValue(row.Value)))
	}
	if len(rows) > 0 {
		hashed.computeHash(hasher)
	}
	chunk := &Chunk{keys: keys, rows: rows, hashes: make([]trie.RowHashes, len(rows))}
	for index, row := range hashed.rows {
		chunk.hashes[index] = trie.RowHashes{Leaf: row.leafHash, Branch: row.branchHash}
	}
	return chunk, nil
}

// Keys returns the range that the chunk covers: the requested one, or a leading part of it.
func (c *Chunk) Keys() protocol.KeyRange { return c.keys }

// Rows returns the chunk's rows in key order. The caller must not modify them.
func (c *Chunk) Rows() []*pb.Row { return c.rows }

// Number returns the version that has the chunk's rows.
func (c *Chunk) Number() uint64 { return c.number }

// GetHashes returns the hashes of the row at index.
func (c *Chunk) GetHashes(index int) trie.RowHashes { return c.hashes[index] }

// visitPages divides the rows [start, end) into pages.
func (c *Chunk) visitPages(start, end, maxPageRows int, visit func(firstKey []byte, tree subtree)) {
	if start == end {
		return
	}
	firstKey := c.rows[start].Key
	if end-start == 1 {
		visit(firstKey, subtree{hash: c.hashes[start].Leaf, rowCount: 1})
		return
	}
	bit := findCriticalBit(firstKey, c.rows[end-1].Key)
	middle := start + bit.findSplit(end-start, func(index int) []byte { return c.rows[start+index].Key })
	// If neither edge of the chunk has the bits that the rows share, then no key outside the chunk
	// has them, and the rows form a subtree whatever version the adjacent chunks stem from.
	isOutside := func(edge []byte) bool { return len(edge) == 0 || findCriticalBit(edge, firstKey) < bit }
	if end-start <= maxPageRows && isOutside(c.keys.Start) && isOutside(c.keys.End) {
		visit(firstKey, subtree{hash: c.hashes[middle].Branch, rowCount: uint32(end - start)})
		return
	}
	c.visitPages(start, middle, maxPageRows, visit)
	c.visitPages(middle, end, maxPageRows, visit)
}
