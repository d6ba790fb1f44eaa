package pebblestore

import (
	"errors"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// inlineSeparatorBytes fills a branch to 128 bytes, two cache lines.
	inlineSeparatorBytes = 37
	chunkBranchCount     = 512
	// reservationCount is the number of branches that an allocator takes per lock acquisition.
	reservationCount = 64
	// Chunks beyond the first regionBytes lie outside the Go heap, in regions of that size. The garbage
	// collector would let the heap grow to twice the size of the trie.
	regionBytes = 32 << 20
	chunkBytes  = chunkBranchCount * int(unsafe.Sizeof(branch{}))
)

// nodeID is the index of a branch in the arena, or of a page in its pageTable. Zero means neither.
type nodeID uint32

// subtree refers to a branch or a page. The zero value is the empty subtree.
type subtree struct {
	hash protocol.Hash
	id   nodeID
	// rowCount is set for a page only.
	rowCount uint32
}

func (t subtree) isBranch() bool { return t.id != 0 && t.rowCount == 0 }

func (t subtree) isEmpty() bool { return t.id == 0 && t.rowCount == 0 }

// branch is a trie node above the pages. Both children are non-empty. While it is referenced,
// only referenceCount and isUncommitted change.
type branch struct {
	children       [2]subtree
	referenceCount atomic.Int32
	// continuation is a branch without children that holds the next bytes of a long separator.
	continuation nodeID
	bit          bitIndex
	// isUncommitted means that uncommitted pages may lie below. The store's commitMutex guards it.
	isUncommitted bool
	separatorKey  [inlineSeparatorBytes]byte
}

// branchChunk has chunkBranchCount elements. With a pointer to an array, the nil check of each access
// would read the first element, and miss the CPU cache.
type branchChunk []branch

// arena holds the branches of all versions. They contain no pointers and are reference-counted,
// so the garbage collector neither scans them nor sees path copies as garbage. The arena keeps
// its peak size until the store closes.
type arena struct {
	// chunks only grows, so a reader needs no lock.
	chunks atomic.Pointer[[]branchChunk]

	pages *pageTable

	mutex   sync.Mutex
	freeIDs []nodeID
	regions [][]byte
	// unusedRegion is the rest of the last region.
	unusedRegion []byte
}

func newArena(pageCacheBytes int) *arena {
	a := &arena{pages: newPageTable(pageCacheBytes)}
	a.chunks.Store(new([]branchChunk))
	return a
}

func (a *arena) getBranch(id nodeID) *branch {
	return &(*a.chunks.Load())[id/chunkBranchCount][id%chunkBranchCount]
}

// getSeparator returns a separator that is valid for as long as node is referenced.
func (a *arena) getSeparator(node *branch) separator {
	length := node.bit.getByteIndex() + 1
	key := node.separatorKey[:]
	for part := node; part.continuation != 0; {
		part = a.getBranch(part.continuation)
		key = append(key, part.separatorKey[:]...)
	}
	return separator{key: key[:length], bit: node.bit}
}

func (a *arena) retainSubtree(tree subtree) subtree {
	if tree.isBranch() {
		a.getBranch(tree.id).referenceCount.Add(1)
	} else if !tree.isEmpty() {
		a.pages.getEntry(tree.id).referenceCount.Add(1)
	}
	return tree
}

func (a *arena) releaseSubtree(tree subtree) {
	var buffer [reservationCount]nodeID
	a.freeBranches(a.releaseNode(&tree, buffer[:0]))
}

// releaseNode drops one reference. It collects unreferenced branches in pendingIDs, frees them
// whenever that buffer is full, and returns the rest.
func (a *arena) releaseNode(tree *subtree, pendingIDs []nodeID) []nodeID {
	if tree.isBranch() {
		return a.releaseBranch(tree.id, pendingIDs)
	}
	if !tree.isEmpty() {
		a.pages.dropReference(tree.id)
	}
	return pendingIDs
}

