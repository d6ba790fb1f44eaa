package store

import (
	"slices"
)

// The methods in this file change a page that serves as a draft. Its hashes are always parallel to its entries,
// and the flags tell which of them are valid.

func (p *page) resetDraft() {
	clear(p.handles)
	*p = page{entries: p.entries[:0], data: p.data[:0], hashes: p.hashes[:0], handles: p.handles[:0], isHashed: true}
}

func (p *page) growHashes() {
	p.hashes = slices.Grow(p.hashes, len(p.entries)-len(p.hashes))[:len(p.entries)]
}

// setHandles sets the handles from firstIndex on. No entry from there on has one yet.
func (p *page) setHandles(firstIndex int, handles ...*handle) {
	p.handles = append(append(p.handles, make([]*handle, firstIndex-len(p.handles))...), handles...)
}

func (p *page) updateSplit(index int) {
	if index > 0 {
		p.entries[index].split = findCriticalBit(p.getKey(index-1), p.getKey(index))
	}
}

// appendEntry adds an entry that is in no base, and returns its index.
func (p *page) appendEntry(key, payload []byte, height uint16, flags entryFlags) int {
	p.entries = append(p.entries, entry{
		offset: uint32(len(p.data)), keyBytes: uint16(len(key)), payloadBytes: uint16(len(payload)),
		height: height, baseIndex: noBaseIndex, flags: flags,
	})
	p.data = append(append(p.data, key...), payload...)
	p.growHashes()
	p.updateSplit(len(p.entries) - 1)
	return len(p.entries) - 1
}

// appendEntries adds the entries [start, end) of source, with their hashes and base indexes.
func (p *page) appendEntries(source *page, start, end int) {
	if start == end {
		return
	}
	// The unsigned difference may wrap around; the sums below are still exact.
	firstIndex, offsetChange := len(p.entries), uint32(len(p.data))-source.entries[start].offset
	p.entries = append(p.entries, source.entries[start:end]...)
	p.data = append(p.data, source.getData(start, end)...)
	added := p.entries[firstIndex:]
	for index := range added {
		e := &added[index]
		e.offset += offsetChange
		if source.isBase {
			e.baseIndex = uint8(start + index)
		}
		if !source.isHashed {
			if e.flags |= flagTouched; !e.isChild() {
				e.flags |= flagUnhashed
			}
		}
	}
	if p.growHashes(); source.isHashed || source.height > 1 {
		copy(p.hashes[firstIndex:], source.hashes[start:end])
	}
	if start < len(source.handles) {
		p.setHandles(firstIndex, source.handles[start:min(end, len(source.handles))]...)
	}
	p.updateSplit(firstIndex)
}

// appendChanges is appendEntries for entries that are new at this position.
func (p *page) appendChanges(source *page, start, end int) {
	p.appendEntries(source, start, end)
	for index := len(p.entries) - (end - start); index < len(p.entries); index++ {
		p.entries[index].flags |= flagTouched
		p.entries[index].baseIndex = noBaseIndex
	}
}

// copyEntries gives an empty page the entries [start, end) and their handles, but no hashes.
func (p *page) copyEntries(start, end int, target *page) {
	if target.height = 1; start == end {
		return
	}
	target.entries, target.data = append(target.entries, p.entries[start:end]...), append(target.data, p.getData(start, end)...)
	firstOffset := p.entries[start].offset
	for index := range target.entries {
		e := &target.entries[index]
		e.offset -= firstOffset
		e.flags &= flagExternal
		target.height = max(target.height, e.height+1)
	}
	if start < len(p.handles) {
		handles := p.handles[start:min(end, len(p.handles))]
		if slices.ContainsFunc(handles, func(linked *handle) bool { return linked != nil }) {
			target.handles = slices.Clone(handles)
		}
	}
}

func (p *page) cloneEntries(start, end int) *page {
	clone := &page{}
	if start < end {
		clone = allocatePage(end-start, len(p.getData(start, end)), 0)
	}
	p.copyEntries(start, end, clone)
	return clone
}
