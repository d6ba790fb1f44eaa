package statesync

import "github.com/maren-ledger/maren/internal/storage/store"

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
	if err := w.appendChunk(chunk); err != nil {
		return err
	}
	return w.ingestIfFull(maxSegmentBytes, len(chunk.Keys().End) == 0)
}

func (w *ChunkWriter) appendChunk(chunk *store.Chunk) error {
	w.segmentBytes += measureRows(chunk.Rows())
	return w.segment.AddChunk(chunk)
}

// ingestIfFull ingests the segment once it has maxBytes, or the last chunk of its range.
func (w *ChunkWriter) ingestIfFull(maxBytes int, isRangeComplete bool) error {
	if w.segmentBytes < maxBytes && !isRangeComplete {
		return nil
	}
	w.segmentBytes = 0
	return w.segment.Ingest()
}
