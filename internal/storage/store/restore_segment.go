package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Segment streams adjacent chunks into pages, which Ingest links into the trie without rewriting them. It is
// not safe for concurrent use. After an error, only Discard may be called.
type Segment struct {
	restorer *Restorer
	restored RestoredRange
	// chunkCount is the number of chunks added since the last Ingest.
	chunkCount int
	// changes holds the chunks' top pages, and the rows near their edges.
	changes       page
	oldestSegment uint32
	// writer is nil until the first chunk.
	writer *segmentWriter
}

// NewSegment returns an empty segment. The caller keeps the ranges of all segments disjoint from
// each other and from ListRanges.
func (r *Restorer) NewSegment() *Segment {
	created := &Segment{restorer: r}
	created.changes.resetDraft()
	return created
}

// AddChunk appends chunk, which must start where the previous one ended.
func (s *Segment) AddChunk(chunk *Chunk) error {
	target, keys, number := s.restorer.store, chunk.Keys(), chunk.Number()
	if s.chunkCount == 0 {
		s.restored = RestoredRange{Keys: protocol.KeyRange{Start: bytes.Clone(keys.Start)}, MinNumber: number}
	} else if len(keys.Start) == 0 || !bytes.Equal(keys.Start, s.restored.Keys.End) {
		return errors.New("chunk does not start at the end of the segment")
	}
	if err := s.prepareWriter(); err != nil {
		return err
	}
	if s.chunkCount++; s.chunkCount == 1 {
		s.oldestSegment = s.writer.activeNumber.Load()
	}
	s.restored.Keys.End = bytes.Clone(keys.End)
	s.restored.MinNumber, s.restored.MaxNumber = min(s.restored.MinNumber, number), max(s.restored.MaxNumber, number)

	a := acquireApplier(target, applierSettings{oldestNewSegment: s.oldestSegment})
	defer a.release()
	a.reserveRows(chunk.Rows())
	for index, row := range chunk.Rows() {
		a.appendRow(a.changes, row.Key, row.Value, 0)
		hashes := chunk.GetHashes(index)
		a.changes.hashes[index] = entryHashes{own: hashes.Leaf, branch: hashes.Branch}
	}
	firstIndex := len(s.changes.entries)
	a.emitInnerSubtrees(keys, 0, len(a.changes.entries), &s.changes)
	a.hasher.flush()
	return target.writeLinks(s.writer, &s.changes, firstIndex)
}

func (s *Segment) prepareWriter() (err error) {
	if w := s.writer; w != nil && sumSegmentBytes(w.segments) >= maxSegmentBytes {
		err = s.closeWriter()
	}
	if s.writer == nil && err == nil {
		s.writer, err = s.restorer.openWriter()
	}
	return cmp.Or(err, s.restorer.store.checkWritable())
}

func (s *Segment) closeWriter() error {
	closed := s.writer
	if s.writer = nil; closed == nil || errors.Is(closed.err, ErrClosed) {
		return nil
	}
	return s.restorer.closeWriter(closed)
}

// reserveRows keeps the changes from growing in steps.
func (a *applier) reserveRows(rows []*pb.Row) {
	dataBytes := 0
	for _, row := range rows {
		dataBytes += len(row.Key) + min(len(row.Value), a.store.limits.maxInlineBytes)
	}
	p := a.changes
	p.entries, p.hashes, p.data = slices.Grow(p.entries, len(rows)), slices.Grow(p.hashes, len(rows)), slices.Grow(p.data, dataBytes)
}

// emitInnerSubtrees divides the changes [start, end), which are all rows of keys, into pages. If neither edge of
// keys has the bits that some rows share, then no key outside has them, and the rows form a subtree whatever
// version the adjacent chunks stem from.
func (a *applier) emitInnerSubtrees(keys protocol.KeyRange, start, end int, output *page) {
	if end-start > 1 {
		middle := a.changes.findMiddle(start, end)
		isInside := func(edge []byte) bool {
			return len(edge) > 0 && findCriticalBit(edge, a.changes.getKey(start)) >= a.changes.entries[middle].split
		}
		if isInside(keys.Start) || isInside(keys.End) {
			a.emitInnerSubtrees(keys, start, middle, output)
			a.emitInnerSubtrees(keys, middle, end, output)
			return
		}
	}
	// The top page stays open, so that it can take entries of other chunks.
	a.emitPages(a.changes, start, end, &page{oldestSegment: math.MaxUint32}, 0, output)
}

// writeLinks gives records to the targets of the draft's entries from firstIndex on.
func (s *Store) writeLinks(output *segmentWriter, draft *page, firstIndex int) error {
	w := &pageWriter{loader: acquireLoader(s), output: output}
	defer w.release()
	w.writesStubs = s.segments.format1 != nil && s.segments.format1.isImporting
	for index := firstIndex; index < len(draft.entries); index++ {
		if draft.entries[index].hasLink() {
			w.writeLink(draft, index)
		}
	}
	output.writeBuffer()
	if err := cmp.Or(w.err, output.err); err != nil {
		return err
	}
	w.publish()
	return nil
}

// Ingest replaces the segment's key range and records it as restored, atomically and durably. It
// needs at least one chunk, and leaves the segment empty.
func (s *Segment) Ingest() error {
	if s.chunkCount == 0 {
		return errors.New("segment has chunk_count=0, expected at least 1")
	}
	err := s.closeWriter()
	if err == nil {
		err = s.restorer.ingestRange(s.restored, &s.changes, s.oldestSegment)
	}
	return errors.Join(err, s.Discard())
}

// Discard drops what was added since the last Ingest. Its records become garbage.
func (s *Segment) Discard() error {
	s.chunkCount = 0
	s.changes.resetDraft()
	return s.closeWriter()
}
