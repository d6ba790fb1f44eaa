package pebblestore

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/protocol"
)

// page holds the rows of a small subtree in key order, with all of its hashes. The shape of the
// subtree follows from the keys. Its content is immutable once computeHash has returned.
type page struct {
	// rows is reused once no version has the page.
	rows []pageRow
	// data holds each row's key, followed by its value if that is inline.
	data []byte
	// values holds external values at the indexes of their rows. It may be shorter than rows, and may
	// lack any value but an uncommitted one.
	values [][]byte

	// sequence is that of the derivation that created the page, and baseSequence that of the snapshot that
	// it read. Both are 0 in a loaded page.
	sequence, baseSequence uint64
	sizeBytes              int
	// wasUsed delays the page's eviction.
	wasUsed atomic.Bool
}

type pageRow struct {
	leafHash protocol.Hash
	// branchHash belongs to the branch whose right side starts with this row.
	branchHash protocol.Hash
	// sequence is that of the derivation that wrote the row, or 0 if the row was loaded.
	sequence uint64
	offset   uint32
	keyBytes uint16
	// valueBytes is the size of an inline value, or externalValueBytes.
	valueBytes uint8
	// dirty means that the branch hashes above this row are not yet computed.
	dirty bool
}

// externalValueBytes marks a value that has its own record.
const externalValueBytes = math.MaxUint8

func (r *pageRow) isExternal() bool { return r.valueBytes == externalValueBytes }

// emptyPage is the page of the empty subtree.
var emptyPage = &page{}

func (p *page) getKey(index int) []byte {
	row := &p.rows[index]
	return slices.Clip(p.data[row.offset:][:row.keyBytes])
}

// getInlineValue returns nil for an external value.
func (p *page) getInlineValue(index int) []byte {
	row := &p.rows[index]
	if row.isExternal() {
		return nil
	}
	return slices.Clip(p.data[row.offset:][row.keyBytes:][:row.valueBytes])
}

// getValue returns a row's value, if it is in memory. No external value is empty.
func (p *page) getValue(index int) (value []byte, found bool) {
	if !p.rows[index].isExternal() {
		return p.getInlineValue(index), true
	}
	if index < len(p.values) {
		value = p.values[index]
	}
	return value, value != nil
}

// appendValues sets the values of the rows from firstIndex on, none of which has one yet.
func (p *page) appendValues(firstIndex int, values ...[]byte) {
	p.values = append(append(p.values, make([][]byte, firstIndex-len(p.values))...), values...)
}

// dropLargeValues removes those that a snapshot at sequence holds. A page that is written again and
// again would otherwise keep up to one for each row.
func (p *page) dropLargeValues(sequence uint64) {
	for index, value := range p.values {
		if len(value) >= minSeparatedValueBytes && p.rows[index].sequence <= sequence {
			p.values[index] = nil
		}
	}
}

// getData returns the keys and inline values of the rows [start, end), which must not be empty.
func (p *page) getData(start, end int) []byte {
	if end == len(p.rows) {
		return p.data[p.rows[start].offset:]
	}
	return p.data[p.rows[start].offset:p.rows[end].offset]
}

func (p *page) computeSizeBytes() int {
	sizeBytes := int(unsafe.Sizeof(*p)) + cap(p.rows)*int(unsafe.Sizeof(pageRow{})) + cap(p.data)
	for _, value := range p.values {
		sizeBytes += int(unsafe.Sizeof(value)) + len(value)
	}
	return sizeBytes
}

// searchKey returns the index of the first row at or above key, and whether it equals key.
func (p *page) searchKey(key []byte) (index int, found bool) {
	return sort.Find(len(p.rows), func(index int) int { return bytes.Compare(key, p.getKey(index)) })
}

// splitRows returns the top branch of the subtree with the rows [start, end): its bit, and the
// index of the first row on its right side. It needs at least two rows.
func (p *page) splitRows(start, end int) (bit bitIndex, middle int) {
	bit = findCriticalBit(p.getKey(start), p.getKey(end-1))
	return bit, start + bit.findSplit(end-start, func(index int) []byte { return p.getKey(start + index) })
}

// appendRow adds a dirty row. It ignores value if isExternal is set.
func (p *page) appendRow(key, value []byte, isExternal bool, leafHash protocol.Hash) *pageRow {
	row := pageRow{
		leafHash: leafHash, offset: uint32(len(p.data)), keyBytes: uint16(len(key)), valueBytes: externalValueBytes,
		dirty: true,
	}
	p.data = append(p.data, key...)
	if !isExternal {
		row.valueBytes = uint8(len(value))
		p.data = append(p.data, value...)
	}
	p.rows = append(p.rows, row)
	return &p.rows[len(p.rows)-1]
}

// appendRows adds the rows [start, end) of source, with their hashes.
func (p *page) appendRows(source *page, start, end int) {
	if start == end {
		return
	}
	p.appendRowsWithoutData(source, start, end)
	p.data = append(p.data, source.getData(start, end)...)
}

// appendRowsWithoutData requires start < end. The caller then appends the rows' data.
func (p *page) appendRowsWithoutData(source *page, start, end int) {
	// The unsigned difference may wrap around; the sums below are still exact.
	offsetChange := uint32(len(p.data)) - source.rows[start].offset
	firstIndex := len(p.rows)
	p.rows = append(p.rows, source.rows[start:end]...)
	for index := firstIndex; index < len(p.rows); index++ {
		p.rows[index].offset += offsetChange
	}
	if start < len(source.values) {
		p.appendValues(firstIndex, source.values[start:min(end, len(source.values))]...)
	}
}

func (p *page) clearRows() {
	clear(p.values)
	p.rows, p.data, p.values = p.rows[:0], p.data[:0], p.values[:0]
}

func (p *page) markAllDirty() {
	for index := range p.rows {
		p.rows[index].dirty = true
	}
}

// computeHash updates the branch hashes above the dirty rows, and returns the hash of the page,
// which must not be empty.
func (p *page) computeHash(hasher *trie.Hasher) protocol.Hash {
	return p.computeSubtreeHash(hasher, 0, len(p.rows))
}

// getHash returns the result of computeHash.
func (p *page) getHash() protocol.Hash {
	if len(p.rows) == 1 {
		return p.rows[0].leafHash
	}
	_, middle := p.splitRows(0, len(p.rows))
	return p.rows[middle].branchHash
}

func (p *page) computeSubtreeHash(hasher *trie.Hasher, start, end int) protocol.Hash {
	if end-start == 1 {
		p.rows[start].dirty = false
		return p.rows[start].leafHash
	}
	_, middle := p.splitRows(start, end)
	for index := start; index < end; index++ {
		if p.rows[index].dirty {
			p.rows[middle].branchHash = hasher.HashBranch(
				p.computeSubtreeHash(hasher, start, middle), p.computeSubtreeHash(hasher, middle, end))
			break
		}
	}
	return p.rows[middle].branchHash
}
