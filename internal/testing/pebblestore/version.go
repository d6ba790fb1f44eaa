package pebblestore

import (
	"fmt"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// Version is one immutable state. It is safe for concurrent use and reference-counted.
type Version struct {
	store  *Store
	number uint64
	root   protocol.Hash
	origin *derivation

	// store.mutex guards these fields. The view is nil once the version is released or the
	// store is closed.
	referenceCount int
	view           *view
}

// Number returns the number of write logs that lead from the empty state to v.
func (v *Version) Number() uint64 { return v.number }

// Root returns the root hash, which depends only on the chain and the rows.
func (v *Version) Root() protocol.Hash { return v.root }

// GetPageByteCount returns a counter. Its growth from the committed version to v estimates the memory of
// the pages that only a commit of v can free.
func (v *Version) GetPageByteCount() int { return v.origin.pageByteCount }

// Retain adds a reference and returns v. The caller must already hold one.
func (v *Version) Retain() *Version {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	v.assertReferenced()
	v.referenceCount++
	return v
}

// Release drops a reference. It may be called after the store is closed.
func (v *Version) Release() {
	if detached := v.dropReference(); detached != nil {
		v.store.endOperation(detached)
	}
}

// dropReference returns the view, as an operation in progress, if it dropped the last reference.
func (v *Version) dropReference() *view {
	s := v.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v.assertReferenced()
	// Close releases the views of all registered versions.
	if v.referenceCount--; v.referenceCount > 0 || s.closed {
		return nil
	}
	detached := v.view
	v.view = nil
	delete(s.versions, v)
	s.operations.Add(1)
	return detached
}

func (v *Version) assertReferenced() {
	if v.referenceCount <= 0 {
		panic(fmt.Sprintf("store: version_number=%d is used after its last Release", v.number))
	}
}

// openLoader starts an operation on v, which keeps its view alive and the store open until the
// loader is closed.
func (v *Version) openLoader(cacheAllowance int) (loader, error) {
	s := v.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return loader{}, store.ErrClosed
	}
	v.assertReferenced()
	s.operations.Add(1)
	v.view.referenceCount.Add(1)
	return loader{store: s, view: v.view, cacheAllowance: cacheAllowance}, nil
}

// close ends the operation that openLoader started.
func (l *loader) close() {
	l.closeIterators()
	l.store.endOperation(l.view)
}

func (s *Store) endOperation(used *view) {
	s.releaseView(used)
	s.operations.Done()
}

// registerChild takes over the reference to top. It builds on the parent's
// current view, not the one that Apply read, since a commit may have rebased the parent meanwhile.
func (s *Store) registerChild(parent *Version, number uint64, top subtree, origin *derivation) *Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	parent.assertReferenced()
	return s.registerVersion(number, newView(top, parent.view.snapshot), origin)
}

// registerVersion requires s.mutex.
func (s *Store) registerVersion(number uint64, initial *view, origin *derivation) *Version {
	created := &Version{
		store: s, number: number, root: s.computeRoot(initial.top), origin: origin, referenceCount: 1, view: initial,
	}
	s.versions[created] = struct{}{}
	return created
}

func (s *Store) computeRoot(top subtree) protocol.Hash {
	if top.isEmpty() {
		return s.hasher.HashEmptyRoot()
	}
	return s.hasher.HashRoot(top.hash)
}
