package paged

import (
	"fmt"
	"slices"
	"sync"

	"github.com/maren-ledger/maren/protocol"
)

// loader reads pages for one goroutine.
type loader struct {
	store *Store
	// cacheAllowance is the number of pages of rows that it may still add to the cache.
	cacheAllowance int

	hasher              hashScheduler
	record              []byte
	base, delta, merged page
}

var loaders = sync.Pool{New: func() any { return &loader{} }}

// readCacheAllowance keeps a long scan or a checkpoint chunk from evicting the pages that rounds use.
const readCacheAllowance = 4

func acquireLoader(s *Store) *loader {
	l := loaders.Get().(*loader)
	l.store, l.cacheAllowance, l.hasher.tags = s, readCacheAllowance, s.tags
	return l
}

func (l *loader) release() {
	l.store = nil
	loaders.Put(l)
}

// readPage returns a draft that is valid until the next call.
func (l *loader) readPage(stored reference) (loaded *page, err error) {
	loaded = &l.base
	if _, err := l.decodeRecord(stored.base, loaded); err != nil {
		return nil, err
	}
	if !stored.delta.isZero() {
		masks, err := l.decodeRecord(stored.delta, &l.delta)
		if err != nil {
			return nil, err
		}
		if loaded = &l.merged; loaded.mergeDelta(&l.base, &l.delta, masks) != nil {
			return nil, l.store.segments.reportDamage(stored.delta, errMalformedRecord)
		}
	}
	loaded.base, loaded.origin, loaded.oldestSegment = stored.base, stored.getIdentity(), stored.oldestSegment
	return loaded, nil
}

func (l *loader) decodeRecord(at location, draft *page) (masks recordMasks, err error) {
	if l.record, err = l.store.segments.readRecord(l.record, at); err != nil {
		return masks, err
	}
	if masks, err = draft.decodeRecord(l.record); err != nil {
		return masks, l.store.segments.reportDamage(at, err)
	}
	return masks, nil
}

// cloneLoadedPage turns a result of readPage into an immutable page.
func cloneLoadedPage(loaded *page) *page {
	clone := loaded.cloneEntries(0, len(loaded.entries))
	clone.base, clone.origin, clone.oldestSegment = loaded.base, loaded.origin, loaded.oldestSegment
	if clone.height > 1 {
		clone.hashes = slices.Clone(loaded.hashes)
	}
	return clone
}

// getStoredPage returns an immutable page, and does not add it to the cache.
func (l *loader) getStoredPage(stored reference) (found *page, wasCached bool, err error) {
	if found = l.store.cache.getPage(l.store.getCacheKey(stored.getIdentity())); found != nil {
		return found, true, nil
	}
	if found, err = l.readPage(stored); err != nil {
		return nil, false, err
	}
	return cloneLoadedPage(found), false, nil
}

func (l *loader) cachePage(stored *page) {
	if stored.height == 1 {
		if l.cacheAllowance == 0 {
			return
		}
		l.cacheAllowance--
	}
	l.store.cache.addPage(l.store.getCacheKey(stored.origin), stored)
}

func (l *loader) getChild(parent *page, index int) (*page, error) {
	unstored, stored := parent.getLink(index)
	if unstored != nil {
		return unstored, nil
	}
	child, wasCached, err := l.getStoredPage(stored)
	if err == nil && !wasCached {
		l.cachePage(child)
	}
	return child, err
}

// getHashedChild checks the hashes that it computes against those of parent.
func (l *loader) getHashedChild(parent *page, index int) (child *page, err error) {
	child, stored := parent.getLink(index)
	isStored, wasCached := child == nil, false
	if isStored {
		if child, wasCached, err = l.getStoredPage(stored); err != nil {
			return nil, err
		}
	}
	if child.isHashed {
		return child, nil
	}
	child = l.hasher.computeHashedCopy(child)
	if hash, expected := child.getHash(0, len(child.entries)), parent.hashes[index].own; hash != expected {
		return nil, l.store.segments.reportDamage(child.origin, fmt.Errorf("page has hash=%s, expected %s", hash, expected))
	}
	if wasCached {
		l.cacheAllowance++
	}
	if isStored {
		l.cachePage(child)
	}
	return child, nil
}

func (l *loader) getValue(p *page, index int) ([]byte, error) {
	if !p.entries[index].isExternal() {
		return p.getPayload(index), nil
	}
	unstored, stored := p.getLink(index)
	if unstored != nil {
		return unstored.data, nil
	}
	value, err := l.store.segments.readRecord(nil, stored.base)
	return slices.Clip(value), err
}

func (l *loader) getValueHash(p *page, index int) protocol.Hash {
	if p.entries[index].isExternal() {
		return protocol.Hash(p.getPayload(index))
	}
	return l.store.hasher.HashValue(p.getPayload(index))
}
