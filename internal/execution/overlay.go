package execution

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// overlay reads the state after a round while the store still applies its write log. It is safe for concurrent use.
type overlay struct {
	parent         store.Reader
	writeLog       *pb.WriteLog
	filter         writeFilter
	waitForApplied func() (store.Reader, error)
}

// NewOverlay returns the state after the round, given the state before it. waitForApplied returns the result of
// ApplyTo, and serves the scans of ranges that the round has changed: merging them here would pass the same deleted
// rows for each seek, which no fuel pays for.
func (e *Effects) NewOverlay(parent store.Reader, waitForApplied func() (store.Reader, error)) store.Reader {
	return &overlay{parent: parent, writeLog: e.WriteLog, filter: newWriteFilter(e.WriteLog.Writes), waitForApplied: waitForApplied}
}

// findChange returns the key's row if the round has written or deleted it. Cached reports that.
func (o *overlay) findChange(key []byte) store.Lookup {
	if word, mask := o.filter.findBit(maphash.Bytes(keySeed, key)); *word&mask != 0 {
		if index, found := searchWrites(o.writeLog.Writes, key); found {
			write := o.writeLog.Writes[index]
			return store.Lookup{Value: write.Value, Found: !write.Deleted, Cached: true}
		}
	}
	return store.Lookup{Cached: slices.ContainsFunc(o.writeLog.DeletedPrefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })}
}

// Get implements store.Reader.
func (o *overlay) Get(key []byte) (value []byte, found bool, err error) {
	if change := o.findChange(key); change.Cached {
		return change.Value, change.Found, nil
	}
	return o.parent.Get(key)
}

// LookUpKeys implements batchReader.
func (o *overlay) LookUpKeys(keys [][]byte) ([]store.Lookup, error) {
	lookups, err := lookUpRows(o.parent, keys)
	for index := range lookups {
		if change := o.findChange(keys[index]); change.Cached {
			lookups[index] = change
		}
	}
	return lookups, err
}

// Scan implements store.Reader.
func (o *overlay) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) (err error) {
	writes, state := o.writeLog.Writes, o.parent
	index, _ := searchWrites(writes, keys.Start)
	if len(o.writeLog.DeletedPrefixes) > 0 || index < len(writes) && keys.Contains(writes[index].Key) {
		if state, err = o.waitForApplied(); err != nil {
			return err
		}
	}
	return state.Scan(keys, visit)
}
