package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

// reservedSegmentCount is the number of files that Segments create for each one of the store's own writer.
const reservedSegmentCount = 64

// Each Segment writes its own file, because the writes to one file use one core and wait for one request to the disk at a
// time. A head lists that file only once it is complete and durable, and the next start removes any other.

// openWriter returns a writer for one file, whose number is below that of the store's active segment.
func (r *Restorer) openWriter() (*segmentWriter, error) {
	s := r.store
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err := s.checkWritable(); err != nil {
		return nil, err
	}
	if r.nextNumber == r.endNumber {
		if s.writer.closeSegment(); s.writer.err != nil {
			return nil, s.writer.err
		}
		r.endNumber = s.writer.activeNumber.Add(reservedSegmentCount)
		r.nextNumber = r.endNumber - reservedSegmentCount
	}
	opened := &segmentWriter{set: &s.segments, maxSegmentBytes: math.MaxUint32}
	opened.activeNumber.Store(r.nextNumber)
	r.nextNumber++
	r.writers = append(r.writers, opened)
	return opened, nil
}

// closeWriter makes the writer's file durable, and part of the next head.
func (r *Restorer) closeWriter(closed *segmentWriter) error {
	// The second call syncs the directory.
	closed.closeSegment()
	err := closed.sync()
	s := r.store
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	r.writers = slices.DeleteFunc(r.writers, func(open *segmentWriter) bool { return open == closed })
	if err == nil {
		s.writer.segments = append(s.writer.segments, closed.segments...)
		slices.SortFunc(s.writer.segments, func(a, b segmentInfo) int { return cmp.Compare(a.Number, b.Number) })
	}
	return err
}

// abandonWriters closes the files of the Segments that were neither ingested nor discarded.
func (r *Restorer) abandonWriters() (err error) {
	for _, abandoned := range r.writers {
		if abandoned.file != nil {
			err = errors.Join(err, abandoned.file.Close())
		}
		abandoned.file, abandoned.err = nil, ErrClosed
	}
	r.writers = nil
	return err
}
