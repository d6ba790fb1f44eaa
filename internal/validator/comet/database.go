package comet

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	dbm "github.com/cometbft/cometbft-db"

	"github.com/maren-ledger/maren/protocol"
)

// This package's keys in the validator's archive. Each starts with the version of its format.
const (
	signingStateKey = "1/signing"    // signingState in JSON
	nonceKey        = "1/nonce"      // the result of Signer.GetNonce
	precommitsKey   = "1/precommits" // the votes of precommitIndex, as a ConsensusBatch
	baseKey         = "1/base"       // the BlockEvidence of the latest Store.RestartAfter
	blockPrefix     = "1/block/"     // CometBFT's block store
	consensusPrefix = "1/consensus/" // CometBFT's state store
	schedulePrefix  = "1/proposers/" // the latest pb.ProposerSchedule messages
	walPrefix       = "1/wal/"       // the rows of consensusWAL
)

// database guards Pebble, which panics on a read after its Close. CometBFT's gossip goroutines read
// blocks, cannot be awaited, and outlive their reactor by up to several seconds.
type database struct {
	pebble *pebble.DB

	mutex      sync.RWMutex
	isDetached bool
}

// get returns nil only for an absent key, which every key is after detach.
func (d *database) get(key []byte) ([]byte, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.isDetached {
		return nil, nil
	}
	value, closer, err := d.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = append([]byte{}, value...)
	return value, closer.Close()
}

// detach waits for the reads in progress.
func (d *database) detach() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isDetached = true
}

func (d *database) setDurably(key, value []byte) error { return d.pebble.Set(key, value, pebble.Sync) }

// table keeps one of CometBFT's databases under a prefix, and ignores requests to sync. CometBFT
// syncs to order its databases among themselves and before a signature. Here they share one log with
// the signer's record, so a power loss only undoes a suffix of all their writes, and never one that
// preceded a vote.
type table struct {
	*database
	prefix string
}

func (t table) addPrefix(key []byte) []byte { return slices.Concat([]byte(t.prefix), key) }

func (t table) deleteRows() error {
	keys := protocol.NewPrefixRange([]byte(t.prefix))
	return t.pebble.DeleteRange(keys.Start, keys.End, pebble.NoSync)
}

func (t table) Get(key []byte) ([]byte, error) { return t.get(t.addPrefix(key)) }

func (t table) Has(key []byte) (bool, error) {
	value, err := t.Get(key)
	return value != nil, err
}

func (t table) Set(key, value []byte) error {
	return t.pebble.Set(t.addPrefix(key), value, pebble.NoSync)
}
func (t table) SetSync(key, value []byte) error { return t.Set(key, value) }
func (t table) Delete(key []byte) error         { return t.pebble.Delete(t.addPrefix(key), pebble.NoSync) }
func (t table) DeleteSync(key []byte) error     { return t.Delete(key) }
func (t table) NewBatch() dbm.Batch             { return tableBatch{t.pebble.NewBatch(), t} }

// Close leaves the database open.
func (table) Close() error { return nil }

// CometBFT's block and state stores call none of the remaining methods.

func (table) Iterator(_, _ []byte) (dbm.Iterator, error)        { return nil, errors.ErrUnsupported }
func (table) ReverseIterator(_, _ []byte) (dbm.Iterator, error) { return nil, errors.ErrUnsupported }
func (table) Compact(_, _ []byte) error                         { return errors.ErrUnsupported }
func (table) Print() error                                      { return errors.ErrUnsupported }
func (table) Stats() map[string]string                          { return nil }

type tableBatch struct {
	batch *pebble.Batch
	table table
}

func (b tableBatch) Set(key, value []byte) error {
	return b.batch.Set(b.table.addPrefix(key), value, nil)
}
func (b tableBatch) Delete(key []byte) error { return b.batch.Delete(b.table.addPrefix(key), nil) }
func (b tableBatch) Write() error            { return b.batch.Commit(pebble.NoSync) }
func (b tableBatch) WriteSync() error        { return b.Write() }

// Close leaves the batch to the garbage collector. CometBFT closes some batches twice, and Pebble
// would have reused them by then.
func (tableBatch) Close() error { return nil }
