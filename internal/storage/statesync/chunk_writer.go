package statesync

import (
	"bytes"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// ChunkWriter passes adjacent chunks to a restorer. It is not safe for concurrent use.
type ChunkWriter struct {
	segment      *store.Segment
	segmentBytes int
}

// NewChunkWriter returns a ChunkWriter that has no chunk.
func NewChunkWriter(restorer *store.Restorer) *ChunkWriter {
	return &ChunkWriter{segment: restorer.NewSegment()}
}

// AddChunk takes the chunks of a whole state in key order. All are durable after the last.
func (w *ChunkWriter) AddChunk(chunk *store.Chunk) error {
	return w.addRangeChunk(chunk, maxSegmentBytes, nil)
}

// addRangeChunk ingests the segment once it has maxBytes, or reaches end.
func (w *ChunkWriter) addRangeChunk(chunk *store.Chunk, maxBytes int, end []byte) error {
	if err := w.segment.AddChunk(chunk); err != nil {
		return err
	}
	if w.segmentBytes += measureRows(chunk.Rows()); w.segmentBytes < maxBytes && !bytes.Equal(chunk.Keys().End, end) {
		return nil
	}
	w.segmentBytes = 0
	return w.segment.Ingest()
}
