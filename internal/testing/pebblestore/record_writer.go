package pebblestore

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/protocol"
)

// recordTarget is a table, or a batch.
type recordTarget interface {
	Set(key, value []byte) error
	Delete(key []byte) error
	DeleteRange(start, end []byte) error
}

type batchTarget struct{ batch *pebble.Batch }

func (t batchTarget) Set(key, value []byte) error { return t.batch.Set(key, value, nil) }

func (t batchTarget) Delete(key []byte) error { return t.batch.Delete(key, nil) }

func (t batchTarget) DeleteRange(start, end []byte) error {
	return t.batch.DeleteRange(start, end, nil)
}

// commitBatch closes the batch. It commits nothing if building the batch has failed with err.
func commitBatch(batch *pebble.Batch, err error) error {
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}

// recordWriter skips every step after the first failure.
type recordWriter struct {
	target    recordTarget
	keyBuffer []byte
	err       error
}

func (w *recordWriter) setRecord(space byte, key, record []byte) {
	if w.err == nil {
		w.keyBuffer = appendRecordKey(w.keyBuffer[:0], space, key)
		w.err = w.target.Set(w.keyBuffer, record)
	}
}

func (w *recordWriter) deleteRecord(space byte, key []byte) {
	if w.err == nil {
		w.keyBuffer = appendRecordKey(w.keyBuffer[:0], space, key)
		w.err = w.target.Delete(w.keyBuffer)
	}
}

func (w *recordWriter) deletePrefix(space byte, prefix []byte) {
	if w.err == nil {
		keys := protocol.NewPrefixRange(appendRecordKey(nil, space, prefix))
		w.err = w.target.DeleteRange(keys.Start, keys.End)
	}
}

// spaceWriter merges the ascending records of one space with its sorted deletions.
type spaceWriter struct {
	*recordWriter
	space       byte
	removedKeys [][]byte
}

func (w *spaceWriter) setKey(key, record []byte) {
	for ; len(w.removedKeys) > 0; w.removedKeys = w.removedKeys[1:] {
		order := bytes.Compare(w.removedKeys[0], key)
		if order > 0 {
			break
		}
		if order < 0 {
			w.deleteRecord(w.space, w.removedKeys[0])
		}
	}
	w.setRecord(w.space, key, record)
}

func (w *spaceWriter) deleteRemainingKeys() {
	for _, key := range w.removedKeys {
		w.deleteRecord(w.space, key)
	}
}
