package hashlanes

import (
	"crypto/sha256"
	"sync"
)

var batches = sync.Pool{New: func() any { return new(Batch[[sha256.Size]byte]) }}

// Message is the input of Batch.AddMessage.
type Message struct {
	Tag, First *[sha256.Size]byte
	Second     []byte
}

// HashEach sets each element of hashes to the hash of the message with its index.
func HashEach[Hash ~[sha256.Size]byte](hashes []Hash, getMessage func(index int) Message) {
	// chunkLength fills the lanes for the usual sizes of messages, and keeps the results in the processor's cache.
	const chunkLength = 512
	batch := batches.Get().(*Batch[[sha256.Size]byte])
	if batch.Hashes == nil {
		batch.Hashes = make([][sha256.Size]byte, chunkLength)
	}
	for start := 0; start < len(hashes); start += chunkLength {
		chunk := hashes[start:min(start+chunkLength, len(hashes))]
		for offset := range chunk {
			message := getMessage(start + offset)
			batch.AddMessage(int32(offset), message.Tag, message.First, message.Second)
		}
		batch.Flush()
		for offset := range chunk {
			chunk[offset] = batch.Hashes[offset]
		}
	}
	batches.Put(batch)
}
