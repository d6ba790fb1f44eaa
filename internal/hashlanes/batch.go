// Package hashlanes computes many independent SHA-256 hashes of short messages. With AVX-512 it hashes 16 at
// once, and with the SHA extensions two. Elsewhere, and with the build tag purego, it uses crypto/sha256.
package hashlanes

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

const (
	laneCount     = 16
	blockBytes    = sha256.BlockSize
	maxLaneBlocks = 8
	// minPaddingBytes is the size of SHA-256's end marker and length field.
	minPaddingBytes = 9
	// With fewer than minLaneCount messages, crypto/sha256 is faster, and so are pairs with up to maxPairedCount.
	minLaneCount, maxPairedCount = 5, 10
)

// Batch groups messages by their number of blocks. The zero value works. It is not safe for concurrent use.
type Batch[Hash ~[sha256.Size]byte] struct {
	// Hashes holds the results, and any inputs that the caller puts there. They are addressed by index, because
	// the garbage collector's write barrier would cost more for a pointer than the hash does.
	Hashes []Hash

	queues [maxLaneBlocks + 1]queue
	// usedQueues has a bit for each queue that may hold messages.
	usedQueues uint
	buffer     []byte
	// These let tests run the paths of other processors.
	avoidsLanes, avoidsPairs bool
}

type queue struct {
	// messages keeps each lane's padding for its size in sizes.
	messages     [laneCount * maxLaneBlocks * blockBytes]byte
	destinations [laneCount]int32
	sizes        [laneCount]int
	count        int
}

// AddMessage sets Hashes[destination] to the hash of tag, first and second, at the latest in Flush. It copies its
// inputs, which may overlap that element. first may be nil.
func (b *Batch[Hash]) AddMessage(destination int32, tag, first *Hash, second []byte) {
	offset := sha256.Size
	if first != nil {
		offset += sha256.Size
	}
	size := offset + len(second)
	blockCount := (size + minPaddingBytes + blockBytes - 1) / blockBytes
	if !b.usesLanes() && !b.usesPairs() || blockCount > maxLaneBlocks {
		if b.buffer = append(b.buffer[:0], (*tag)[:]...); first != nil {
			b.buffer = append(b.buffer, (*first)[:]...)
		}
		b.buffer = append(b.buffer, second...)
		b.Hashes[destination] = sha256.Sum256(b.buffer)
		return
	}
	q := &b.queues[blockCount]
	message := q.messages[q.count*blockCount*blockBytes:][:blockCount*blockBytes]
	if copyHash(message, (*tag)[:]); first != nil {
		copyHash(message[sha256.Size:], (*first)[:])
	}
	if len(second) == sha256.Size {
		copyHash(message[offset:], second)
	} else {
		copy(message[offset:], second)
	}
	if q.sizes[q.count] != size {
		clear(message[size:])
		message[size] = 0x80
		binary.BigEndian.PutUint64(message[len(message)-8:], uint64(size)*8)
		q.sizes[q.count] = size
	}
	q.destinations[q.count] = destination
	b.usedQueues |= 1 << blockCount
	if q.count++; q.count == laneCount {
		b.flushQueue(blockCount)
	}
}

// copyHash moves each half through a register. An assignment of the whole array would call memmove.
func copyHash(destination, source []byte) {
	const halfBytes = sha256.Size / 2
	*(*[halfBytes]byte)(destination), *(*[halfBytes]byte)(destination[halfBytes:]) = [halfBytes]byte(source), [halfBytes]byte(source[halfBytes:])
}

// Flush completes the hashes of all added messages.
func (b *Batch[Hash]) Flush() {
	for ; b.usedQueues != 0; b.usedQueues &= b.usedQueues - 1 {
		b.flushQueue(bits.TrailingZeros(b.usedQueues))
	}
}

func (b *Batch[Hash]) flushQueue(blockCount int) {
	q := &b.queues[blockCount]
	var digests [laneCount][sha256.Size]byte
	switch {
	case b.usesPairs() && (!b.usesLanes() || q.count <= maxPairedCount):
		hashInPairs(&digests, q.messages[:], blockCount, q.count)
	case b.usesLanes() && q.count >= minLaneCount:
		hashInLanes(&digests, q.messages[:], blockCount)
	default:
		for lane := range q.count {
			digests[lane] = sha256.Sum256(q.messages[lane*blockCount*blockBytes:][:q.sizes[lane]])
		}
	}
	for lane, destination := range q.destinations[:q.count] {
		b.Hashes[destination] = digests[lane]
	}
	q.count = 0
}

func (b *Batch[Hash]) usesLanes() bool { return hasLanes && !b.avoidsLanes }

func (b *Batch[Hash]) usesPairs() bool { return hasPairs && !b.avoidsPairs }
