package store

import (
	"bytes"
	"slices"
)

// group is the top page of a subtree of a draft, once everything below it has been divided into pages.
type group struct {
	height, entryCount uint16
}

// partition divides a draft into pages so that the result has the least height. Bottom up, a branch joins the
// top pages of its sides if they are equally high and fit into one, and otherwise makes the lower one a child.
type partition struct {
	applier *applier
	draft   *page
	// source is the page that the draft replaces.
	source *page
	// groups holds each branch's group at the index of its middle entry.
	groups []group
}

// emitPages appends the subtree with the entries [start, end) of draft to output: as one entry if its top page is
// at most maxHeight high, and otherwise as that page's entries.
func (a *applier) emitPages(draft *page, start, end int, source *page, maxHeight uint16, output *page) {
	if end-start < 2 {
		output.appendChanges(draft, start, end)
		return
	}
	p := partition{applier: a, draft: draft, source: source}
	if height := draft.entries[start].height + 1; height <= maxHeight && p.isOnePage(start, end) {
		p.appendPage(draft, start, end, output)
		return
	}
	a.groups = slices.Grow(a.groups[:0], end)[:end]
	p.groups = a.groups
	p.measureSubtree(start, end)
	p.emitSubtree(start, end, maxHeight, output)
}

func (p *partition) isOnePage(start, end int) bool {
	height := p.draft.entries[start].height
	return p.fitsPage(start, end, group{height + 1, uint16(min(end-start, maxPageEntries+1))}) &&
		!slices.ContainsFunc(p.draft.entries[start:end], func(e entry) bool { return e.height != height })
}

func (p *partition) fitsPage(start, end int, joined group) bool {
	limits := &p.applier.store.limits
	return int(joined.entryCount) <= limits.maxPageEntries && (joined.height > 1 || len(p.draft.getData(start, end)) <= maxLeafBytes)
}

func (p *partition) measureSubtree(start, end int) group {
	if end-start == 1 {
		return group{p.draft.entries[start].height + 1, 1}
	}
	middle := p.draft.findMiddle(start, end)
	joined, other := p.measureSubtree(start, middle), p.measureSubtree(middle, end)
	if joined.height < other.height {
		joined, other = other, joined
	}
	if other.height < joined.height {
		other.entryCount = 1
	}
	if joined.entryCount += other.entryCount; !p.fitsPage(start, end, joined) {
		joined = group{joined.height + 1, 2}
	}
	p.groups[middle] = joined
	return joined
}

func (p *partition) emitSubtree(start, end int, maxHeight uint16, output *page) {
	if end-start == 1 {
		output.appendChanges(p.draft, start, end)
		return
	}
	middle := p.draft.findMiddle(start, end)
	top := p.groups[middle]
	switch {
	case top.height > maxHeight:
		p.emitSubtree(start, middle, top.height-1, output)
		p.emitSubtree(middle, end, top.height-1, output)
	case int(top.entryCount) == end-start:
		p.appendPage(p.draft, start, end, output)
	default:
		nested := &p.applier.pushFrame().draft
		p.emitSubtree(start, end, top.height-1, nested)
		p.appendPage(nested, 0, len(nested.entries), output)
		p.applier.popFrame()
	}
}

// appendPage makes a page of the entries [start, end) of draft, and appends its entry to output.
func (p *partition) appendPage(draft *page, start, end int, output *page) {
	a, drafted := p.applier, draft.entries[start:end]
	var linked *handle
	switch {
	case slices.ContainsFunc(drafted, func(e entry) bool { return e.isChild() }):
		linked = newHandle(draft.cloneEntries(start, end))
		linked.unstored.Load().hashes = slices.Clone(draft.hashes[start:end])
	case p.source.wasWritten || slices.ContainsFunc(drafted, func(e entry) bool { return e.isExternal() }):
		linked = acquireRowPage(draft, start, end)
	}
	// Most pages of rows are written once and then not for a long time. Such a page keeps only its record.
	created, isEncoded := &a.draftPart, linked == nil
	if isEncoded {
		*created = page{entries: drafted, data: draft.data, hashes: draft.hashes[start:end]}
	} else {
		created = linked.unstored.Load()
		created.isHashed, created.wasWritten = true, true
	}
	if draft == p.draft && end-start == len(draft.entries) {
		created.base = p.source.base
	}
	// A page that inherited a retired segment from its parent would pass it back, and so pin it for ever.
	created.origin, created.oldestSegment = p.source.origin, min(p.source.oldestSegment, a.oldestNewSegment)
	if isEncoded || created.oldestSegment < a.moves.firstSegment {
		a.forwardLinks(created)
	}
	if isEncoded {
		linked = newHandle(a.encodePage(created))
	}
	jobs := newPageJobs(created, drafted, !isEncoded)
	a.linkPage(&jobs, linked, output)
}

// encodePage returns the encoded form of a page without links.
func (a *applier) encodePage(p *page) *page {
	masks, base := planRecord(p, a.moves.firstSegment)
	a.record = appendRecord(a.record[:0], p, masks)
	return &page{data: slices.Clone(a.record), base: base, origin: p.origin, oldestSegment: p.oldestSegment, height: 1, isEncoded: true}
}

// linkPage appends the entry of a new page to output.
func (a *applier) linkPage(jobs *pageJobs, linked *handle, output *page) {
	kept, middle := linked.unstored.Load(), jobs.page.findMiddle(0, len(jobs.page.entries))
	a.separator = appendSeparator(a.separator[:0], jobs.page.getKey(middle), jobs.page.entries[middle].split)
	output.setHandles(output.appendEntry(a.separator, nil, kept.height, flagTouched|flagUnhashed), linked)
	a.addedBytes, linked.sequence = a.addedBytes+kept.computeSizeBytes(), a.sequence
	a.hasher.schedulePage(jobs, linked)
}

// replacesChild reports whether the edit changes nothing about a child page's entry but its handle and hash.
func (e *edit) replacesChild(source *page) bool {
	if !e.isRecursive || e.resultEnd-e.resultStart != 1 {
		return false
	}
	replacement := &e.results.entries[e.resultStart]
	return replacement.height == source.entries[e.start].height && replacement.flags&flagUnhashed != 0 &&
		bytes.Equal(e.results.getKey(e.resultStart), source.getKey(e.start))
}
