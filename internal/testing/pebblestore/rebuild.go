package pebblestore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// readOwnMetadata returns the metadata record, or that of the empty state, if the chain matches.
func (s *Store) readOwnMetadata() (metadata, error) {
	stored, found, err := readMetadata(s.database, false)
	if err != nil || !found {
		return metadata{root: s.hasher.HashEmptyRoot(), chainID: s.chainID}, err
	}
	if stored.chainID != s.chainID {
		return metadata{}, fmt.Errorf("stored chain_id=%q, expected %q", stored.chainID, s.chainID)
	}
	return stored, nil
}

// loadLatest rebuilds the committed version from the page records, and checks its root.
func (s *Store) loadLatest() error {
	stored, err := s.readOwnMetadata()
	if err != nil {
		return err
	}
	if isRestoring, err := s.hasRecords(rangeSpace, protocol.KeyRange{}); isRestoring || err != nil {
		return cmp.Or(err, store.ErrRestoreIncomplete)
	}
	if err := s.rebuildLatest(stored.number); err != nil {
		return err
	}
	if s.latest.root != stored.root {
		return fmt.Errorf("%w: page records have root=%s, expected %s", store.ErrCorrupt, s.latest.root, stored.root)
	}
	s.durableNumber = stored.number
	return nil
}

func (s *Store) rebuildLatest(number uint64) error {
	top, err := s.rebuildBranches()
	if err != nil {
		return err
	}
	s.latest = s.registerVersion(number, newView(top, s.snapshots.openSnapshot(s.database, 0)), &derivation{})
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
		tree.id = s.arena.pages.addPage(nil)
		builder.addPage(iterator.Key()[1:], tree)
	}
	return builder.completeBranches(0), iterator.Close()
}

// trieBuilder builds the branches above pages that arrive in key order. The first keys of two
// adjacent pages differ first in the bit of the branch that divides them.
type trieBuilder struct {
	branches branchAllocator
	// path holds the branches above current whose right side is unfinished, the top one first.
	path        []openBranch
	current     subtree
	previousKey []byte
}

type openBranch struct {
	split    separator
	leftTree subtree
}

func (b *trieBuilder) addPage(firstKey []byte, tree subtree) {
	if !b.current.isEmpty() {
		bit := findCriticalBit(b.previousKey, firstKey)
		leftTree := b.completeBranches(bit)
		// The element past the end still has the key of a completed branch, whose memory is reused.
		b.path = slices.Grow(b.path, 1)[:len(b.path)+1]
		opened := &b.path[len(b.path)-1]
		*opened = openBranch{split: buildSeparator(opened.split.key, firstKey, bit), leftTree: leftTree}
	}
	b.current = tree
	b.previousKey = append(b.previousKey[:0], firstKey...)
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
