package pebblestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// stagingDirectoryName holds the tables of unfinished segments, inside the store's directory.
const stagingDirectoryName = "staging"

func encodeRangeRecord(restored store.RestoredRange) []byte {
	record := binary.BigEndian.AppendUint64(nil, restored.MinNumber)
	return append(binary.BigEndian.AppendUint64(record, restored.MaxNumber), restored.Keys.End...)
}

// Restorer replaces the contents of a store, in place and one key range at a time. From the first
// ingested segment until FinishImport, also across crashes, Open fails with store.ErrRestoreIncomplete. It is
// safe for concurrent use, except for FinishImport and Close.
type Restorer struct {
	// store is nil after FinishImport.
	store            *Store
	stagingDirectory string
	tableCount       atomic.Uint64
}

// OpenRestorer opens the store or the incomplete restore in directory, or creates an empty one.
func OpenRestorer(directory string, chain *protocol.Chain, options store.Options) (*Restorer, error) {
	s, err := openDatabase(directory, chain, options)
	if err != nil {
		return nil, err
	}
	r := &Restorer{store: s, stagingDirectory: s.settings.FS.PathJoin(directory, stagingDirectoryName)}
	if err := r.prepareRestore(); err != nil {
		return nil, fmt.Errorf("open restorer: directory=%s: %w", directory, errors.Join(err, s.Close()))
	}
	return r, nil
}

func (r *Restorer) prepareRestore() error {
	fs := r.store.settings.FS
	if err := fs.RemoveAll(r.stagingDirectory); err != nil {
		return err
	}
	return fs.MkdirAll(r.stagingDirectory, 0o700)
}

// Close closes the database, unless FinishImport has been called.
func (r *Restorer) Close() error {
	if r.store == nil {
		return nil
	}
	return r.store.Close()
}

func (s *Store) deleteRangeRecords() error {
	batch := s.database.NewBatch()
	writer := recordWriter{target: batchTarget{batch}}
	writer.deletePrefix(rangeSpace, nil)
	if err := commitBatch(batch, writer.err); err != nil {
		return err
	}
	return s.flushMemTables()
}

// FinishImport returns the store, whose version 0 has the rows of the ingested segments. They must cover the key space.
func (r *Restorer) FinishImport() (*Store, error) {
	s := r.store
	r.store = nil
	if err := s.completeImport(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) completeImport() error {
	if err := s.rebuildLatest(0); err != nil {
		return err
	}
	imported, err := s.latest.Apply(nil)
	if err != nil {
		return err
	}
	defer imported.Release()
	imported.number = 0
	if err := s.Commit(imported); err != nil {
		return err
	}
	return s.deleteRangeRecords()
}
