package store

import (
	"github.com/maren-ledger/maren/internal/hashlanes"
	"github.com/maren-ledger/maren/protocol"
)

// maxPendingHashes keeps the pages whose hashes are pending in the processor's second-level cache.
const maxPendingHashes = 4096

// hashTags holds the constants of one chain's trie hashes.
type hashTags struct{ value, leaf, branch, emptyValueHash protocol.Hash }

func newHashTags(chain *protocol.Chain) *hashTags {
	return &hashTags{
		value: chain.GetTag(protocol.DomainTrieValue), leaf: chain.GetTag(protocol.DomainTrieLeaf),
		branch: chain.GetTag(protocol.DomainTrieBranch), emptyValueHash: chain.Hash(protocol.DomainTrieValue),
	}
}

// hashScheduler collects the hashes that new pages need, and computes them level by level, so that each
// batch holds many independent ones. A slot is an index of batch.Hashes. It is not safe for concurrent use.
type hashScheduler struct {
	tags   *hashTags
	batch  hashlanes.Batch[protocol.Hash]
	leaves []leafJob
	// keys holds those of the leaves, one after the other.
	keys []byte
	// branches holds the jobs of level n at index n-1. A job reads only results of lower levels; leaves have level 0.
	branches [][]branchJob
	pages    []pendingPage
	outputs  []hashOutput
}

// leafJob replaces the value's hash in its slot with the leaf's.
type leafJob struct{ slot, keyEnd int32 }

type branchJob struct{ slot, leftSlot, rightSlot int32 }

// pendingHash is valid once the jobs up to its level have run.
type pendingHash struct{ slot, level int32 }

// pendingPage receives the outputs up to outputEnd, and its handle the hash in topSlot. Either may be nil.
type pendingPage struct {
	hashes             []entryHashes
	linked             *handle
	topSlot, outputEnd int32
}

type hashOutput struct {
	slot     int32
	index    uint8
	isBranch bool
}

// pageJobs describes a page whose hashes are being scheduled. The masks have a bit for each entry.
type pageJobs struct {
	page                      *page
	touchedMask, unhashedMask uint32
	// keepsHashes means that the page's own hashes receive the results.
	keepsHashes bool
}

// newPageJobs takes the flags of p's entries from those of its draft.
func newPageJobs(p *page, drafted []entry, keepsHashes bool) pageJobs {
	jobs := pageJobs{page: p, keepsHashes: keepsHashes}
	for index := range drafted {
		jobs.touchedMask |= uint32(drafted[index].flags/flagTouched&1) << index
		jobs.unhashedMask |= uint32(drafted[index].flags/flagUnhashed&1) << index
	}
	return jobs
}

// markAllEntries schedules every hash that a page without isHashed lacks.
func (j *pageJobs) markAllEntries() {
	for index := range j.page.entries {
		if j.touchedMask |= 1 << index; !j.page.entries[index].isChild() {
			j.unhashedMask |= 1 << index
		}
	}
}

// schedulePage delivers the hash of the page's top to linked, which may be nil. It needs the page itself no longer.
func (h *hashScheduler) schedulePage(jobs *pageJobs, linked *handle) {
	if len(jobs.page.entries) == 0 {
		return
	}
	top := h.scheduleSubtree(jobs, 0, len(jobs.page.entries))
	pending := pendingPage{linked: linked, topSlot: top.slot, outputEnd: int32(len(h.outputs))}
	if jobs.keepsHashes {
		pending.hashes = jobs.page.hashes
	}
	if linked != nil {
		// At level 0 nothing below the top branch has changed.
		linked.hash, linked.pending = h.batch.Hashes[top.slot], top
	}
	if h.pages = append(h.pages, pending); len(h.batch.Hashes) >= maxPendingHashes {
		h.flush()
	}
}

func (h *hashScheduler) addSlot(initial *protocol.Hash) int32 {
	h.batch.Hashes = append(h.batch.Hashes, *initial)
	return int32(len(h.batch.Hashes) - 1)
}

