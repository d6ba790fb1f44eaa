package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A read that waits for the disk takes four times the CPU time of one that was announced in a batch, and ten times
// the wall time. The code in this file announces reads. It affects no result.
const (
	// diskReadDuration is above a read from the page cache, and below one from the disk.
	diskReadDuration = 40 * time.Microsecond
	// Rarer slow reads are taken for preemptions.
	maxReadsPerSlowRead = 32
	// Announcements start at the third slow read, and end at most 1,000 reads after the last.
	minSlowReadScore, maxSlowReadScore = 2 * maxReadsPerSlowRead, 32 * maxReadsPerSlowRead
	// maxReadaheadBytes is the default of the kernel's limit for one request.
	maxReadaheadBytes = 128 << 10
	// preloadStepBytes bounds the reads of a retired segment behind which those of a round can queue.
	preloadStepBytes = 512 << 10
)

func (s *segmentSet) announceRead(at location) {
	file := s.getFiles()[at.segment]
	if file == nil {
		return
	}
	// The read itself reports any error.
	_ = s.cache.useFile(file, func(opened vfs.File) {
		for offset, end := int64(at.offset), int64(at.offset)+int64(at.sizeBytes); offset < end; offset += maxReadaheadBytes {
			_ = opened.Prefetch(offset, min(end-offset, maxReadaheadBytes))
		}
	})
}

// preloadSegment reads a segment into the kernel's page cache. It waits for each step before it announces the next.
func (s *segmentSet) preloadSegment(segment segmentInfo) {
	file, lastByte := s.getFiles()[segment.Number], make([]byte, 1)
	for offset := uint32(0); file != nil && offset < segment.SizeBytes; offset += preloadStepBytes {
		sizeBytes := min(preloadStepBytes, segment.SizeBytes-offset)
		s.announceRead(location{segment: segment.Number, offset: offset, sizeBytes: sizeBytes})
		// The relocation itself reports any error.
		_ = s.cache.useFile(file, func(opened vfs.File) { _, _ = opened.ReadAt(lastByte, int64(offset+sizeBytes-1)) })
	}
}

// readahead joins adjacent reads into one announcement.
type readahead struct {
	segments *segmentSet
	pending  location
}

func (r *readahead) addLink(link childLink) {
	if link.inMemory == nil {
		r.addRead(link.stored.base)
		r.addRead(link.stored.delta)
	} else if link.inMemory.isEncoded {
		r.addRead(link.inMemory.base)
	}
}

func (r *readahead) addRead(at location) {
	if at.isZero() {
		return
	}
	if gap := at.offset - (r.pending.offset + r.pending.sizeBytes); at.segment == r.pending.segment && gap < diskBlockBytes {
		r.pending.sizeBytes += gap + at.sizeBytes
		return
	}
	r.flush()
	r.pending = at
}

func (r *readahead) flush() {
	if !r.pending.isZero() {
		r.segments.announceRead(r.pending)
		r.pending = location{}
	}
}

// announceScan announces the links of parent from firstIndex on, once a read has loaded enough pages to be a scan.
func (l *loader) announceScan(parent *page, firstIndex int) {
	if l.cacheAllowance > 0 || parent == l.announcedPage {
		return
	}
	l.announcedPage = parent
	reads := readahead{segments: &l.store.segments}
	for index := firstIndex; index < len(parent.entries); index++ {
		if e := &parent.entries[index]; e.height == 1 || e.isExternal() {
			reads.addLink(l.store.findChild(parent, index))
		}
	}
	reads.flush()
}

// announceRelocation announces the records below p that a flush reads to retire segments. A page above the rows has
// few of those, so its parent announces them together with those of its siblings.
func (w *pageWriter) announceRelocation(p *page) {
	if p.height < 3 || p.oldestSegment >= w.moves.firstSegment || !w.store.segments.monitor.areReadsSlow() {
		return
	}
	reads := readahead{segments: &w.store.segments}
	w.announceRetiredLinks(p, &reads)
	reads.flush()
	for index := range p.entries {
		if p.entries[index].height != 2 {
			continue
		}
		if link := w.store.findChild(p, index); w.needsRetiredSegment(link) {
			// The relocation itself reports any error.
			if child, err := w.getPage(link); err == nil {
				w.announceRetiredLinks(child, &reads)
			}
		}
	}
	reads.flush()
}

func (w *pageWriter) announceRetiredLinks(p *page, reads *readahead) {
	for index := range p.entries {
		if p.entries[index].hasLink() {
			if link := w.store.findChild(p, index); w.needsRetiredSegment(link) {
				reads.addLink(link)
			}
		}
	}
}

func (w *pageWriter) needsRetiredSegment(link childLink) bool {
	if link.isUnstored() {
		return link.inMemory.oldestSegment < w.moves.firstSegment
	}
	return w.moves.forwardReference(link.stored).oldestSegment < w.moves.firstSegment
}

// readMonitor tells whether the latest reads of a store have waited for the disk. It is safe for concurrent use.
type readMonitor struct {
	// score rises by maxReadsPerSlowRead with each slow read, and falls by 1 with any other. A lost update is harmless.
	score atomic.Int32
}

func (m *readMonitor) recordRead(duration time.Duration) {
	if score := m.score.Load(); duration >= diskReadDuration {
		m.score.Store(min(score+maxReadsPerSlowRead, maxSlowReadScore))
	} else if score > 0 {
		m.score.Store(score - 1)
	}
}

func (m *readMonitor) areReadsSlow() bool { return m.score.Load() > minSlowReadScore }

// announcement is shared by all goroutines that insert one set of changes into top.
type announcement struct {
	top    *page
	isDone atomic.Bool
}

// announceChangesIfSlow acts at most once for a set of changes.
func (a *applier) announceChangesIfSlow() {
	m := a.announcement
	if !a.store.segments.monitor.areReadsSlow() || m.isDone.Load() || m.isDone.Swap(true) {
		return
	}
	type target struct {
		link       childLink
		start, end int
	}
	// Each pass announces one level of the trie, and the next one waits for its inner pages.
	reads := readahead{segments: &a.store.segments}
	for level := []target{{link: childLink{inMemory: m.top}, end: len(a.changes.entries)}}; len(level) > 0; reads.flush() {
		var nextLevel []target
		for _, parent := range level {
			source, err := a.getPage(parent.link)
			if err != nil {
				a.err = err
				return
			}
			if source != parent.link.inMemory {
				a.cachePage(parent.link, source)
			}
			for start := parent.start; start < parent.end; {
				planned := a.planEdit(source, start, parent.end)
				if start = planned.changeEnd; !planned.isRecursive {
					continue
				}
				link := a.store.findChild(source, planned.start)
				if reads.addLink(link); source.entries[planned.start].height > 1 {
					nextLevel = append(nextLevel, target{link, planned.changeStart, planned.changeEnd})
				}
			}
		}
		level = nextLevel
	}
}
