package store

import (
	"bytes"
	"encoding/binary"
)

const (
	// No chunk crosses a multiple of logBlockBytes. A remainder that holds no header is filled with zeros.
	logBlockBytes = 32 << 10
	// Pebble closes a write-ahead log with an empty chunk of this type, without a checksum, that has the next log number.
	trailerChunkType = 5
)

// hasDamagedTail examines a log without a checksum file, as earlier releases write it. It reports whether the log has
// an invalid chunk although it was closed, or one that differs from a valid chunk in one bit. A torn write lacks whole sectors.
func hasDamagedTail(name string, content []byte) bool {
	offset := findInvalidChunk(content)
	if number, isLog := parseLogNumber(name); isLog {
		trailer := binary.LittleEndian.AppendUint32([]byte{chunkTypeOffset: trailerChunkType}, uint32(number)+1)
		if bytes.HasPrefix(content[offset:], trailer) {
			return false
		}
		// Anywhere else, those bytes can be stale payload of a reused file.
		if bytes.HasSuffix(content[offset:], trailer) {
			return true
		}
	}
	return repairFlippedBit(bytes.Clone(getBlockRemainder(content, offset)))
}

// repairFlippedBit flips the bit that makes the chunk at the start of the slice valid, if there is one.
func repairFlippedBit(chunk []byte) (isRepaired bool) {
	for index := range chunk {
		for bit := range 8 {
			chunk[index] ^= 1 << bit
			if measureChunk(chunk) > 0 {
				return true
			}
			chunk[index] ^= 1 << bit
		}
	}
	return false
}

// findInvalidChunk returns the offset of the first invalid chunk, or len(content).
func findInvalidChunk(content []byte) (offset int) {
	for offset < len(content) {
		remainder := getBlockRemainder(content, offset)
		sizeBytes := measureChunk(remainder)
		if len(remainder) < syncOffsetHeaderBytes && len(bytes.TrimLeft(remainder, "\x00")) == 0 {
			sizeBytes = len(remainder)
		}
		if sizeBytes == 0 {
			break
		}
		offset += sizeBytes
	}
	return offset
}

func getBlockRemainder(content []byte, offset int) []byte {
	return content[offset:min(len(content), (offset/logBlockBytes+1)*logBlockBytes)]
}
