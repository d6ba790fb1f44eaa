package pebblestore

import (
	"math/bits"
	"sort"
)

// bitIndex addresses one bit of a key. Each key byte is a 9-bit symbol: a presence bit, then the
// byte. Past the key's end every symbol is zero. Keys then sort as their bits do, and a key
// differs from its extensions in a presence bit.
//
// The value is 16 times the byte index plus the offset in the symbol, which avoids a division.
type bitIndex uint16

// The sides of a branch, which are also the values of its bit.
const (
	left  = 0
	right = 1
)

const presenceBit = 0x100

func (b bitIndex) getByteIndex() int { return int(b >> 4) }

func (b bitIndex) getMask() uint16 { return presenceBit >> (b & 15) }

func getSymbol(key []byte, byteIndex int) uint16 {
	if byteIndex >= len(key) {
		return 0
	}
	return presenceBit | uint16(key[byteIndex])
}

// getSide returns the value of this bit in key.
func (b bitIndex) getSide(key []byte) int {
	if getSymbol(key, b.getByteIndex())&b.getMask() == 0 {
		return left
	}
	return right
}

// findSplit returns the index of the first of count sorted keys that has this bit set. The keys
// must agree in all earlier bits.
func (b bitIndex) findSplit(count int, getKey func(index int) []byte) int {
	return sort.Search(count, func(index int) bool { return b.getSide(getKey(index)) == right })
}

// findCriticalBit returns the first bit in which two keys differ, or an index past their end if
// they are equal. One of them must be within protocol.MaxKeyBytes.
func findCriticalBit(a, b []byte) bitIndex {
	byteIndex := 0
	for byteIndex < len(a) && byteIndex < len(b) && a[byteIndex] == b[byteIndex] {
		byteIndex++
	}
	difference := getSymbol(a, byteIndex) ^ getSymbol(b, byteIndex)
	return bitIndex(byteIndex<<4 + bits.Len16(presenceBit) - bits.Len16(difference))
}

// separator describes a branch by the least key that belongs on its right side. That key holds
// the bits that all rows of the branch share, then the branch's bit set, then zeros.
type separator struct {
	key []byte
	bit bitIndex
}

// newSeparator returns the separator of the branch at bit on the path to key.
func newSeparator(key []byte, bit bitIndex) separator {
	return buildSeparator(make([]byte, 0, bit.getByteIndex()+1), key, bit)
}

// buildSeparator is newSeparator in the memory of buffer.
func buildSeparator(buffer, key []byte, bit bitIndex) separator {
	byteIndex, mask := bit.getByteIndex(), bit.getMask()
	lastByte := byte(getSymbol(key, byteIndex)&^(mask-1) | mask)
	return separator{key: append(append(buffer[:0], key[:byteIndex]...), lastByte), bit: bit}
}

// slot is the key interval of one side of a branch. The zero value is the whole key space.
type slot struct {
	parent separator
	side   int
}

// appendStart appends the least key of the interval.
func (s slot) appendStart(buffer []byte) []byte {
	buffer = append(buffer, s.parent.key...)
	if s.side == right || len(s.parent.key) == 0 {
		return buffer
	}
	mask := s.parent.bit.getMask()
	if mask == presenceBit {
		return buffer[:len(buffer)-1]
	}
	buffer[len(buffer)-1] &^= byte(mask)
	return buffer
}