func (a *arena) releaseBranch(id nodeID, pendingIDs []nodeID) []nodeID {
	node := a.getBranch(id)
	if node.referenceCount.Add(-1) > 0 {
		return pendingIDs
	}
	pendingIDs = a.releaseNode(&node.children[left], pendingIDs)
	pendingIDs = a.releaseNode(&node.children[right], pendingIDs)
	if node.continuation != 0 {
		pendingIDs = a.releaseBranch(node.continuation, pendingIDs)
	}
	if len(pendingIDs) == cap(pendingIDs) {
		a.freeBranches(pendingIDs)
		pendingIDs = pendingIDs[:0]
	}
	return append(pendingIDs, id)
}

// appendLastIDs appends the last count IDs below endID, except 0.
func appendLastIDs(ids []nodeID, endID, count int) []nodeID {
	for id := max(1, endID-count); id < endID; id++ {
		ids = append(ids, nodeID(id))
	}
	return ids
}

func (a *arena) freeBranches(ids []nodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freeIDs = append(a.freeIDs, ids...)
}

// reserveBranches appends reservationCount free branches to ids.
func (a *arena) reserveBranches(ids []nodeID) []nodeID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.freeIDs) < reservationCount {
		chunks := append(*a.chunks.Load(), a.allocateChunk())
		a.chunks.Store(&chunks)
		a.freeIDs = appendLastIDs(a.freeIDs, len(chunks)*chunkBranchCount, chunkBranchCount)
	}
	remainingCount := len(a.freeIDs) - reservationCount
	ids = append(ids, a.freeIDs[remainingCount:]...)
	a.freeIDs = a.freeIDs[:remainingCount]
	return ids
}

// allocateChunk requires the mutex.
func (a *arena) allocateChunk() branchChunk {
	if len(a.unusedRegion) == 0 && len(*a.chunks.Load())*chunkBytes >= regionBytes {
		if a.unusedRegion = mapRegion(regionBytes); a.unusedRegion != nil {
			a.regions = append(a.regions, a.unusedRegion)
		}
	}
	if len(a.unusedRegion) == 0 {
		return make(branchChunk, chunkBranchCount)
	}
	chunk := unsafe.Slice((*branch)(unsafe.Pointer(&a.unusedRegion[0])), chunkBranchCount)
	a.unusedRegion = a.unusedRegion[chunkBytes:]
	return chunk
}

// close requires that no branch or separator is used again.
func (a *arena) close() error {
	// The garbage collector must find no pointer into an address range that the heap may take over.
	clear(*a.chunks.Load())
	a.unusedRegion = nil
	var failures []error
	for index, region := range a.regions {
		a.regions[index] = nil
		failures = append(failures, unmapRegion(region))
	}
	return errors.Join(failures...)
}

// branchAllocator creates branches on one goroutine.
type branchAllocator struct {
	arena       *arena
	hasher      *trie.Hasher
	reservedIDs []nodeID
	// isUncommitted is copied to each branch.
	isUncommitted bool
}

// newBranch takes over the caller's references to children, and returns a new reference.
func (a *branchAllocator) newBranch(split separator, children [2]subtree) subtree {
	id, node := a.allocateBranch(split.key)
	node.bit = split.bit
	node.children = children
	node.isUncommitted = a.isUncommitted
	return subtree{hash: a.hasher.HashBranch(children[left].hash, children[right].hash), id: id}
}

func (a *branchAllocator) allocateBranch(separatorKey []byte) (nodeID, *branch) {
	if len(a.reservedIDs) == 0 {
		a.reservedIDs = a.arena.reserveBranches(a.reservedIDs)
	}
	id := a.reservedIDs[len(a.reservedIDs)-1]
	a.reservedIDs = a.reservedIDs[:len(a.reservedIDs)-1]

	node := a.arena.getBranch(id)
	*node = branch{}
	node.referenceCount.Store(1)
	if copiedBytes := copy(node.separatorKey[:], separatorKey); copiedBytes < len(separatorKey) {
		node.continuation, _ = a.allocateBranch(separatorKey[copiedBytes:])
	}
	return id, node
}

// close returns the unused reservation to the arena.
func (a *branchAllocator) close() {
	a.arena.freeBranches(a.reservedIDs)
	a.reservedIDs = nil
}
