package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/record"
)

// A chunk of a MANIFEST starts with a checksum, the size of its payload and its type.
const (
	chunkSizeOffset  = 4
	chunkTypeOffset  = 6
	chunkHeaderBytes = 7
	// A record starts with a chunk of one of these types.
	fullChunkType, firstChunkType = 1, 2
	// In a write-ahead log, the header also has the log's number, and may have a synced offset.
	logNumberHeaderBytes  = chunkHeaderBytes + 4
	syncOffsetHeaderBytes = logNumberHeaderBytes + 8
	// Each of the three headers has this many consecutive types.
	chunkTypesPerHeader = 4
)

// hasRecordAfterDamage reports whether a record starts after an invalid one. Pebble syncs each record
// of a MANIFEST before it writes the next, so no power loss causes that. It needs no checksum file,
// which earlier releases do not write.
func hasRecordAfterDamage(manifest []byte) bool {
	reader := record.NewReader(bytes.NewReader(manifest), 0)
	var validBytes int
	for {
		payload, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return false
		} else if err == nil {
			_, err = io.Copy(io.Discard, payload)
		}
		if err != nil {
			break
		}
		validBytes = int(reader.Offset())
	}
	// The invalid record may start after padding that is shorter than a header.
	for offset := validBytes + chunkHeaderBytes; offset+chunkHeaderBytes <= len(manifest); offset++ {
		if isRecordStart(manifest[offset:]) {
			return true
		}
	}
	return false
}

func isRecordStart(chunk []byte) bool {
	chunkType := chunk[chunkTypeOffset]
	return (chunkType == fullChunkType || chunkType == firstChunkType) && measureChunk(chunk) > 0
}

// measureChunk returns the size of the chunk at the start of data, or 0 if it is invalid.
func measureChunk(data []byte) int {
	if len(data) < chunkHeaderBytes {
		return 0
	}
	headerSizes := [...]int{chunkHeaderBytes, logNumberHeaderBytes, syncOffsetHeaderBytes}
	chunkType := int(data[chunkTypeOffset])
	if chunkType == 0 || chunkType > chunkTypesPerHeader*len(headerSizes) {
		return 0
	}
	end := headerSizes[(chunkType-1)/chunkTypesPerHeader] + int(binary.LittleEndian.Uint16(data[chunkSizeOffset:]))
	if end > len(data) {
		return 0
	}
	// The format stores a masked CRC-32C, as LevelDB does.
	const maskRotation, maskDelta = 17, 0xa282ead8
	checksum := crc32.Checksum(data[chunkTypeOffset:end], castagnoliTable)
	if binary.LittleEndian.Uint32(data) != bits.RotateLeft32(checksum, maskRotation)+maskDelta {
		return 0
	}
	return end
}
