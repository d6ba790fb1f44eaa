package store

import (
	"sync"
	"sync/atomic"

	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// inlineSeparatorBytes fills a branch to 128 bytes, two cache lines.
	inlineSeparatorBytes = 38
	chunkBranchCount     = 512
	// reservationCount is the number of branches that an allocator takes per lock acquisition.
	reservationCount = 64
)

// branchID is the index of a branch in the arena. Zero means no branch.
type branchID uint32

// subtree refers to a branch or a page. The zero value is the empty subtree.
type subtree struct {
	hash   protocol.Hash
	branch branchID
	// rowCount is set for a page only.
	rowCount uint32
}

func (t subtree) isBranch() bool { return t.branch != 0 }

func (t subtree) isEmpty() bool { return t.branch == 0 && t.rowCount == 0 }

// branch is a trie node above the pages. Both children are non-empty. While it is referenced,
// only referenceCount changes.
type branch struct {
	children       [2]subtree
	referenceCount atomic.Int32
	// continuation is a branch without children that holds the next bytes of a long separator.
	continuation branchID
	bit          bitIndex
	separatorKey [inlineSeparatorBytes]byte
}

type branchChunk [chunkBranchCount]branch

// arena holds the branches of all versions. They contain no pointers and are reference-counted,
// so the garbage collector neither scans them nor sees path copies as garbage. The arena keeps
// its peak size until the store closes.
type arena struct {
	// chunks only grows, so a reader needs no lock.
	chunks atomic.Pointer[[]*branchChunk]

	mutex   sync.Mutex
	freeIDs []branchID
}

func newArena() *arena {
	a := &arena{}
	a.chunks.Store(new([]*branchChunk))
	return a
}

func (a *arena) getBranch(id branchID) *branch {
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
		a.getBranch(tree.branch).referenceCount.Add(1)
	}
	return tree
}

func (a *arena) releaseSubtree(tree subtree) {
	var buffer [reservationCount]branchID
	a.freeBranches(a.releaseBranch(tree.branch, buffer[:0]))
}

// releaseBranch drops one reference. It collects unreferenced branches in pendingIDs, frees them
// whenever that buffer is full, and returns the rest.
func (a *arena) releaseBranch(id branchID, pendingIDs []branchID) []branchID {
	if id == 0 {
		return pendingIDs
	}
	node := a.getBranch(id)
	if node.referenceCount.Add(-1) > 0 {
		return pendingIDs
	}
	for _, childID := range [...]branchID{node.children[left].branch, node.children[right].branch, node.continuation} {
		pendingIDs = a.releaseBranch(childID, pendingIDs)
	}
	if len(pendingIDs) == cap(pendingIDs) {
		a.freeBranches(pendingIDs)
		pendingIDs = pendingIDs[:0]
	}
	return append(pendingIDs, id)
}

func (a *arena) freeBranches(ids []branchID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freeIDs = append(a.freeIDs, ids...)
}

// reserveBranches appends reservationCount free branches to ids.
func (a *arena) reserveBranches(ids []branchID) []branchID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.freeIDs) < reservationCount {
		chunks := append(*a.chunks.Load(), new(branchChunk))
		a.chunks.Store(&chunks)
		endID := branchID(len(chunks) * chunkBranchCount)
		for id := max(1, endID-chunkBranchCount); id < endID; id++ {
			a.freeIDs = append(a.freeIDs, id)
		}
	}
	remainingCount := len(a.freeIDs) - reservationCount
	ids = append(ids, a.freeIDs[remainingCount:]...)
	a.freeIDs = a.freeIDs[:remainingCount]
	return ids
}

// branchAllocator creates branches on one goroutine.
type branchAllocator struct {
	arena       *arena
	hasher      *trie.Hasher
	reservedIDs []branchID
}

// newBranch takes over the caller's references to children, and returns a new reference.
func (a *branchAllocator) newBranch(split separator, children [2]subtree) subtree {
	id, node := a.allocateBranch(split.key)
	node.bit, node.children = split.bit, children
	return subtree{hash: a.hasher.HashBranch(children[left].hash, children[right].hash), branch: id}
}

func (a *branchAllocator) allocateBranch(separatorKey []byte) (branchID, *branch) {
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
