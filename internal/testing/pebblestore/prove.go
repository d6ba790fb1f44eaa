package pebblestore

import (
	"bytes"
	"encoding/binary"

	"github.com/maren-ledger/maren/internal/storage/trie"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// initialProofBytes holds a path of 30 branches, a point proof among a billion random keys.
const initialProofBytes = 1024

// Prove returns the first rows of keys with a proof for verify.CheckRange. The proof holds the
// first row if there is one, and further rows while their count stays within maxRows and the
// total size of keys and values within maxBytes. It is complete unless a row was left out.
func (v *Version) Prove(keys protocol.KeyRange, maxRows, maxBytes int) (*pb.RangeProof, error) {
	source, err := v.openLoader(readCacheAllowance)
	if err != nil {
		return nil, err
	}
	p := prover{loader: source, keys: keys, maxRows: maxRows, maxBytes: maxBytes}
	defer p.close()

	top := p.view.top
	if keys.IsEmpty() || top.isEmpty() {
		return &pb.RangeProof{}, nil
	}
	if p.firstKey, _, err = p.findFloorKey(top, slot{}, keys.Start); err != nil {
		return nil, err
	}
	p.output = make([]byte, 0, initialProofBytes)
	if err := p.encodeSubtree(top, slot{}); err != nil {
		return nil, err
	}
	return &pb.RangeProof{Rows: p.rows, Trie: p.output}, nil
}

// findFloorKey returns the greatest key under tree that is at or below key.
func (l *loader) findFloorKey(tree subtree, position slot, key []byte) (floorKey []byte, found bool, err error) {
	if tree.isBranch() {
		node := l.store.arena.getBranch(tree.id)
		split := l.store.arena.getSeparator(node)
		if bytes.Compare(key, split.key) >= 0 {
			if floorKey, found, err = l.findFloorKey(node.children[right], slot{split, right}, key); found || err != nil {
				return floorKey, found, err
			}
		}
		return l.findFloorKey(node.children[left], slot{split, left}, key)
	}
	rows, err := l.getPage(tree, position)
	if err != nil {
		return nil, false, err
	}
	index, found := rows.searchKey(key)
	if !found {
		index--
	}
	if index < 0 {
		return nil, false, nil
	}
	return rows.getKey(index), true, nil
}

// prover opens a run of adjacent leaves in one in-order traversal, and prunes everything else.
type prover struct {
	loader
	keys              protocol.KeyRange
	maxRows, maxBytes int
	// firstKey starts the run: the row at keys.Start, or else the neighbor below the range. It
	// is empty if neither exists.
	firstKey []byte

	// finished means that the run has ended.
	finished  bool
	leafCount int
	rowBytes  int
	rows      []*pb.Row
	rowSlab   slab[pb.Row]
	output    []byte
}

func (p *prover) encodeSubtree(tree subtree, position slot) error {
	if p.finished {
		p.appendPruned(tree.hash)
		return nil
	}
	if !tree.isBranch() {
		rows, err := p.getPage(tree, position)
		if err != nil {
			return err
		}
		return p.encodeRows(rows, 0, len(rows.rows))
	}
	node := p.store.arena.getBranch(tree.id)
	split := p.store.arena.getSeparator(node)
	defer p.endBranch(p.beginBranch(), tree.hash)
	if bytes.Compare(split.key, p.firstKey) <= 0 {
		p.appendPruned(node.children[left].hash)
	} else if err := p.encodeSubtree(node.children[left], slot{split, left}); err != nil {
		return err
	}
	return p.encodeSubtree(node.children[right], slot{split, right})
}

// encodeRows encodes the subtree with the rows [start, end) of a page.
func (p *prover) encodeRows(rows *page, start, end int) error {
	pruned := p.finished || bytes.Compare(rows.getKey(end-1), p.firstKey) < 0
	if end-start == 1 {
		if pruned {
			p.appendPruned(rows.rows[start].leafHash)
			return nil
		}
		return p.encodeLeaf(rows, start)
	}
	_, middle := rows.splitRows(start, end)
	if pruned {
		p.appendPruned(rows.rows[middle].branchHash)
		return nil
	}
	defer p.endBranch(p.beginBranch(), rows.rows[middle].branchHash)
	if err := p.encodeRows(rows, start, middle); err != nil {
		return err
	}
	return p.encodeRows(rows, middle, end)
}

func (p *prover) encodeLeaf(rows *page, index int) error {
	key := rows.getKey(index)
	value, err := p.getValue(rows, index)
	if err != nil {
		return err
	}
	if !p.keys.Contains(key) {
		p.appendNeighbor(key, p.store.hasher.HashValue(value))
		p.finished = bytes.Compare(key, p.keys.Start) > 0
		return nil
	}
	p.rowBytes += len(key) + len(value)
	if len(p.rows) > 0 && (len(p.rows) >= p.maxRows || p.rowBytes > p.maxBytes) {
		p.appendPruned(rows.rows[index].leafHash)
		p.finished = true
		return nil
	}
	row := &p.rowSlab.allocate(1)[0]
	row.Key, row.Value = key, value
	p.rows = append(p.rows, row)
	p.output = append(p.output, trie.TagRow)
	p.leafCount++
	p.finished = p.keys.EndsWith(key)
	return nil
}

// branchStart is the state of a prover before it opened a branch.
type branchStart struct {
	outputBytes, leafCount int
}

func (p *prover) beginBranch() branchStart {
	start := branchStart{outputBytes: len(p.output), leafCount: p.leafCount}
	p.output = append(p.output, trie.TagBranch)
	return start
}

// endBranch prunes a branch that opened no leaf, because its first row was past the limits.
func (p *prover) endBranch(start branchStart, hash protocol.Hash) {
	if p.leafCount == start.leafCount {
		p.output = p.output[:start.outputBytes]
		p.appendPruned(hash)
	}
}

func (p *prover) appendPruned(hash protocol.Hash) {
	p.output = append(append(p.output, trie.TagPruned), hash[:]...)
}

func (p *prover) appendNeighbor(key []byte, valueHash protocol.Hash) {
	p.output = binary.BigEndian.AppendUint16(append(p.output, trie.TagNeighbor), uint16(len(key)))
	p.output = append(append(p.output, key...), valueHash[:]...)
	p.leafCount++
}
