package store

import (
	"sync"

	"github.com/maren-ledger/maren/protocol"
)

// pinTable holds, by hash, the pages or values that some referenced version cannot find in its
// snapshot. Entries are counted, because forks may create the same one.
type pinTable[T any] struct {
	mutex   sync.Mutex
	entries map[protocol.Hash]pinEntry[T]
}

type pinEntry[T any] struct {
	item     T
	pinCount int
}

func newPinTable[T any]() *pinTable[T] {
	return &pinTable[T]{entries: map[protocol.Hash]pinEntry[T]{}}
}

func (t *pinTable[T]) getItem(hash protocol.Hash) (T, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, found := t.entries[hash]
	return entry.item, found
}

func (t *pinTable[T]) pinItem(hash protocol.Hash, item T) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries[hash] = pinEntry[T]{item: item, pinCount: t.entries[hash].pinCount + 1}
}

func (t *pinTable[T]) unpinItem(hash protocol.Hash) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries[hash]; entry.pinCount > 1 {
		entry.pinCount--
		t.entries[hash] = entry
	} else {
		delete(t.entries, hash)
	}
}
