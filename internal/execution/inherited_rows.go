package execution

import (
	"encoding/binary"
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

const (
	generationPrefixBytes = 5
	// maxInheritedUnixMs is the highest time that a store key can hold.
	maxInheritedUnixMs = 1<<48 - 1
	roundBytes         = 8
)

// InheritRow returns the value with which a successor keeps a row of its predecessor that is not the application's. It keeps
// the idempotency keys, the rows that describe their windows, and their counters. A key's round becomes 0, which no
// round of the successor has.
func InheritRow(key, value []byte) (inherited []byte, isKept bool) {
	if isKeyRow(key) && len(value) > roundBytes {
		value = slices.Concat(value[:len(value)-roundBytes], make([]byte, roundBytes))
	}
	return value, isKeySpace(key)
}

// isKeySpace reports whether a row belongs to the idempotency keys.
func isKeySpace(key []byte) bool {
	if len(key) > 1 && key[0] == protocol.UsageSpace {
		return key[1] == 'k' || key[1] == 'n'
	}
	return len(key) > 0 && (key[0] == protocol.IdempotencySpace || key[0] == protocol.TimedKeySpace || key[0] == protocol.PermanentKeySpace)
}

// isKeyRow reports whether a row records one idempotency key.
func isKeyRow(key []byte) bool {
	if len(key) > 1 && (key[0] == protocol.TimedKeySpace || key[0] == protocol.PermanentKeySpace) {
		return true
	}
	return len(key) == generationPrefixBytes+protocol.PublicKeySize+protocol.HashSize && key[0] == protocol.IdempotencySpace
}

// isInheritedRow reports whether InheritRow can return a row. No value that it admits fails a round.
func isInheritedRow(key, value []byte) bool {
	switch {
	case !isKeySpace(key), string(key) == string(protocol.PermanentKeySpace):
		return false
	case isKeyRow(key):
		return len(value) == protocol.MeasureKeyRow(key) && binary.BigEndian.Uint64(value[len(value)-roundBytes:]) == 0
	case string(key) == string(protocol.IdempotencySpace):
		// A generation's number must stay far below that of the permanent one.
		const numberBytes = 4
		return len(value) == binary.Size(keyGenerations{}) && value[0] < 0x80 && holdsTimes(value[numberBytes:])
	case string(key) == string(protocol.TimedKeySpace):
		return len(value) == binary.Size(timedKeyWindow{}) && holdsTimes(value)
	}
	// The remaining rows are the impermanence time and counters.
	return len(value) == counterValueBytes && value[0] < 0x80
}

func holdsTimes(encoded []byte) bool {
	for field := range slices.Chunk(encoded, 8) {
		if binary.BigEndian.Uint64(field) > maxInheritedUnixMs {
			return false
		}
	}
	return true
}
