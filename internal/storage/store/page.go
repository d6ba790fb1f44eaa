package store

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/maren-ledger/maren/protocol"
)

// maxPageEntries is the number of bits in the masks of a record.
const maxPageEntries = 32

// page is a connected part of the trie. Its entries are the rows and the child pages at its lower edge, in key
// order, and the branches between them follow from their keys. A page that a version can reach is immutable.
// The same type serves as a draft of any size, and holds an external value as its data.
type page struct {
	entries []entry
	// data holds each entry's key, followed by its payload.
	data []byte
	// hashes is parallel to entries. Unless isHashed is set, only those of child pages are valid, and it may be nil.
	hashes []entryHashes
	// handles is parallel to entries, but may be shorter. A handle overrides the reference in the payload.
	handles []*handle

	// base is the full record to which the entries' baseIndex refers, if there is one.
	base location
	// origin is the newest record of this page, or of the stored page from which it was derived.
	origin location
	// oldestSegment is at or below every segment that the subtree needs, now or once it is stored.
	oldestSegment uint32
	// height exceeds that of every entry.
	height   uint16
	isHashed bool
	// isBase means that the entries are those of base, whatever their baseIndex says.
	isBase bool
	// wasWritten means that the page has changed since it was last read from the disk.
	wasWritten bool
	// isEncoded means that the page has no entries, and its future record as data. That is a delta if it has a base.
	isEncoded bool
	// hasPooledData means that data may be reused once no view reaches the page.
	hasPooledData bool
	// storeID is set while the page is cached.
	storeID uint32
}

// entry is a row or a child page. The payload of a row is its value, or if that is external the value's hash and
// a reference. A child page has the separator of its top branch as its key, and a reference as its payload.
type entry struct {
	offset                 uint32
	keyBytes, payloadBytes uint16
	// split is the bit of the branch between the previous entry and this one.
	split bitIndex
	// height is 0 for a row.
	height uint16
	// baseIndex is the index of an equal entry in the page's base, or noBaseIndex.
	baseIndex uint8
	flags     entryFlags
}

const noBaseIndex = math.MaxUint8

type entryFlags uint8

const (
	flagExternal entryFlags = 1 << iota
	// The remaining flags occur only in drafts. flagUnhashed means that the entry's own hash is missing, and
	// flagTouched that those of the branches above it are outdated.
	flagUnhashed
	flagTouched
	flagDeleted
)

type entryHashes struct {
	// own is the hash of the leaf, or of the child page's top branch.
	own protocol.Hash
	// branch is the hash of the branch between the previous entry and this one.
	branch protocol.Hash
}

// handle links to a page or an external value that had no record when its parent was made. All copies of the
// parent share it, so one flush frees the memory for every version.
type handle struct {
	// unstored becomes nil once stored is valid.
	unstored atomic.Pointer[page]
	stored   reference
	// hash is that of the page's top branch. It is not yet valid while the level of pending is not 0.
	hash    protocol.Hash
	pending pendingHash
	// pool is nil unless the page can be recycled. sequence is that of the derivation that made it.
	pool     *sync.Pool
	sequence uint64
	// estimatedBytes is 0, or a result of estimateEntry for the unstored page.
	estimatedBytes atomic.Uint64
}

func newHandle(unstored *page) *handle {
	created := &handle{}
	created.unstored.Store(unstored)
	return created
}

// allocatePage returns an empty page with the given capacities. They share one object without pointers, because
// the garbage collector's work grows with the number of objects.
func allocatePage(entryCount, dataBytes, hashCount int) *page {
	entriesBytes, hashesBytes := entryCount*int(unsafe.Sizeof(entry{})), hashCount*int(unsafe.Sizeof(entryHashes{}))
	// Elements of four bytes align the entries. One more keeps an empty part inside the object.
	block := unsafe.Pointer(unsafe.SliceData(make([]uint32, (entriesBytes+hashesBytes+dataBytes)/4+1)))
	return &page{
		entries: unsafe.Slice((*entry)(block), entryCount)[:0],
		hashes:  unsafe.Slice((*entryHashes)(unsafe.Add(block, entriesBytes)), hashCount)[:0],
		data:    unsafe.Slice((*byte)(unsafe.Add(block, entriesBytes+hashesBytes)), dataBytes)[:0],
	}
}

func (e *entry) isChild() bool { return e.height > 0 }

func (e *entry) isExternal() bool { return e.flags&flagExternal != 0 }

