package store

import (
	"errors"
	"slices"
	"time"
)

// Cleaning retires the oldest segments: a flush rewrites the records that its version has in them. Every
// reference names the oldest segment of its subtree, so the flush finds those records without any other index.
const (
	// Cleaning starts once the segments hold this many percent of the live bytes, plus limits.minSegmentBytes.
	maxSpacePercent = 175
	// A flush retires up to cleaningPace times the bytes of new records. A pass over segments without garbage
	// therefore lets the files grow by a quarter of the live bytes, to twice those.
	cleaningPace = 4
	// A segment takes about this part of the live bytes.
	segmentShareDivisor = 64
	maxSegmentBytes     = 64 << 20
)

// relocations tells where the latest flushes have moved records. It is immutable.
//
// The versions above a flushed one still have its old references. They remain valid, since those versions pin
// their segments, and a flush would relocate them again. Forwarding saves that work and frees the segments.
type relocations struct {
	// firstSegment is the oldest one that is not retired.
	firstSegment uint32
	// moved maps a reference's identity to its replacement. The older map comes first.
	moved [2]map[location]reference
}

func (r *relocations) forwardReference(stored reference) reference {
	for _, moved := range r.moved {
		if replacement, found := moved[stored.getIdentity()]; found {
			stored = replacement
		}
	}
	return stored
}

// refreshPage returns p, or an equal page that refers to fewer retired segments.
func (a *applier) refreshPage(p *page) *page {
	if p.oldestSegment >= a.moves.firstSegment {
		return p
	}
	refreshed := *p
	refreshed.handles = slices.Clone(p.handles)
	a.forwardLinks(&refreshed)
	return &refreshed
}

// forwardLinks changes a page that is not shared yet, and recomputes its oldestSegment.
func (a *applier) forwardLinks(p *page) {
	p.oldestSegment = a.oldestNewSegment
	if p.base.segment < a.moves.firstSegment || p.base.isZero() {
		p.base = location{}
	} else {
		p.oldestSegment = min(p.oldestSegment, p.base.segment)
	}
	p.prefetchHandles()
	for index := range p.entries {
		if !p.entries[index].hasLink() {
			continue
		}
		unstored, stored := p.getLink(index)
		if unstored != nil {
			stored.oldestSegment = unstored.oldestSegment
		} else if stored.oldestSegment < a.moves.firstSegment {
			if forwarded := a.moves.forwardReference(stored); forwarded != stored {
				p.handles = append(p.handles, make([]*handle, len(p.entries)-len(p.handles))...)
				stored, p.handles[index] = forwarded, &handle{stored: forwarded}
			}
		}
		p.oldestSegment = min(p.oldestSegment, stored.oldestSegment)
	}
}

func sumSegmentBytes(segments []segmentInfo) (sizeBytes uint64) {
	for _, segment := range segments {
		sizeBytes += uint64(segment.SizeBytes)
	}
	return sizeBytes
}

// computeExcessBytes returns by how much the segments exceed their limit. It requires s.flushMutex.
func (s *Store) computeExcessBytes() uint64 {
	sizeBytes, maxBytes := sumSegmentBytes(s.writer.segments), s.liveBytes*maxSpacePercent/100+uint64(s.limits.minSegmentBytes)
	return sizeBytes - min(sizeBytes, maxBytes)
}

// countExcessSegments returns the number of segments that the next flush retires to save space.
func (s *Store) countExcessSegments() (count int) {
	if !s.cleansSegments {
		return 0
	}
	// About half of the bytes in an old segment are garbage.
	retiredBytes := min(2*s.computeExcessBytes(), max(1, cleaningPace*s.lastFlushBytes))
	for segments := s.writer.segments; count < len(segments) && sumSegmentBytes(segments[:count]) < retiredBytes; {
		count++
	}
	return count
}

// RewriteFiles makes the committed version durable, and moves its records out of the files that were started
// before createdBefore. Those files hold every byte of the rows that the versions durable by then had deleted or
// overwritten. It removes them, except that it leaves those that a retained version needs to a later flush.
// It works in steps between which commits proceed.
func (s *Store) RewriteFiles(createdBefore time.Time) error {
	// A segment that the rewrite itself starts is never old, whatever the clock says.
	endNumber := s.writer.activeNumber.Load()
	isOld := func(segment segmentInfo) bool {
		return segment.Number <= endNumber && segment.CreationUnixNs < createdBefore.UnixNano()
	}
	for hasMore := true; hasMore; {
		if err := s.flushLatest(func() (count int) {
			segments := s.writer.segments
			// The clock may have been set back, so the last old segment decides.
			for index, segment := range segments {
				if isOld(segment) {
					count = index + 1
				}
			}
			oldCount := count
			for count > 1 && sumSegmentBytes(segments[:count]) > maxSegmentBytes {
				count--
			}
			hasMore = count < oldCount
			return count
		}); err != nil {
			return err
		}
	}
	return nil
}

// RewriteOldestFile is one step of RewriteFiles. It returns the size of the file that it has retired, or 0 if none is
// that old, and the time of the oldest file that remains.
func (s *Store) RewriteOldestFile(createdBefore time.Time) (retiredBytes uint64, oldestTime time.Time, err error) {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err := s.checkWritable(); err != nil {
		return 0, time.Time{}, err
	}
	if len(s.writer.segments) > 0 && findOldestTime(s.writer.segments).Before(createdBefore) {
		retiredBytes = max(1, uint64(s.writer.segments[0].SizeBytes))
		err = s.flushLocked(1)
	}
	return retiredBytes, findOldestTime(slices.Concat(s.retired, s.writer.segments)), err
}

// findOldestTime checks every segment, since the clock may have been set back. It returns at most the current time.
func findOldestTime(segments []segmentInfo) time.Time {
	oldestUnixNs := time.Now().UnixNano()
	for _, segment := range segments {
		oldestUnixNs = min(oldestUnixNs, segment.CreationUnixNs)
	}
	return time.Unix(0, oldestUnixNs)
}

// LimitFileTimes makes the existing files count as started no later than limit. The next commit stores that.
func (s *Store) LimitFileTimes(limit time.Time) {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	for index := range s.writer.segments {
		segment := &s.writer.segments[index]
		segment.CreationUnixNs = min(segment.CreationUnixNs, limit.UnixNano())
	}
}

// retireSegments takes the oldest count segments from the next head. It requires s.flushMutex.
func (s *Store) retireSegments(count int) (firstSegment uint32) {
	w := &s.writer
	if count > 0 && count == len(w.segments) {
		w.closeSegment()
	}
	for _, segment := range w.segments[:count] {
		s.segments.preloadSegment(segment)
	}
	s.retired, w.segments = append(s.retired, w.segments[:count]...), w.segments[count:]
	if len(w.segments) == 0 {
		return w.activeNumber.Load()
	}
	return w.segments[0].Number
}

// removeRetiredSegments removes those that no view needs. It requires s.flushMutex and a durable head without them.
func (s *Store) removeRetiredSegments() (err error) {
	retiredCount := len(s.retired)
	s.retired = slices.DeleteFunc(s.retired, func(segment segmentInfo) bool {
		if s.isSegmentPinned(segment.Number) {
			return false
		}
		err = errors.Join(err, s.segments.removeSegment(segment.Number))
		return true
	})
	if len(s.retired) < retiredCount && err == nil {
		// A power loss must not bring erased bytes back.
		return s.segments.syncDirectory()
	}
	return err
}

func (s *Store) isSegmentPinned(number uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for pinning := range s.views {
		if pinning.top.oldestSegment <= number && number <= pinning.newestSegment {
			return true
		}
	}
	return false
}
