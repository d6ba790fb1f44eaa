// Package sector encodes the sectors of files that are overwritten in place.
//
// A disk writes each sector of 512 bytes atomically, so after a power loss it has its old or its new
// content. In a file that holds only valid sectors before each write, a torn write therefore leaves only
// valid ones, and an invalid one is damage. No second sync is needed to tell them apart.
package sector

import (
	"encoding/binary"
	"hash/crc32"
)

const (
	// SizeBytes is the size of an encoded Sector.
	SizeBytes = 512
	// MaxPayloadBytes bounds Sector.Payload.
	MaxPayloadBytes = SizeBytes - headerBytes

	// The header holds a CRC-32C, the ID, the tag and the size of the payload, in big-endian order.
	idOffset, tagOffset, sizeOffset, headerBytes = 4, 12, 16, 18
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Sector is a part of a record or a log. The file's format defines ID and Tag.
type Sector struct {
	ID      uint64
	Tag     uint32
	Payload []byte
}

// Append appends the encoding of s, which is valid only at fileOffset.
func Append(buffer []byte, fileOffset int64, s Sector) []byte {
	buffer = append(buffer, make([]byte, SizeBytes)...)
	encoded := buffer[len(buffer)-SizeBytes:]
	binary.BigEndian.PutUint64(encoded[idOffset:], s.ID)
	binary.BigEndian.PutUint32(encoded[tagOffset:], s.Tag)
	binary.BigEndian.PutUint16(encoded[sizeOffset:], uint16(len(s.Payload)))
	copy(encoded[headerBytes:headerBytes+len(s.Payload):SizeBytes], s.Payload)
	binary.BigEndian.PutUint32(encoded, computeChecksum(encoded, fileOffset))
	return buffer
}

// Decode reads the sector at fileOffset of a file's content, to which the payload refers.
func Decode(content []byte, fileOffset int64) (s Sector, isValid bool) {
	if fileOffset+SizeBytes > int64(len(content)) {
		return Sector{}, false
	}
	encoded := content[fileOffset : fileOffset+SizeBytes]
	payloadBytes := int(binary.BigEndian.Uint16(encoded[sizeOffset:]))
	if payloadBytes > MaxPayloadBytes || binary.BigEndian.Uint32(encoded) != computeChecksum(encoded, fileOffset) {
		return Sector{}, false
	}
	return Sector{
		ID: binary.BigEndian.Uint64(encoded[idOffset:]), Tag: binary.BigEndian.Uint32(encoded[tagOffset:]),
		Payload: encoded[headerBytes : headerBytes+payloadBytes],
	}, true
}

// computeChecksum starts from the sector's index, so that a misdirected write is damage too.
func computeChecksum(encoded []byte, fileOffset int64) uint32 {
	return crc32.Update(uint32(fileOffset/SizeBytes), castagnoliTable, encoded[idOffset:])
}
