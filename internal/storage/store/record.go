package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"

	"github.com/maren-ledger/maren/protocol"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

// location names one record. The checksum lies with the record's parent, so it also detects a lost or a
// misdirected write. Segments are numbered from 1, and the zero value names no record.
type location struct {
	segment, offset, sizeBytes, checksum uint32
}

func (l location) isZero() bool { return l.segment == 0 }

// reference names a stored page or an external value.
type reference struct {
	// A page is its base with the changes in delta, which may be zero.
	base, delta location
	// oldestSegment and treeBytes cover all records of the subtree.
	oldestSegment uint32
	treeBytes     uint64
}

// getIdentity returns a location that no other reference has as its own.
func (r reference) getIdentity() location {
	if r.delta.isZero() {
		return r.base
	}
	return r.delta
}

func (r reference) appendTo(buffer []byte) []byte {
	for _, l := range [...]location{r.base, r.delta} {
		if buffer = binary.AppendUvarint(buffer, uint64(l.segment)); !l.isZero() {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(l.offset)), uint64(l.sizeBytes))
			buffer = binary.LittleEndian.AppendUint32(buffer, l.checksum)
		}
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(r.oldestSegment)), r.treeBytes)
}

// decodeReference takes a payload from a record with a valid checksum.
func decodeReference(payload []byte) (r reference) {
	input := recordReader{data: payload}
	for _, l := range [...]*location{&r.base, &r.delta} {
		if l.segment = uint32(input.readUvarint()); !l.isZero() {
			l.offset, l.sizeBytes, l.checksum = uint32(input.readUvarint()), uint32(input.readUvarint()), input.readUint32()
		}
	}
	r.oldestSegment, r.treeBytes = uint32(input.readUvarint()), input.readUvarint()
	return r
}

// recordReader returns zeros after the end of its data, which sets isTruncated.
type recordReader struct {
	data        []byte
	offset      int
	isTruncated bool
}

func (r *recordReader) readUvarint() (value uint64) {
	for shift := 0; r.offset < len(r.data); shift += 7 {
		next := r.data[r.offset]
		r.offset++
		if value |= uint64(next&0x7f) << (shift & 63); next < 0x80 {
			return value
		}
	}
	r.isTruncated = true
	return 0
}

func (r *recordReader) readBytes(count uint64) []byte {
	if count > uint64(len(r.data)-r.offset) {
		r.isTruncated = true
		return nil
	}
	r.offset += int(count)
	return r.data[r.offset-int(count) : r.offset]
}

func (r *recordReader) readUint32() uint32 {
	if field := r.readBytes(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// recordMasks starts the record of a page, and is followed by the entries in ownMask.
type recordMasks struct {
	// keptMask has a bit for each entry of the base that the page has too. It is 0 in a full record.
	keptMask uint32
	// ownMask has a bit for each of the page's other entries.
	ownMask uint32
}

func newFullMasks(entryCount int) recordMasks { return recordMasks{ownMask: 1<<entryCount - 1} }

// An entry's kind is kindInline, kindExternal, or kindExternal plus the height of a child page.
const (
	kindInline = iota
	kindExternal
)

// appendRecord encodes a page without handles. A key omits the whole bytes that it shares with the previous one.
// The record holds the hashes of child pages, and no other.
func appendRecord(buffer []byte, p *page, masks recordMasks) []byte {
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, masks.keptMask), masks.ownMask)
	previousIndex := -1
	for remaining := masks.ownMask; remaining != 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros32(remaining)
		e, split, kind := &p.entries[index], bitIndex(0), uint64(kindInline)
		if previousIndex >= 0 {
			split = e.split
			for between := previousIndex + 1; between < index; between++ {
				split = min(split, p.entries[between].split)
			}
		}
		if e.hasLink() {
			kind = kindExternal + uint64(e.height)
		}
		sharedBytes := split.getByteIndex()
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(split)), kind)
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(int(e.keyBytes)-sharedBytes)), uint64(e.payloadBytes))
		if buffer = append(buffer, p.getData(index, index+1)[sharedBytes:]...); e.isChild() {
			buffer = append(buffer, p.hashes[index].own[:]...)
		}
		previousIndex = index
	}
	return buffer
}

var errMalformedRecord = errors.New("record is malformed")

// decodeRecord replaces the draft with the record's own entries.
func (p *page) decodeRecord(record []byte) (recordMasks, error) {
	p.resetDraft()
	p.isHashed, p.height = false, 1
	input := recordReader{data: record}
	masks := recordMasks{keptMask: input.readUint32(), ownMask: input.readUint32()}
	p.entries = append(p.entries, make([]entry, bits.OnesCount32(masks.ownMask))...)
	p.growHashes()
	var previousKey []byte
	for index := range p.entries {
		split, kind, suffixBytes, payloadBytes := input.readUvarint(), input.readUvarint(), input.readUvarint(), input.readUvarint()
		sharedBytes, rest := split>>4, input.readBytes(suffixBytes+payloadBytes)
		if input.isTruncated || sharedBytes > uint64(len(previousKey)) || max(suffixBytes, payloadBytes) > uint64(len(rest)) {
			return masks, errMalformedRecord
		}
		e := &p.entries[index]
		*e = entry{
			offset: uint32(len(p.data)), keyBytes: uint16(sharedBytes + suffixBytes), payloadBytes: uint16(payloadBytes),
			split: bitIndex(split), baseIndex: uint8(index),
		}
		p.data = append(append(p.data, previousKey[:sharedBytes]...), rest...)
		previousKey = p.data[e.offset:][:e.keyBytes]
		if kind == kindExternal {
			e.flags = flagExternal
		} else if kind > kindExternal {
			e.height = uint16(kind - kindExternal)
			p.height = max(p.height, e.height+1)
			copy(p.hashes[index].own[:], input.readBytes(protocol.HashSize))
		}
	}
	if input.isTruncated || input.offset < len(record) {
		return masks, errMalformedRecord
	}
	return masks, nil
}

// mergeDelta replaces the draft with the page that a decoded base and delta describe.
func (p *page) mergeDelta(base, delta *page, masks recordMasks) error {
	entryCount := bits.OnesCount32(masks.keptMask) + len(delta.entries)
	if bits.Len32(masks.keptMask) > len(base.entries) || bits.Len32(masks.ownMask) > entryCount || entryCount > maxPageEntries {
		return errMalformedRecord
	}
	p.resetDraft()
	for deltaIndex := 0; len(p.entries) < entryCount; {
		if ownMask := masks.ownMask >> len(p.entries); ownMask&1 != 0 {
			count := bits.TrailingZeros32(^ownMask)
			p.appendChanges(delta, deltaIndex, deltaIndex+count)
			deltaIndex += count
		} else {
			start := bits.TrailingZeros32(masks.keptMask)
			count := min(bits.TrailingZeros32(ownMask), bits.TrailingZeros32(^(masks.keptMask >> start)))
			p.appendEntries(base, start, start+count)
			masks.keptMask &^= (1<<count - 1) << start
		}
	}
	p.isHashed, p.height = false, 1
	for index := range p.entries {
		p.height = max(p.height, p.entries[index].height+1)
	}
	return nil
}
