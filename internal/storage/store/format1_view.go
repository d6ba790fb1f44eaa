package store

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A view of format 1 is a migration into memory that leaves the rows in the database. The record of a page of rows,
// or of an external value, is a stub from which a read rebuilds it. The memory holds about 100 bytes for each.

// stubKind is the first byte of every record in such a view.
type stubKind byte

const (
	// stubLiteral precedes the record itself.
	stubLiteral stubKind = iota
	// stubValue precedes the key of an external value.
	stubValue
	// stubPage precedes a byte with the number of a page's rows, and the first one's key.
	stubPage
)

// viewFormat1 changes no file, and reads every row once to check the root.
func (s *Store) viewFormat1(ctx context.Context, options Options) error {
	source, err := openFormat1Store(s.segments.directory, s.chain, options)
	if err != nil {
		return err
	}
	s.segments.format1, s.segments.fs = source, vfs.NewMem()
	if err := createDirectory(s.segments.fs, s.segments.directory); err != nil {
		return err
	}
	source.isImporting = true
	defer func() { source.isImporting = false }()
	return s.importFormat1(ctx, source, func() error { return nil })
}

func (w *pageWriter) appendStub(kind stubKind, content []byte) reference {
	return w.appendBytes(append([]byte{byte(kind)}, content...))
}

// appendPageStub takes the full record of a page without links.
func (w *pageWriter) appendPageStub(record []byte) reference {
	if _, err := w.newest.decodeRecord(record); err != nil {
		w.err = err
		return reference{}
	}
	w.encoded = append(append(w.encoded[:0], byte(len(w.newest.entries))), w.newest.getKey(0)...)
	return w.appendStub(stubPage, w.encoded)
}

// expandStub returns the record for which stub stands.
func (s *format1Store) expandStub(stub []byte) (record []byte, err error) {
	if stubKind(stub[0]) == stubLiteral {
		return stub[1:], nil
	}
	rowCount, firstKey := 1, stub[1:]
	if stubKind(stub[0]) == stubPage {
		rowCount, firstKey = int(stub[1]), stub[2:]
	}
	var rows page
	err = s.visitRows(firstKey, func(key, value []byte) bool {
		if rowCount--; stubKind(stub[0]) == stubValue {
			record = value
		} else {
			rows.appendEntry(key, value, 0, 0)
		}
		return rowCount > 0
	})
	if err == nil && rowCount > 0 {
		err = fmt.Errorf("%w: database has lost row_count=%d since it was opened", ErrCorrupt, rowCount)
	}
	if len(rows.entries) > 0 {
		record = appendRecord(nil, &rows, newFullMasks(len(rows.entries)))
	}
	return record, err
}
