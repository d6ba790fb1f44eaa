// Package hashlanes computes many independent SHA-256 hashes of short messages. With AVX-512 it hashes 16 at
// once. Elsewhere, and with the build tag purego, it uses crypto/sha256.
package hashlanes

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/maren-ledger/maren/protocol"
)

const (
	laneCount     = 16
	blockBytes    = sha256.BlockSize
	maxLaneBlocks = 8
	// minPaddingBytes is the size of SHA-256's end marker and length field.
	minPaddingBytes = 9
	// With fewer than minLaneCount messages, the scalar instructions are faster.
	minLaneCount = 5
)

// Batch groups messages by their number of blocks. The zero value works. It is not safe for concurrent use.
type Batch struct {
	queues [maxLaneBlocks + 1]queue
	// usedQueues has a bit for each queue that may hold messages.
	usedQueues uint
	buffer     []byte
	// isPortable lets tests run the portable path on any processor.
	isPortable bool
}

type queue struct {
	// messages keeps each lane's padding for its size in sizes.
	messages     [laneCount * maxLaneBlocks * blockBytes]byte
	destinations [laneCount]*protocol.Hash
	sizes        [laneCount]int
	count        int
}

// AddMessage sets destination to the hash of tag, first and second, at the latest in Flush. It copies its
// inputs, which may overlap destination. first may be nil.
func (b *Batch) AddMessage(destination, tag, first *protocol.Hash, second []byte) {
	offset := protocol.HashSize
	if first != nil {
		offset += protocol.HashSize
	}
	size := offset + len(second)
	blockCount := (size + minPaddingBytes + blockBytes - 1) / blockBytes
	if !hasLanes || b.isPortable || blockCount > maxLaneBlocks {
		if b.buffer = append(b.buffer[:0], tag[:]...); first != nil {
			b.buffer = append(b.buffer, first[:]...)
		}
		b.buffer = append(b.buffer, second...)
		*destination = sha256.Sum256(b.buffer)
		return
	}
	q := &b.queues[blockCount]
	message := q.messages[q.count*blockCount*blockBytes:][:blockCount*blockBytes]
	if *(*protocol.Hash)(message) = *tag; first != nil {
		*(*protocol.Hash)(message[protocol.HashSize:]) = *first
	}
	copy(message[offset:], second)
	if q.sizes[q.count] != size {
		clear(message[size:])
		message[size] = 0x80
		binary.BigEndian.PutUint64(message[len(message)-8:], uint64(size)*8)
		q.sizes[q.count] = size
	}
	q.destinations[q.count] = destination
	b.usedQueues |= 1 << blockCount
	if q.count++; q.count == laneCount {
		q.flush(blockCount)
	}
}

// Flush completes the hashes of all added messages.
func (b *Batch) Flush() {
	for ; b.usedQueues != 0; b.usedQueues &= b.usedQueues - 1 {
		blockCount := bits.TrailingZeros(b.usedQueues)
		b.queues[blockCount].flush(blockCount)
		clear(b.queues[blockCount].destinations[:])
	}
}

func (q *queue) flush(blockCount int) {
	if q.count < minLaneCount {
		for lane, destination := range q.destinations[:q.count] {
			*destination = sha256.Sum256(q.messages[lane*blockCount*blockBytes:][:q.sizes[lane]])
		}
	} else {
		var digests [laneCount]protocol.Hash
		hashMessages(&digests, q.messages[:], blockCount)
		for lane, destination := range q.destinations[:q.count] {
			*destination = digests[lane]
		}
	}
	q.count = 0
}
