package pebblestore

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// Apply returns the uncommitted child of v that results from log, and keeps no reference
// into log. The error matches ErrInvalidWriteLog if log is malformed; any other error is a local
// failure.
func (v *Version) Apply(log *pb.WriteLog) (*Version, error) {
	valid, err := store.MergeWriteLogs([]*pb.WriteLog{log})
	if err != nil {
		return nil, err
	}
	return v.deriveVersion(valid, v.number+1, v.store.minParallelWrites)
}

// deriveVersion requires a valid log.
func (v *Version) deriveVersion(log *pb.WriteLog, number uint64, minParallelWrites int) (*Version, error) {
	source, err := v.openLoader(0)
	if err != nil {
		return nil, err
	}
	defer source.close()

	a := newApplier(v.store, source.view, v.origin.sequence+1, v.store.adaptMinParallelWrites(minParallelWrites))
	top := a.applyLog(source.view.top, log)
	a.finish()
	v.store.observeLoadTime(a.source.loadTime, len(log.GetWrites()))
	if a.err != nil {
		v.store.arena.releaseSubtree(top)
		return nil, fmt.Errorf("apply write log: version_number=%d: %w", number, a.err)
	}
	origin := &derivation{
		sequence: a.sequence, pageByteCount: v.origin.pageByteCount + a.addedPageBytes, removed: a.removed, parent: v.origin,
	}
	return v.store.registerChild(v, number, top, origin), nil
}

// applier derives one trie from another on one goroutine, and lists what it removes. Its methods
// borrow the subtree that they update and return a new reference.
type applier struct {
	store    *Store
	source   loader
	branches branchAllocator
	scratch  *page
	// sequence is that of the new version.
	sequence          uint64
	minParallelWrites int
	removed           removals
	// addedPageBytes is the growth of the uncommitted pages.
	addedPageBytes int
	// err is the first failed page load. The traversal still returns a trie with exact reference
	// counts, which the caller only has to release.
	err error
}

func newApplier(s *Store, parent *view, sequence uint64, minParallelWrites int) *applier {
	return &applier{
		store:             s,
		source:            loader{store: s, view: parent, cacheAllowance: math.MaxInt},
		branches:          branchAllocator{arena: s.arena, hasher: s.hasher, isUncommitted: true},
		scratch:           acquireScratchPage(),
		sequence:          sequence,
		minParallelWrites: minParallelWrites,
	}
}

func (a *applier) finish() {
	a.source.closeIterators()
	a.branches.close()
	scratchPages.Put(a.scratch)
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
	node := a.store.arena.getBranch(tree.id)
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
	if min(middle, len(writes)-middle) >= a.minParallelWrites {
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

// adaptMinParallelWrites lowers a threshold for a state that exceeds the caches, where a goroutine
// mostly waits for the disk.
func (s *Store) adaptMinParallelWrites(minParallelWrites int) int {
	if time.Duration(s.loadTimePerWrite.Load()) >= minUncachedLoadTime {
		return min(minParallelWrites, uncachedMinParallelWrites)
	}
	return minParallelWrites
}

func (a *applier) applyInParallel(split separator, children [2]subtree, leftWrites, rightWrites []*pb.Write) [2]subtree {
	worker := newApplier(a.store, a.source.view, a.sequence, a.minParallelWrites)
	var group sync.WaitGroup
	group.Go(func() {
		defer worker.finish()
		children[right] = worker.applyWrites(children[right], slot{split, right}, rightWrites)
	})
	children[left] = a.applyWrites(children[left], slot{split, left}, leftWrites)
	group.Wait()
	a.removed.addAll(&worker.removed)
	a.addedPageBytes += worker.addedPageBytes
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
	node := a.store.arena.getBranch(tree.id)
	split, children := a.store.arena.getSeparator(node), node.children
	if sharedBytes := split.key[:split.bit.getByteIndex()]; bytes.HasPrefix(sharedBytes, prefix) {
		a.removed.prefixes = append(a.removed.prefixes, bytes.Clone(prefix))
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

// These factors make ApplySequence start fewer goroutines than Apply, because each costs CPU time.
const (
	// A caller that merges logs catches up by merging more of them.
	mergedLogsParallelFactor = 32
	// A caller that needs every version catches up only if it applies a large log faster than the next is produced.
	singleLogParallelFactor = 2
)

// ApplySequence returns the version that calling Apply for each of logs in turn would. It builds and
// hashes each page once, and therefore computes none of the roots in between.
func (v *Version) ApplySequence(logs []*pb.WriteLog) (*Version, error) {
	merged, err := store.MergeWriteLogs(logs)
	if err != nil {
		return nil, err
	}
	factor := mergedLogsParallelFactor
	if len(logs) == 1 {
		factor = singleLogParallelFactor
	}
	return v.deriveVersion(merged, v.number+uint64(len(logs)), factor*v.store.minParallelWrites)
}
