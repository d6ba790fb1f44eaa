package store

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// Apply returns the uncommitted child of v that results from log. The child keeps references
// into log. The error matches ErrInvalidWriteLog if log is malformed; any other error is a local
// failure.
func (v *Version) Apply(log *pb.WriteLog) (*Version, error) {
	if err := validateWriteLog(log); err != nil {
		return nil, err
	}
	return v.deriveVersion(log, v.number+1)
}

// deriveVersion requires a valid log.
func (v *Version) deriveVersion(log *pb.WriteLog, number uint64) (*Version, error) {
	source, err := v.openLoader(0)
	if err != nil {
		return nil, err
	}
	defer source.close()

	a := newApplier(v.store, source.view)
	top := a.applyLog(source.view.top, log)
	a.finish()
	v.store.observeLoadTime(a.source.loadTime, len(log.GetWrites()))
	if a.err != nil {
		v.store.arena.releaseSubtree(top)
		v.store.unpinOverlay(a.changes)
		return nil, fmt.Errorf("apply write log: version_number=%d: %w", number, a.err)
	}
	if invariantsEnabled {
		v.store.assertNewSubtree(top, slot{})
	}
	return v.store.registerChild(v, number, top, a.changes), nil
}

// applier derives one trie from another on one goroutine, and records the changes. Its methods
// borrow the subtree that they update and return a new reference.
type applier struct {
	store    *Store
	source   loader
	branches branchAllocator
	changes  *overlay
	// err is the first failed page load. The traversal still returns a trie with exact reference
	// counts, which the caller only has to release.
	err error
}

func newApplier(s *Store, parent *view) *applier {
	return &applier{
		store:    s,
		source:   loader{store: s, view: parent, cacheAllowance: math.MaxInt},
		branches: branchAllocator{arena: s.arena, hasher: s.hasher},
		changes:  &overlay{},
	}
}

func (a *applier) finish() {
	a.source.closeIterators()
	a.branches.close()
}

func (a *applier) applyLog(top subtree, log *pb.WriteLog) subtree {
	top = a.store.arena.retainSubtree(top)
	for _, prefix := range log.GetDeletedPrefixes() {
		previous := top
		top = a.deletePrefix(previous, slot{}, prefix)
		a.store.arena.releaseSubtree(previous)
	}
	defer a.store.arena.releaseSubtree(top)
	return a.applyWrites(top, slot{}, log.GetWrites())
}

// applyWrites applies sorted writes, all of whose keys lie in position.
func (a *applier) applyWrites(tree subtree, position slot, writes []*pb.Write) subtree {
	if len(writes) == 0 || a.err != nil {
		return a.store.arena.retainSubtree(tree)
	}
	if !tree.isBranch() {
		return a.updatePage(tree, position, writes)
	}
	node := a.store.arena.getBranch(tree.branch)
	split, children := a.store.arena.getSeparator(node), node.children

	// A key that leaves the bits shared by the branch needs a new branch above it. The writes
	// are sorted, so the first or the last one leaves earliest.
	firstKey, lastKey := writes[0].Key, writes[len(writes)-1].Key
	if bit := min(findCriticalBit(firstKey, split.key), findCriticalBit(lastKey, split.key)); bit < split.bit {
		children = [2]subtree{}
		children[bit.getSide(split.key)] = tree
		split = newSeparator(split.key, bit)
	}

	middle := split.bit.findSplit(len(writes), func(index int) []byte { return writes[index].Key })
	if min(middle, len(writes)-middle) >= a.store.getMinParallelWrites() {
		children = a.applyInParallel(split, children, writes[:middle], writes[middle:])
	} else {
		children[left] = a.applyWrites(children[left], slot{split, left}, writes[:middle])
		children[right] = a.applyWrites(children[right], slot{split, right}, writes[middle:])
	}
	return a.joinChildren(split, children)
}

// observeLoadTime may lose a concurrent observation, which affects only timing.
func (s *Store) observeLoadTime(loadTime time.Duration, writeCount int) {
	const averagedLogCount = 8
	if writeCount > 0 {
		average := s.loadTimePerWrite.Load()
		s.loadTimePerWrite.Store(average + (int64(loadTime)/int64(writeCount)-average)/averagedLogCount)
	}
}

// getMinParallelWrites is low for a state that exceeds the caches, where a goroutine mostly waits
// for the disk.
func (s *Store) getMinParallelWrites() int {
	if time.Duration(s.loadTimePerWrite.Load()) >= minUncachedLoadTime {
		return min(s.minParallelWrites, uncachedMinParallelWrites)
	}
	return s.minParallelWrites
}

func (a *applier) applyInParallel(split separator, children [2]subtree, leftWrites, rightWrites []*pb.Write) [2]subtree {
	worker := newApplier(a.store, a.source.view)
	var group sync.WaitGroup
	group.Go(func() {
		defer worker.finish()
		children[right] = worker.applyWrites(children[right], slot{split, right}, rightWrites)
	})
	children[left] = a.applyWrites(children[left], slot{split, left}, leftWrites)
	group.Wait()
	a.changes.rows = append(a.changes.rows, worker.changes.rows...)
	a.changes.pages = append(a.changes.pages, worker.changes.pages...)
	a.source.loadTime += worker.source.loadTime
	a.err = cmp.Or(a.err, worker.err)
	return children
}

// deletePrefix removes the rows that start with prefix. They form one subtree, so it follows one
// path and never visits the rows of a branch that it removes.
func (a *applier) deletePrefix(tree subtree, position slot, prefix []byte) subtree {
	if !tree.isBranch() {
		return a.applyWrites(tree, position, listDeletions(a.getPage(tree, position), prefix))
	}
	node := a.store.arena.getBranch(tree.branch)
	split, children := a.store.arena.getSeparator(node), node.children
	if sharedBytes := split.key[:split.bit.getByteIndex()]; bytes.HasPrefix(sharedBytes, prefix) {
		a.changes.deletedPrefixes = append(a.changes.deletedPrefixes, prefix)
		// The batch deletes ranges first, so that misses the pages that an earlier prefix created here.
		for _, change := range a.changes.pages {
			if change.created != nil && bytes.HasPrefix(change.firstKey, prefix) {
				a.changes.recordRemoval(change.tree, change.created)
			}
		}
		return subtree{}
	}
	side := split.bit.getSide(prefix)
	children[side] = a.deletePrefix(children[side], slot{split, side}, prefix)
	a.store.arena.retainSubtree(children[1-side])
	return a.joinChildren(split, children)
}

// joinChildren returns the subtree that holds the rows of both sides of split. It
// takes over the references to children, which may be empty.
func (a *applier) joinChildren(split separator, children [2]subtree) subtree {
	leftTree, rightTree := children[left], children[right]
	switch {
	case leftTree.isBranch() && rightTree.isEmpty():
		return leftTree
	case leftTree.isEmpty() && rightTree.isBranch():
		return rightTree
	case leftTree.isEmpty() || rightTree.isEmpty(),
		!leftTree.isBranch() && !rightTree.isBranch() && int(leftTree.rowCount+rightTree.rowCount) <= a.store.maxPageRows:
		return a.mergePages(split, children)
	}
	return a.branches.newBranch(split, children)
}
