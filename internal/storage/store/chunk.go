package store

import (
	"slices"
	"sort"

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
	hasher, chunk := trie.NewHasher(chain), &Chunk{keys: keys, rows: rows, hashes: make([]trie.RowHashes, len(rows))}
	if len(rows) > 0 {
		chunk.computeHashes(hasher, 0, len(rows))
	}
	return chunk, nil
}

// computeHashes returns the hash of the subtree with the rows [start, end).
func (c *Chunk) computeHashes(hasher *trie.Hasher, start, end int) protocol.Hash {
	if end-start == 1 {
		c.hashes[start].Leaf = hasher.HashLeaf(c.rows[start].Key, hasher.HashValue(c.rows[start].Value))
		return c.hashes[start].Leaf
	}
	bit := findCriticalBit(c.rows[start].Key, c.rows[end-1].Key)
	middle := start + sort.Search(end-start, func(index int) bool { return bit.isSet(c.rows[start+index].Key) })
	c.hashes[middle].Branch = hasher.HashBranch(c.computeHashes(hasher, start, middle), c.computeHashes(hasher, middle, end))
	return c.hashes[middle].Branch
}

// DropRowsBelow makes the chunk begin at start, which must lie in its range.
func (c *Chunk) DropRowsBelow(start []byte) {
	count := sort.Search(len(c.rows), func(index int) bool { return string(c.rows[index].Key) >= string(start) })
	c.keys.Start, c.rows, c.hashes = start, c.rows[count:], c.hashes[count:]
}

// Keys returns the range that the chunk covers: the requested one, or a leading part of it.
func (c *Chunk) Keys() protocol.KeyRange { return c.keys }

// Rows returns the chunk's rows in key order. The caller must not modify them.
func (c *Chunk) Rows() []*pb.Row { return c.rows }

// Number returns the version that has the chunk's rows.
func (c *Chunk) Number() uint64 { return c.number }

// GetHashes returns the hashes of the row at index.
func (c *Chunk) GetHashes(index int) trie.RowHashes { return c.hashes[index] }
