package execution

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/maren-ledger/maren/internal/reuse"
)

// maxLinearEntries is the size up to which comparing keys is faster than hashing one.
const maxLinearEntries = 8

// keyTable maps keys that never change to values. Unlike a map, it lists its entries in the order of insertion,
// and a reset keeps its memory and takes time in proportion to the entries only. The zero value works.
type keyTable[Value any] struct {
	entries []keyEntry[Value]
	// slots is an index with linear probing, and empty up to maxLinearEntries. A used slot has the upper half of
	// its key's hash, and then the entry's index plus 1.
	slots []uint64
}

type keyEntry[Value any] struct {
	key   []byte
	value Value
}

// reset removes all entries, and prepares for expectedCount new ones.
func (t *keyTable[Value]) reset(expectedCount int) {
	clear(t.entries)
	t.entries, t.slots = t.entries[:0], t.slots[:0]
	if expectedCount > maxLinearEntries {
		t.rebuildSlots(expectedCount)
	}
}

// getValue returns the zero value for an absent key.
func (t *keyTable[Value]) getValue(key []byte) (value Value) {
	if entry, _, _ := t.findEntry(key); entry != nil {
		value = entry.value
	}
	return value
}

// openEntry returns the entry of key, which is valid until the next call. It adds a missing one with the zero value.
func (t *keyTable[Value]) openEntry(key []byte) (_ *keyEntry[Value], isNew bool) {
	entry, slot, hash := t.findEntry(key)
	if entry != nil {
		return entry, false
	}
	t.entries = append(t.entries, keyEntry[Value]{key: key})
	if count := len(t.entries); slot != nil && 2*count <= len(t.slots) {
		*slot = hash | uint64(count)
	} else if count > maxLinearEntries {
		t.rebuildSlots(2 * count)
	}
	return &t.entries[len(t.entries)-1], true
}

// findEntry returns the entry of key, or else any free slot for it.
func (t *keyTable[Value]) findEntry(key []byte) (_ *keyEntry[Value], freeSlot *uint64, hash uint64) {
	if len(t.slots) == 0 {
		for index := range t.entries {
			if bytes.Equal(t.entries[index].key, key) {
				return &t.entries[index], nil, 0
			}
		}
		return nil, nil, 0
	}
	hash = maphash.Bytes(keySeed, key) >> 32 << 32
	for position := hash >> 32; ; position++ {
		slot := &t.slots[position&uint64(len(t.slots)-1)]
		if *slot == 0 {
			return nil, slot, hash
		}
		if *slot>>32 == hash>>32 && bytes.Equal(t.entries[uint32(*slot)-1].key, key) {
			return &t.entries[uint32(*slot)-1], nil, hash
		}
	}
}

// rebuildSlots leaves over half of the slots free up to capacity entries.
func (t *keyTable[Value]) rebuildSlots(capacity int) {
	t.slots = reuse.ResizeZeroed(t.slots, 2<<bits.Len(uint(capacity)))
	for index, entry := range t.entries {
		_, slot, hash := t.findEntry(entry.key)
		*slot = hash | uint64(index+1)
	}
}