func (e *entry) hasLink() bool { return e.isChild() || e.isExternal() }

func (p *page) getKey(index int) []byte {
	e := &p.entries[index]
	return slices.Clip(p.data[e.offset:][:e.keyBytes])
}

func (p *page) getPayload(index int) []byte {
	e := &p.entries[index]
	return slices.Clip(p.data[e.offset+uint32(e.keyBytes):][:e.payloadBytes])
}

// getData returns the keys and payloads of the entries [start, end), which must not be empty.
func (p *page) getData(start, end int) []byte {
	last := &p.entries[end-1]
	return p.data[p.entries[start].offset : last.offset+uint32(last.keyBytes)+uint32(last.payloadBytes)]
}

func (p *page) getHandle(index int) *handle {
	if index < len(p.handles) {
		return p.handles[index]
	}
	return nil
}

// getLink returns the target of an entry for which hasLink holds: in memory, or else on the disk.
func (p *page) getLink(index int) (unstored *page, stored reference) {
	if linked := p.getHandle(index); linked != nil {
		if unstored = linked.unstored.Load(); unstored != nil {
			return unstored, reference{}
		}
		return nil, linked.stored
	}
	payload := p.getPayload(index)
	if p.entries[index].isExternal() {
		payload = payload[protocol.HashSize:]
	}
	return nil, decodeReference(payload)
}

func (p *page) getBaseIndex(index int) uint8 {
	switch {
	case p.getHandle(index) != nil:
		return noBaseIndex
	case p.isBase:
		return uint8(index)
	}
	return p.entries[index].baseIndex
}

func (p *page) computeSizeBytes() int {
	return int(unsafe.Sizeof(*p)+unsafe.Sizeof(handle{})) + cap(p.entries)*int(unsafe.Sizeof(entry{})) + cap(p.data) +
		cap(p.hashes)*int(unsafe.Sizeof(entryHashes{})) + cap(p.handles)*int(unsafe.Sizeof(p))
}

// findEntry follows key's bits to the only entry that can hold it. It reads no key of the page, which must not be empty.
func (p *page) findEntry(key []byte) (found int) {
	// The right side of the last branch at which the key went left has only branches at later bits.
	skippedBit := bitIndex(math.MaxInt16)
	for index := 1; index < len(p.entries); index++ {
		if bit := p.entries[index].split; bit < skippedBit {
			if skippedBit = bit; bit.isSet(key) {
				found, skippedBit = index, math.MaxInt16
			}
		}
	}
	return found
}

// getParentBit returns the bit of the branch directly above an entry, or -1.
func (p *page) getParentBit(index int) bitIndex {
	bit := bitIndex(-1)
	if index > 0 {
		bit = p.entries[index].split
	}
	if index+1 < len(p.entries) {
		bit = max(bit, p.entries[index+1].split)
	}
	return bit
}

// compareKey compares key with an entry. It returns 0 for the row with that key, and for a child page whose rows
// all share bits that key has too.
func (p *page) compareKey(key []byte, index int) int {
	entryKey := p.getKey(index)
	if p.entries[index].isChild() && findCriticalBit(key, entryKey) >= getSeparatorBit(entryKey) {
		return 0
	}
	return bytes.Compare(key, entryKey)
}

// searchKey returns the first entry that is not below key, and whether compareKey gives 0 for it.
func (p *page) searchKey(key []byte) (index int, found bool) {
	return sort.Find(len(p.entries), func(index int) int { return p.compareKey(key, index) })
}

// findMiddle returns the first entry on the right side of the top branch above the entries [start, end). There
// must be at least two.
func (p *page) findMiddle(start, end int) int {
	if end-start > 2*maxPageEntries {
		bit := findCriticalBit(p.getKey(start), p.getKey(end-1))
		return start + sort.Search(end-start, func(index int) bool { return bit.isSet(p.getKey(start + index)) })
	}
	// The index in the low bits makes the loop free of unpredictable branches.
	least := math.MaxInt32
	for index, e := range p.entries[start+1 : end] {
		least = min(least, int(e.split)<<8|index)
	}
	return start + 1 + least&0xff
}

// getHash returns the hash of the subtree with the entries [start, end) of a hashed page.
func (p *page) getHash(start, end int) protocol.Hash {
	if end-start == 1 {
		return p.hashes[start].own
	}
	return p.hashes[p.findMiddle(start, end)].branch
}
