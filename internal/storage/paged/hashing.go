package paged

import (
	"github.com/maren-ledger/maren/internal/storage/hashlanes"
	"github.com/maren-ledger/maren/protocol"
)

// These limits keep the pages whose hashes are pending in the processor's second-level cache.
const (
	maxPendingJobs  = 2048
	maxScratchPages = 64
)

// hashTags holds the constants of one chain's trie hashes.
type hashTags struct{ value, leaf, branch, emptyValueHash protocol.Hash }

func newHashTags(chain *protocol.Chain) *hashTags {
	return &hashTags{
		value: chain.GetTag(protocol.DomainTrieValue), leaf: chain.GetTag(protocol.DomainTrieLeaf),
		branch: chain.GetTag(protocol.DomainTrieBranch), emptyValueHash: chain.Hash(protocol.DomainTrieValue),
	}
}

// hashScheduler collects the hashes that new pages need, and computes them level by level, so that each
// batch holds many independent ones. It is not safe for concurrent use.
type hashScheduler struct {
	tags   *hashTags
	batch  hashlanes.Batch
	leaves []leafJob
	// branches holds the jobs of level n at index n-1. A job reads only results of lower levels; leaves have level 0.
	branches [][]branchJob
	copies   []copyJob
	jobCount int
	// The first scratchCount of scratchPages are in use until the next flush.
	scratchPages []*page
	scratchCount int
}

// leafJob replaces the value's hash in hash with the leaf's.
type leafJob struct {
	hash *protocol.Hash
	key  []byte
}

type branchJob struct{ destination, left, right *protocol.Hash }

type copyJob struct {
	destination *protocol.Hash
	source      *handle
}

// pageJobs describes a page whose hashes are being scheduled. The masks have a bit for each entry.
type pageJobs struct {
	page *page
	// pendingMask marks the child pages whose hashes come from their handles.
	touchedMask, pendingMask uint32
}

// acquireScratchPage returns an empty draft that is valid until the next flush.
func (h *hashScheduler) acquireScratchPage() *page {
	if h.scratchCount == len(h.scratchPages) {
		h.scratchPages = append(h.scratchPages, &page{})
	}
	scratch := h.scratchPages[h.scratchCount]
	h.scratchCount++
	scratch.resetDraft()
	return scratch
}

// scheduleEntries takes the flags of p's entries from those of its draft.
func (h *hashScheduler) scheduleEntries(p *page, drafted []entry) pageJobs {
	jobs := pageJobs{page: p}
	for index := range drafted {
		if flags := drafted[index].flags; flags&(flagTouched|flagUnhashed) != 0 {
			h.scheduleEntry(&jobs, index, flags)
		}
	}
	return jobs
}

// scheduleEntry records what flags say about one entry.
func (h *hashScheduler) scheduleEntry(jobs *pageJobs, index int, flags entryFlags) {
	if flags&flagTouched != 0 {
		jobs.touchedMask |= 1 << index
	}
	if flags&flagUnhashed == 0 {
		return
	}
	e, hash := &jobs.page.entries[index], &jobs.page.hashes[index].own
	if e.isChild() {
		jobs.pendingMask |= 1 << index
		h.copies = append(h.copies, copyJob{hash, jobs.page.handles[index]})
		return
	}
	switch payload := jobs.page.getPayload(index); {
	case e.isExternal():
		*hash = protocol.Hash(payload)
	case len(payload) == 0:
		*hash = h.tags.emptyValueHash
	default:
		h.batch.AddMessage(hash, &h.tags.value, nil, payload)
	}
	h.leaves = append(h.leaves, leafJob{hash, jobs.page.getKey(index)})
	h.jobCount++
}

// scheduleBranches completes a page with at least two entries, and delivers its hash to linked.
func (h *hashScheduler) scheduleBranches(jobs *pageJobs, linked *handle) {
	hash, level := h.scheduleSubtree(jobs, 0, len(jobs.page.hashes))
	if linked.pendingLevel = level; level == 0 {
		linked.hash = *hash
		return
	}
	topJobs := h.branches[level-1]
	topJobs[len(topJobs)-1].destination = &linked.hash
	h.copies = append(h.copies, copyJob{hash, linked})
}

func (h *hashScheduler) scheduleSubtree(jobs *pageJobs, start, end int) (hash *protocol.Hash, level int32) {
	if end-start == 1 {
		if jobs.pendingMask>>start&1 != 0 {
			linked := jobs.page.handles[start]
			return &linked.hash, linked.pendingLevel
		}
		return &jobs.page.hashes[start].own, 0
	}
	middle := jobs.page.findMiddle(start, end)
	hash = &jobs.page.hashes[middle].branch
	if jobs.touchedMask>>start&(1<<(end-start)-1) == 0 {
		return hash, 0
	}
	left, leftLevel := h.scheduleSubtree(jobs, start, middle)
	right, rightLevel := h.scheduleSubtree(jobs, middle, end)
	level = max(leftLevel, rightLevel)
	if int(level) == len(h.branches) {
		h.branches = append(h.branches, nil)
	}
	h.branches[level] = append(h.branches[level], branchJob{hash, left, right})
	h.jobCount++
	return hash, level + 1
}

func (h *hashScheduler) flushIfFull() {
	if h.jobCount >= maxPendingJobs || h.scratchCount >= maxScratchPages {
		h.flush()
	}
}

// flush computes all scheduled hashes.
func (h *hashScheduler) flush() {
	h.batch.Flush()
	for _, job := range h.leaves {
		h.batch.AddMessage(job.hash, &h.tags.leaf, job.hash, job.key)
	}
	h.batch.Flush()
	for index, jobs := range h.branches {
		if len(jobs) == 0 {
			break
		}
		for _, job := range jobs {
			h.batch.AddMessage(job.destination, &h.tags.branch, job.left, job.right[:])
		}
		h.batch.Flush()
		clear(jobs)
		h.branches[index] = jobs[:0]
	}
	for _, job := range h.copies {
		*job.destination, job.source.pendingLevel = job.source.hash, 0
	}
	clear(h.leaves)
	clear(h.copies)
	h.leaves, h.copies, h.scratchCount, h.jobCount = h.leaves[:0], h.copies[:0], 0, 0
}

// computeHashedCopy returns a copy of p with all hashes.
func (h *hashScheduler) computeHashedCopy(p *page) *page {
	hashed := *p
	hashed.hashes, hashed.isHashed = make([]entryHashes, len(p.entries)), true
	copy(hashed.hashes, p.hashes)
	jobs := pageJobs{page: &hashed}
	for index := range p.entries {
		if p.entries[index].isChild() {
			h.scheduleEntry(&jobs, index, flagTouched)
		} else {
			h.scheduleEntry(&jobs, index, flagTouched|flagUnhashed)
		}
	}
	if len(p.entries) > 1 {
		h.scheduleSubtree(&jobs, 0, len(p.entries))
	}
	h.flush()
	return &hashed
}
