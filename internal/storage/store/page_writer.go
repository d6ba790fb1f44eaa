package store

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

// A delta record holds all changes since the base, so a read needs at most two records. The bytes written for
// each change are least if it grows to about a quarter of a page of twenty entries.
const deltaShareDivisor = 4

// pageWriter gives records to the unstored pages of one tree, children first, and rewrites the records in the
// segments below moves.firstSegment. Until publish, no other goroutine sees any of that.
type pageWriter struct {
	*loader
	output *segmentWriter
	moves  relocations
	// moved maps the identities of the rewritten references to their new ones.
	moved   map[location]reference
	written []writtenPage
	// movedBytes counts the records that only the relocation made necessary.
	movedBytes, writtenBytes uint64
	err                      error
	// writesStubs means that the pages are new, and hold consecutive rows of segmentSet.format1.
	writesStubs bool

	encoded, payload []byte
}

type writtenPage struct {
	// linked is nil for a page that was only relocated.
	linked *handle
	stored reference
	// cached is nil if the page is not worth its memory.
	cached   *page
	replaced location
}

func (w *pageWriter) appendRecord(record []byte) reference {
	if w.store.segments.format1 != nil {
		return w.appendStub(stubLiteral, record)
	}
	return w.appendBytes(record)
}

func (w *pageWriter) appendBytes(record []byte) reference {
	at := w.output.appendRecord(record)
	w.writtenBytes += uint64(len(record))
	return reference{base: at, oldestSegment: at.segment, treeBytes: uint64(len(record))}
}

// writeLink returns the reference for an entry with a link, and whether its payload lacks that.
func (w *pageWriter) writeLink(p *page, index int) (stored reference, isChanged bool) {
	unstored, stored := p.getLink(index)
	linked := p.getHandle(index)
	switch {
	case unstored != nil && p.entries[index].isExternal():
		if w.writesStubs {
			stored = w.appendStub(stubValue, p.getKey(index))
		} else {
			stored = w.appendRecord(unstored.data)
		}
		w.written = append(w.written, writtenPage{linked: linked, stored: stored})
	case unstored != nil && unstored.isEncoded:
		stored = w.writeEncodedPage(unstored, linked)
	case unstored != nil:
		stored = w.writePage(unstored, linked, true)
	case stored.oldestSegment < w.moves.firstSegment:
		return w.relocateTree(stored), true
	}
	return stored, linked != nil
}

func (w *pageWriter) relocateTree(stored reference) reference {
	if stored = w.moves.forwardReference(stored); stored.oldestSegment >= w.moves.firstSegment || w.err != nil {
		return stored
	}
	var moved reference
	var err error
	movedBytes, writtenBytes := w.movedBytes, w.writtenBytes
	if stored.treeBytes == uint64(stored.base.sizeBytes) {
		// The record has no links and no delta, so it stays as it is.
		if w.record, err = w.store.segments.readRecord(w.record, stored.base); err == nil {
			moved = w.appendRecord(w.record)
		}
	} else {
		var loaded *page
		link := w.store.findStoredPage(stored)
		if loaded, err = w.getPage(link); err == nil {
			moved = w.writePage(loaded, nil, link.inMemory != nil)
		}
	}
	w.err = cmp.Or(w.err, err)
	w.moved[stored.getIdentity()], w.movedBytes = moved, movedBytes+w.writtenBytes-writtenBytes
	return moved
}

// resolveLinks writes what lies below p. It returns a copy of p without handles, and the totals of its links.
func (w *pageWriter) resolveLinks(p *page) (resolved *page, below reference) {
	var references [maxPageEntries]reference
	var changedMask uint32
	below.oldestSegment = math.MaxUint32
	p.prefetchContent()
	p.prefetchHandles()
	w.announceRelocation(p)
	for index := range p.entries {
		if !p.entries[index].hasLink() {
			continue
		}
		stored, isChanged := w.writeLink(p, index)
		if references[index] = stored; isChanged {
			changedMask |= 1 << index
		}
		below.oldestSegment, below.treeBytes = min(below.oldestSegment, stored.oldestSegment), below.treeBytes+stored.treeBytes
	}
	if changedMask == 0 {
		return new(*p), below
	}
	resolved = &page{entries: slices.Clone(p.entries), hashes: p.hashes, isHashed: p.isHashed, base: p.base, height: p.height, wasWritten: p.wasWritten}
	if p.hasPooledData {
		// The cache would otherwise keep the entries and the data that share their object.
		resolved.hashes = slices.Clone(p.hashes)
	}
	data := w.payload[:0]
	for index := range resolved.entries {
		e := &resolved.entries[index]
		e.offset, e.baseIndex = uint32(len(data)), p.getBaseIndex(index)
		if changedMask>>index&1 == 0 {
			data = append(data, p.getData(index, index+1)...)
			continue
		}
		if data = append(data, p.getKey(index)...); e.isExternal() {
			data = append(data, p.getPayload(index)[:protocol.HashSize]...)
		}
		data = references[index].appendTo(data)
		e.payloadBytes, e.baseIndex = uint16(uint32(len(data))-e.offset)-e.keyBytes, noBaseIndex
	}
	w.payload, resolved.data = data, slices.Clone(data)
	return resolved, below
}

