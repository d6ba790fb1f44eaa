package validator

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	dbm "github.com/cometbft/cometbft-db"

	"github.com/maren-ledger/maren/protocol"
)

// archiveTable keeps one of CometBFT's databases under a prefix of the archive, and ignores requests
// to sync. CometBFT syncs to order its databases among themselves and before a signature. Here they
// share one log with the signer's record, so a power loss only undoes a suffix of all their writes,
// and never one that preceded a vote.
type archiveTable struct {
	archive archive
	prefix  string
}

func (a archive) getTable(prefix string) dbm.DB { return archiveTable{a, prefix} }

func (a archive) clearTable(prefix string) error {
	keys := protocol.NewPrefixRange([]byte(prefix))
	return a.DeleteRange(keys.Start, keys.End, pebble.NoSync)
}

func (a archive) syncLog() error { return a.LogData(nil, pebble.Sync) }

// orderedFS is the file system of the ledger state. That has no log and becomes durable only through
// new files, so it is never ahead of the archive after a power loss.
type orderedFS struct {
	vfs.FS
	archive archive
}

func (fs orderedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.archive.syncLog(); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

func (t archiveTable) addPrefix(key []byte) []byte { return slices.Concat([]byte(t.prefix), key) }

// Get returns nil only for an absent key.
func (t archiveTable) Get(key []byte) ([]byte, error) {
	value, closer, err := t.archive.Get(t.addPrefix(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

func (t archiveTable) Has(key []byte) (bool, error) {
	value, err := t.Get(key)
	return value != nil, err
}

func (t archiveTable) Set(key, value []byte) error {
	return t.archive.Set(t.addPrefix(key), value, pebble.NoSync)
}

func (t archiveTable) SetSync(key, value []byte) error { return t.Set(key, value) }

func (t archiveTable) Delete(key []byte) error {
	return t.archive.Delete(t.addPrefix(key), pebble.NoSync)
}

func (t archiveTable) DeleteSync(key []byte) error { return t.Delete(key) }

func (t archiveTable) NewBatch() dbm.Batch { return archiveBatch{t.archive.NewBatch(), t} }

// Close leaves the archive open.
func (archiveTable) Close() error { return nil }

// CometBFT's block and state stores call none of the remaining methods.

func (archiveTable) Iterator(_, _ []byte) (dbm.Iterator, error)          { return nil, errors.ErrUnsupported }
func (t archiveTable) ReverseIterator(_, _ []byte) (dbm.Iterator, error) { return t.Iterator(nil, nil) }
func (archiveTable) Compact(_, _ []byte) error                           { return errors.ErrUnsupported }
func (archiveTable) Print() error                                        { return errors.ErrUnsupported }
func (archiveTable) Stats() map[string]string                            { return nil }

type archiveBatch struct {
	batch *pebble.Batch
	table archiveTable
}

func (b archiveBatch) Set(key, value []byte) error {
	return b.batch.Set(b.table.addPrefix(key), value, nil)
}
func (b archiveBatch) Delete(key []byte) error { return b.batch.Delete(b.table.addPrefix(key), nil) }
func (b archiveBatch) Write() error            { return b.batch.Commit(pebble.NoSync) }
func (b archiveBatch) WriteSync() error        { return b.Write() }

// Close leaves the batch to the garbage collector. CometBFT closes some batches twice, and Pebble
// would have reused them by then.
func (archiveBatch) Close() error { return nil }
