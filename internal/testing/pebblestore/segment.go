package pebblestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// Segment streams adjacent chunks into sstables, which Pebble adopts without rewriting them. It is
// not safe for concurrent use. After an error, only Discard may be called.
type Segment struct {
	restorer *Restorer
	restored store.RestoredRange
	// chunkCount is the number of chunks added since the last Ingest.
	chunkCount int

	leaves, pages, ranges, values tableWriter
	recordBuffer                  []byte
}

// NewSegment returns an empty segment. The caller keeps the ranges of all segments disjoint from
// each other.
func (r *Restorer) NewSegment() *Segment {
	return &Segment{
		restorer: r,
		leaves:   tableWriter{restorer: r, space: leafSpace},
		pages:    tableWriter{restorer: r, space: pageSpace},
		ranges:   tableWriter{restorer: r, space: rangeSpace},
		values:   tableWriter{restorer: r, space: valueSpace},
	}
}

// AddChunk appends chunk, which must start where the previous one ended.
func (s *Segment) AddChunk(chunk *store.Chunk) error {
	if s.chunkCount == 0 {
		s.restored = store.RestoredRange{Keys: chunk.Keys(), MinNumber: chunk.Number()}
	} else if len(chunk.Keys().Start) == 0 || !bytes.Equal(chunk.Keys().Start, s.restored.Keys.End) {
		return errors.New("chunk does not start at the end of the segment")
	}
	s.chunkCount++
	s.restored.Keys.End = chunk.Keys().End
	s.restored.MinNumber, s.restored.MaxNumber = min(s.restored.MinNumber, chunk.Number()), max(s.restored.MaxNumber, chunk.Number())

	for index, row := range chunk.Rows() {
		s.recordBuffer = appendLeafRecord(s.recordBuffer[:0], row.Value, isExternal(row.Value), chunk.GetHashes(index).Leaf)
		s.leaves.setRecord(row.Key, s.recordBuffer)
		if isExternal(row.Value) {
			s.values.setRecord(row.Key, row.Value)
		}
	}
	visitPages(chunk, 0, len(chunk.Rows()), s.restorer.store.maxPageRows, func(firstKey []byte, tree subtree) {
		s.recordBuffer = appendPageRecord(s.recordBuffer[:0], tree)
		s.pages.setRecord(firstKey, s.recordBuffer)
	})
	return errors.Join(s.leaves.err, s.values.err, s.pages.err)
}

// Ingest replaces the segment's key range and records it as restored, atomically and durably. It
// needs at least one chunk, and leaves the segment empty.
func (s *Segment) Ingest() error {
	database := s.restorer.store
	// A needless tombstone would make Pebble rewrite the table just to drop it.
	hasOldRows, err := database.hasRecords(leafSpace, s.restored.Keys)
	if err != nil {
		return err
	}
	if hasOldRows {
		for _, table := range [...]*tableWriter{&s.leaves, &s.pages, &s.values} {
			if bounds := newRangeOptions(table.space, s.restored.Keys); table.openTable() {
				table.err = table.writer.DeleteRange(bounds.LowerBound, bounds.UpperBound)
			}
		}
	}
	s.ranges.setRecord(s.restored.Keys.Start, encodeRangeRecord(s.restored))
	paths, err := s.closeTables()
	if err != nil {
		return err
	}
	return database.database.Ingest(context.Background(), paths)
}

// Discard deletes what was added since the last Ingest.
func (s *Segment) Discard() error {
	paths, err := s.closeTables()
	for _, path := range paths {
		err = errors.Join(err, s.restorer.store.settings.FS.Remove(path))
	}
	return err
}

// closeTables syncs and closes the tables, and resets the segment.
func (s *Segment) closeTables() (paths []string, err error) {
	for _, table := range [...]*tableWriter{&s.leaves, &s.pages, &s.ranges, &s.values} {
		if err = errors.Join(err, table.err); table.writer != nil {
			paths, err = append(paths, table.path), errors.Join(err, table.writer.Close())
		}
	}
	*s = *s.restorer.NewSegment()
	return paths, err
}

// tableWriter writes ascending records of one space to an sstable, which it creates on first use.
// A table per space overlaps no other segment's, so it lands in the lowest level and is never
// compacted for having been ingested. It keeps the first error.
type tableWriter struct {
	restorer  *Restorer
	space     byte
	path      string
	writer    *sstable.Writer
	keyBuffer []byte
	err       error
}

// openTable reports whether the table accepts records.
func (w *tableWriter) openTable() bool {
	if w.writer == nil && w.err == nil {
		s := w.restorer.store
		w.path = s.settings.FS.PathJoin(w.restorer.stagingDirectory, fmt.Sprintf("%d.sst", w.restorer.tableCount.Add(1)))
		var file vfs.File
		if file, w.err = s.settings.FS.Create(w.path, vfs.WriteCategoryUnspecified); w.err == nil {
			options := s.settings.MakeWriterOptions(len(s.settings.Levels)-1, s.database.TableFormat())
			w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
		}
	}
	return w.err == nil
}

func (w *tableWriter) setRecord(key, record []byte) {
	if w.openTable() {
		w.keyBuffer = appendRecordKey(w.keyBuffer[:0], w.space, key)
		w.err = w.writer.Set(w.keyBuffer, record)
	}
}

// visitPages divides the rows [start, end) into pages.
func visitPages(c *store.Chunk, start, end, maxPageRows int, visit func(firstKey []byte, tree subtree)) {
	if start == end {
		return
	}
	firstKey := c.Rows()[start].Key
	if end-start == 1 {
		visit(firstKey, subtree{hash: c.GetHashes(start).Leaf, rowCount: 1})
		return
	}
	bit := findCriticalBit(firstKey, c.Rows()[end-1].Key)
	middle := start + bit.findSplit(end-start, func(index int) []byte { return c.Rows()[start+index].Key })
	// If neither edge of the chunk has the bits that the rows share, then no key outside the chunk
	// has them, and the rows form a subtree whatever version the adjacent chunks stem from.
	isOutside := func(edge []byte) bool { return len(edge) == 0 || findCriticalBit(edge, firstKey) < bit }
	if end-start <= maxPageRows && isOutside(c.Keys().Start) && isOutside(c.Keys().End) {
		visit(firstKey, subtree{hash: c.GetHashes(middle).Branch, rowCount: uint32(end - start)})
		return
	}
	visitPages(c, start, middle, maxPageRows, visit)
	visitPages(c, middle, end, maxPageRows, visit)
}
