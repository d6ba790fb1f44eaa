package walfile

import "github.com/maren-ledger/maren/internal/storage/sector"

const pagePayloadBytes = pageSectorCount * sector.MaxPayloadBytes

// Writer appends to a log. It writes each page once, so the kernel never copies to a page while the
// disk reads it. It must not be used concurrently, or after an error.
type Writer struct {
	parent *File
	file   mirroredFile
	number uint64
	// pending is the payload of the incomplete page.
	pending     []byte
	sectorCount uint32
	// offset and endOffset bound the unused part of the log's last extent.
	offset, endOffset int64
	buffer            []byte
}

// Append does not keep data.
func (w *Writer) Append(data []byte) error {
	w.pending = append(w.pending, data...)
	return w.writePages(len(w.pending) / pagePayloadBytes * pagePayloadBytes)
}

// Sync fills the last page with empty sectors, and makes the log durable.
func (w *Writer) Sync() error {
	if err := w.writePages(len(w.pending)); err != nil {
		return err
	}
	return w.file.syncData()
}

// writePages writes the first sizeBytes of pending.
func (w *Writer) writePages(sizeBytes int) (err error) {
	for payload := w.pending[:sizeBytes]; len(payload) > 0; {
		if w.offset == w.endOffset {
			if w.offset, err = w.parent.allocateExtent(w.number); err != nil {
				return err
			}
			w.endOffset = w.offset + extentBytes
		}
		startOffset := w.offset
		for w.buffer = w.buffer[:0]; (len(payload) > 0 && w.offset < w.endOffset) || w.offset%pageBytes != 0; {
			payloadBytes := min(len(payload), sector.MaxPayloadBytes)
			w.buffer = sector.Append(w.buffer, w.offset, sector.Sector{ID: w.number, Tag: w.sectorCount, Payload: payload[:payloadBytes]})
			payload = payload[payloadBytes:]
			w.offset += sector.SizeBytes
			w.sectorCount++
		}
		if err := w.file.writeAt(w.buffer, startOffset); err != nil {
			return err
		}
	}
	w.pending = append(w.pending[:0], w.pending[sizeBytes:]...)
	return nil
}