// planRecord returns the masks of p's record, and its base if a delta is the better choice.
func planRecord(p *page, firstSegment uint32) (masks recordMasks, base location) {
	if p.base.isZero() || p.base.segment < firstSegment {
		return newFullMasks(len(p.entries)), location{}
	}
	ownBytes := 0
	for index := range p.entries {
		if baseIndex := p.getBaseIndex(index); baseIndex != noBaseIndex {
			masks.keptMask |= 1 << baseIndex
		} else {
			masks.ownMask |= 1 << index
			ownBytes += len(p.getData(index, index+1))
		}
	}
	// A base that is mostly deleted would count as live.
	dataBytes := len(p.getData(0, len(p.entries)))
	maxBaseBytes := (dataBytes + len(p.entries)*protocol.HashSize) * 3 / 2
	if bits.OnesCount32(masks.ownMask)*deltaShareDivisor > len(p.entries) || 2*ownBytes > dataBytes || int(p.base.sizeBytes) > maxBaseBytes {
		return newFullMasks(len(p.entries)), location{}
	}
	return masks, p.base
}

// appendPageRecord takes a full record, or else a delta and the location of its base.
func (w *pageWriter) appendPageRecord(record []byte, base location) reference {
	stored := w.appendRecord(record)
	if base.isZero() {
		return stored
	}
	return reference{base: base, delta: stored.base, oldestSegment: base.segment, treeBytes: stored.treeBytes + uint64(base.sizeBytes)}
}

func (w *pageWriter) writeEncodedPage(p *page, linked *handle) reference {
	if !p.base.isZero() && p.base.segment < w.moves.firstSegment {
		loaded, err := w.readPage(childLink{inMemory: p})
		if err != nil {
			w.err = cmp.Or(w.err, err)
			return reference{}
		}
		return w.writePage(loaded, linked, false)
	}
	var stored reference
	if w.writesStubs {
		stored = w.appendPageStub(p.data)
	} else {
		stored = w.appendPageRecord(p.data, p.base)
	}
	w.written = append(w.written, writtenPage{linked: linked, stored: stored, replaced: p.origin})
	return stored
}

func (w *pageWriter) writePage(p *page, linked *handle, isCached bool) reference {
	resolved, below := w.resolveLinks(p)
	masks, base := planRecord(resolved, w.moves.firstSegment)
	w.encoded = appendRecord(w.encoded[:0], resolved, masks)
	stored := w.appendPageRecord(w.encoded, base)
	stored.oldestSegment, stored.treeBytes = min(stored.oldestSegment, below.oldestSegment), stored.treeBytes+below.treeBytes

	written := writtenPage{linked: linked, stored: stored, replaced: p.origin}
	if isCached {
		resolved.hasPooledData = false
		resolved.base, resolved.isBase = stored.base, resolved.isBase || base.isZero()
		resolved.origin, resolved.oldestSegment, written.cached = stored.getIdentity(), stored.oldestSegment, resolved
	}
	w.written = append(w.written, written)
	return stored
}

// publish frees the memory of the written pages. Their records must be readable.
func (w *pageWriter) publish() {
	s := w.store
	for index, written := range w.written {
		const lookahead = 8
		if index+lookahead < len(w.written) {
			s.cache.prefetchBucket(s.id, w.written[index+lookahead].replaced)
			s.cache.prefetchBucket(s.id, w.written[index+lookahead].stored.getIdentity())
			w.written[index+lookahead].linked.prefetch()
		}
		if !written.replaced.isZero() {
			s.cache.removePage(s.id, written.replaced)
		}
		if written.cached != nil {
			s.cache.addPage(s.id, written.cached)
		}
		if written.linked != nil {
			written.linked.stored = written.stored
			written.linked.unstored.Store(nil)
		}
	}
}
