package store

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/protocol"
)

// batchWriter encodes overlays as records of one Pebble batch. It keeps the first error.
type batchWriter struct {
	batch                   *pebble.Batch
	keyBuffer, recordBuffer []byte
	err                     error
}

// estimateBatchBytes saves a large batch from being copied each time that it doubles.
func (o *overlay) estimateBatchBytes() (sizeBytes int) {
	const overheadBytes = protocol.HashSize + 16
	for _, change := range o.rows {
		sizeBytes += 2*len(change.write.Key) + len(change.write.Value) + overheadBytes
	}
	for _, change := range o.pages {
		sizeBytes += len(change.firstKey) + overheadBytes
	}
	return sizeBytes
}

// writeOverlay writes one key space after another, because Pebble's memtable inserts ascending
// keys from the position of the previous one.
func (w *batchWriter) writeOverlay(changes *overlay) {
	for _, prefix := range changes.deletedPrefixes {
		// The prefix covered a branch, so every page is wholly inside or outside it.
		for _, space := range [...]byte{leafSpace, pageSpace, valueSpace} {
			w.deletePrefix(space, prefix)
		}
	}
	for _, change := range changes.rows {
		if change.write.Deleted {
			w.deleteRecord(leafSpace, change.write.Key)
		} else {
			w.recordBuffer = appendLeafRecord(w.recordBuffer[:0], change.write.Value, change.leafHash)
			w.setRecord(leafSpace, change.write.Key, w.recordBuffer)
		}
	}
	for _, change := range changes.pages {
		if change.created == nil {
			w.deleteRecord(pageSpace, change.firstKey)
		} else {
			w.recordBuffer = appendPageRecord(w.recordBuffer[:0], change.tree)
			w.setRecord(pageSpace, change.firstKey, w.recordBuffer)
		}
	}
	for _, change := range changes.rows {
		if isExternal(change.write.Value) {
			w.setRecord(valueSpace, change.write.Key, change.write.Value)
		} else if change.wasExternal {
			w.deleteRecord(valueSpace, change.write.Key)
		}
	}
}

func (w *batchWriter) setRecord(space byte, key, record []byte) {
	w.keyBuffer = appendRecordKey(w.keyBuffer[:0], space, key)
	w.err = cmp.Or(w.err, w.batch.Set(w.keyBuffer, record, nil))
}

func (w *batchWriter) deleteRecord(space byte, key []byte) {
	w.keyBuffer = appendRecordKey(w.keyBuffer[:0], space, key)
	w.err = cmp.Or(w.err, w.batch.Delete(w.keyBuffer, nil))
}

func (w *batchWriter) deletePrefix(space byte, prefix []byte) {
	keys := protocol.NewPrefixRange(appendRecordKey(nil, space, prefix))
	w.err = cmp.Or(w.err, w.batch.DeleteRange(keys.Start, keys.End, nil))
}

func (w *batchWriter) commit() error {
	if w.err == nil {
		w.err = w.batch.Commit(pebble.NoSync)
	}
	return errors.Join(w.err, w.batch.Close())
}
