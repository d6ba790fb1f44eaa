package store

import (
	"errors"
	"fmt"
)

// loadLatest rebuilds the committed version from the page records, and checks its root.
func (s *Store) loadLatest() error {
	stored, found, err := readMetadata(s.database, false)
	if err != nil {
		return err
	}
	if !found {
		stored = metadata{root: s.hasher.HashEmptyRoot(), chainID: s.chainID}
	}
	if stored.chainID != s.chainID {
		return fmt.Errorf("stored chain_id=%q, expected %q", stored.chainID, s.chainID)
	}
	top, err := s.rebuildBranches()
	if err != nil {
		return err
	}
	if root := s.computeRoot(top); root != stored.root {
		return fmt.Errorf("%w: page records have root=%s, expected %s", ErrCorrupt, root, stored.root)
	}
	s.latest = s.registerVersion(stored.number, newView(top, &snapshot{reader: s.database.NewSnapshot()}, nil))
	s.durableNumber = stored.number
	return nil
}

func (s *Store) rebuildBranches() (top subtree, err error) {
	iterator, err := s.database.NewIter(newSpaceOptions(pageSpace))
	if err != nil {
		return subtree{}, err
	}
	builder := trieBuilder{branches: branchAllocator{arena: s.arena, hasher: s.hasher}}
	defer builder.branches.close()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		tree, err := decodePageRecord(iterator.Value())
		if err != nil {
			return subtree{}, errors.Join(err, iterator.Close())
		}
		builder.addPage(iterator.Key()[1:], tree)
	}
	return builder.completeBranches(0), iterator.Close()
}

// trieBuilder builds the branches above pages that arrive in key order. A slot's start shares the
// bits of the path to that slot, so two adjacent starts differ first in the bit of the branch that
// divides their pages.
type trieBuilder struct {
	branches branchAllocator
	// path holds the branches above current whose right side is unfinished, the top one first.
	path          []openBranch
	current       subtree
	previousStart []byte
}

type openBranch struct {
	split    separator
	leftTree subtree
}

func (b *trieBuilder) addPage(slotStart []byte, tree subtree) {
	if !b.current.isEmpty() {
		bit := findCriticalBit(b.previousStart, slotStart)
		leftTree := b.completeBranches(bit)
		b.path = append(b.path, openBranch{split: newSeparator(slotStart, bit), leftTree: leftTree})
	}
	b.current = tree
	b.previousStart = append(b.previousStart[:0], slotStart...)
}

// completeBranches finishes the open branches at minBit or later, and returns their subtree.
func (b *trieBuilder) completeBranches(minBit bitIndex) subtree {
	for len(b.path) > 0 && b.path[len(b.path)-1].split.bit >= minBit {
		deepest := b.path[len(b.path)-1]
		b.path = b.path[:len(b.path)-1]
		b.current = b.branches.newBranch(deepest.split, [2]subtree{deepest.leftTree, b.current})
	}
	return b.current
}
