package store

import (
	"cmp"
	"fmt"
	"math"
)

// Commit makes v the newest committed version, together with its uncommitted ancestors. v must be that version
// or descend from it. The commit is not durable, except that it flushes once the committed versions hold
// Options.PageCacheBytes. It may run concurrently with Apply and reads. The caller keeps its reference to v.
func (s *Store) Commit(v *Version) error {
	unflushedBytes, err := s.setLatest(v)
	if err != nil || unflushedBytes < s.limits.maxUnflushedBytes {
		return err
	}
	return s.Flush()
}

// CommitDurably has the effect of Commit and Flush.
func (s *Store) CommitDurably(v *Version) error {
	if _, err := s.setLatest(v); err != nil {
		return err
	}
	return s.Flush()
}

func (s *Store) setLatest(v *Version) (unflushedBytes int, err error) {
	s.mutex.Lock()
	defer s.unlockAndRecycle()
	if s.isClosed {
		return 0, ErrClosed
	} else if s.failure != nil {
		return 0, s.failure
	}
	v.assertReferenced()
	if !v.origin.descendsFrom(s.latest.origin) {
		return 0, fmt.Errorf("commit: version_number=%d does not descend from committed_number=%d", v.number, s.latest.number)
	}
	v.referenceCount++
	s.latest.dropReference()
	s.latest = v
	return v.origin.pageByteCount - s.durableOrigin.pageByteCount, nil
}

// Flush makes every commit durable that returned before the call.
func (s *Store) Flush() error { return s.flushLatest(s.countExcessSegments) }

// flushLatest calls countRetired under s.flushMutex, for the number of segments to retire.
func (s *Store) flushLatest(countRetired func() int) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err := s.checkWritable(); err != nil {
		return err
	}
	return s.flushLocked(countRetired())
}

// flushLocked requires s.flushMutex. After a failure the store accepts no writes, and its files hold the
// previous durable version or the new one.
func (s *Store) flushLocked(retiredCount int) error {
	s.mutex.Lock()
	v := s.latest
	v.referenceCount++
	top, isDurable := v.view.top, v.origin == s.durableOrigin
	s.mutex.Unlock()

	var err error
	if !isDurable || retiredCount > 0 || s.isRestoreChanged {
		err = s.writeVersion(v, top, retiredCount)
	}
	v.Release()
	if err == nil {
		err = s.removeRetiredSegments()
	}
	usage := s.measureDiskUsage()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usage = usage; err != nil {
		s.failure = fmt.Errorf("flush store: version_number=%d: %w", v.number, err)
	}
	return s.failure
}

func (s *Store) newPageWriter(firstSegment uint32) *pageWriter {
	s.writer.maxSegmentBytes = uint32(min(maxSegmentBytes, max(uint64(s.limits.minSegmentBytes), s.liveBytes/segmentShareDivisor, s.lastFlushBytes)))
	// Only flushes replace s.moves, so s.flushMutex suffices to read it.
	return &pageWriter{
		loader: acquireLoader(s), output: &s.writer,
		moves: relocations{firstSegment: firstSegment, moved: s.moves.moved}, moved: map[location]reference{},
	}
}

func (s *Store) writeVersion(v *Version, top *page, retiredCount int) error {
	w := s.newPageWriter(s.retireSegments(retiredCount))
	defer w.release()
	storedTop, below := w.resolveLinks(top)
	if err := cmp.Or(w.err, s.writer.sync()); err != nil {
		return err
	}
	nextSegment := s.writer.activeNumber.Load()
	if s.writer.file != nil {
		nextSegment++
	}
	if err := writeHead(s.segments.fs, s.segments.directory, head{
		ChainID: s.chain.ID(), Number: v.number, Top: appendRecord(nil, storedTop, newFullMasks(len(top.entries))),
		Segments: s.writer.segments, NextSegment: nextSegment, Restore: s.restore,
	}); err != nil {
		return err
	}
	w.publish()
	s.liveBytes, s.lastFlushBytes, s.isRestoreChanged = below.treeBytes, w.writtenBytes-w.movedBytes, false
	storedTop.oldestSegment = min(below.oldestSegment, s.writer.activeNumber.Load())
	s.recordFlush(v, storedTop, relocations{firstSegment: w.moves.firstSegment, moved: [...]map[location]reference{w.moves.moved[1], w.moved}})
	return nil
}

func (s *Store) recordFlush(v *Version, storedTop *page, moves relocations) {
	s.mutex.Lock()
	defer s.unlockAndRecycle()
	// No later flush writes a page of a version that does not descend from v.
	for other := range s.views {
		if other.newestSegment == math.MaxUint32 && !other.origin.descendsFrom(v.origin) {
			other.newestSegment = s.writer.activeNumber.Load()
		}
	}
	s.dropView(v.view)
	v.view = s.addView(storedTop, v.origin, math.MaxUint32)
	v.origin.lineage.forkPoint = nil
	s.moves, s.durableNumber, s.durableOrigin = moves, v.number, v.origin
}