func (h *hashScheduler) scheduleSubtree(jobs *pageJobs, start, end int) (result pendingHash) {
	p, output := jobs.page, hashOutput{index: uint8(start)}
	if end-start == 1 {
		if jobs.unhashedMask>>start&1 == 0 {
			return pendingHash{slot: h.addSlot(&p.hashes[start].own)}
		}
		result = h.scheduleEntry(p, start)
	} else {
		middle := p.findMiddle(start, end)
		if jobs.touchedMask>>start&(1<<(end-start)-1) == 0 {
			return pendingHash{slot: h.addSlot(&p.hashes[middle].branch)}
		}
		left, right := h.scheduleSubtree(jobs, start, middle), h.scheduleSubtree(jobs, middle, end)
		level := max(left.level, right.level)
		if int(level) == len(h.branches) {
			h.branches = append(h.branches, nil)
		}
		result, output = pendingHash{slot: h.addSlot(&protocol.Hash{}), level: level + 1}, hashOutput{index: uint8(middle), isBranch: true}
		h.branches[level] = append(h.branches[level], branchJob{result.slot, left.slot, right.slot})
	}
	if output.slot = result.slot; jobs.keepsHashes {
		h.outputs = append(h.outputs, output)
	}
	return result
}

func (h *hashScheduler) scheduleEntry(p *page, index int) pendingHash {
	e := &p.entries[index]
	if e.isChild() {
		if linked := p.handles[index]; linked.pending.level == 0 {
			return pendingHash{slot: h.addSlot(&linked.hash)}
		}
		return p.handles[index].pending
	}
	slot := h.addSlot(&h.tags.emptyValueHash)
	if payload := p.getPayload(index); e.isExternal() {
		h.batch.Hashes[slot] = protocol.Hash(payload)
	} else if len(payload) > 0 {
		h.batch.AddMessage(slot, &h.tags.value, nil, payload)
	}
	h.keys = append(h.keys, p.getKey(index)...)
	h.leaves = append(h.leaves, leafJob{slot, int32(len(h.keys))})
	return pendingHash{slot: slot}
}

// flush computes and delivers all scheduled hashes.
func (h *hashScheduler) flush() {
	h.batch.Flush()
	hashes, keyStart := h.batch.Hashes, int32(0)
	for _, job := range h.leaves {
		h.batch.AddMessage(job.slot, &h.tags.leaf, &hashes[job.slot], h.keys[keyStart:job.keyEnd])
		keyStart = job.keyEnd
	}
	h.batch.Flush()
	for level := 0; level < len(h.branches) && len(h.branches[level]) > 0; level++ {
		for _, job := range h.branches[level] {
			h.batch.AddMessage(job.slot, &h.tags.branch, &hashes[job.leftSlot], hashes[job.rightSlot][:])
		}
		h.batch.Flush()
		h.branches[level] = h.branches[level][:0]
	}
	outputStart := int32(0)
	for _, pending := range h.pages {
		for _, output := range h.outputs[outputStart:pending.outputEnd] {
			if target := &pending.hashes[output.index]; output.isBranch {
				target.branch = hashes[output.slot]
			} else {
				target.own = hashes[output.slot]
			}
		}
		if outputStart = pending.outputEnd; pending.linked != nil {
			pending.linked.hash, pending.linked.pending = hashes[pending.topSlot], pendingHash{}
		}
	}
	clear(h.pages)
	h.batch.Hashes, h.leaves, h.keys, h.pages, h.outputs = hashes[:0], h.leaves[:0], h.keys[:0], h.pages[:0], h.outputs[:0]
}

// computeHashedCopy returns a copy of p with all hashes.
func (h *hashScheduler) computeHashedCopy(p *page) *page {
	hashed := *p
	hashed.hashes, hashed.isHashed = make([]entryHashes, len(p.entries)), true
	copy(hashed.hashes, p.hashes)
	jobs := pageJobs{page: &hashed, keepsHashes: true}
	jobs.markAllEntries()
	h.schedulePage(&jobs, nil)
	h.flush()
	return &hashed
}
