package store

import (
	"bytes"
	"slices"
	"sort"
	"unsafe"

	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/protocol"
)

// page holds the rows of a small subtree in key order, with all of its hashes. The shape of the
// subtree follows from the keys. Neither array contains pointers. A page is immutable once
// computeHash has returned.
type page struct {
	rows []pageRow
	// data holds each row's key, followed by its value if that is inline.
	data []byte
}

type pageRow struct {
	leafHash protocol.Hash
	// branchHash belongs to the branch whose right side starts with this row.
	branchHash protocol.Hash
	offset     uint32
	keyBytes   uint16
	valueBytes uint16
	// external means that the value has its own record, and is not in data.
	external bool
	// dirty means that the branch hashes above this row are not yet computed.
	dirty bool
}

// emptyPage is the page of the empty subtree.
var emptyPage = &page{}

func (p *page) getKey(index int) []byte {
	row := &p.rows[index]
	return slices.Clip(p.data[row.offset:][:row.keyBytes])
}

func (p *page) getInlineValue(index int) []byte {
	row := &p.rows[index]
	return slices.Clip(p.data[row.offset:][row.keyBytes:][:row.valueBytes])
}

// getData returns the keys and inline values of the rows [start, end), which must not be empty.
func (p *page) getData(start, end int) []byte {
	if end == len(p.rows) {
		return p.data[p.rows[start].offset:]
	}
	return p.data[p.rows[start].offset:p.rows[end].offset]
}

func (p *page) getSizeBytes() int {
	return int(unsafe.Sizeof(*p)) + cap(p.rows)*int(unsafe.Sizeof(pageRow{})) + cap(p.data)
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

// appendRow adds a dirty row. It ignores value if external is set.
func (p *page) appendRow(key, value []byte, external bool, leafHash protocol.Hash) {
	if external {
		value = nil
	}
	p.rows = append(p.rows, pageRow{
		leafHash:   leafHash,
		offset:     uint32(len(p.data)),
		keyBytes:   uint16(len(key)),
		valueBytes: uint16(len(value)),
		external:   external,
		dirty:      true,
	})
	p.data = append(append(p.data, key...), value...)
}

// appendRows adds the rows [start, end) of source, with their hashes.
func (p *page) appendRows(source *page, start, end int) {
	if start == end {
		return
	}
	// The unsigned difference may wrap around; the sums below are still exact.
	offsetChange := uint32(len(p.data)) - source.rows[start].offset
	firstIndex := len(p.rows)
	p.rows = append(p.rows, source.rows[start:end]...)
	p.data = append(p.data, source.getData(start, end)...)
	for index := firstIndex; index < len(p.rows); index++ {
		p.rows[index].offset += offsetChange
	}
}

// cloneRows returns a page without spare capacity that holds the rows [start, end).
func (p *page) cloneRows(start, end int) *page {
	clone := &page{}
	clone.appendRows(p, start, end)
	return clone
}

func (p *page) clearRows() {
	p.rows, p.data = p.rows[:0], p.data[:0]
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
