// Package objectstore keeps immutable files in an S3-compatible bucket that it does not trust. Each object is encrypted
// and authenticated in chunks, so a ranged read returns the uploaded bytes or an error.
package objectstore

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
)

const (
	// chunkBytes of plaintext are the unit of encryption, of a ranged read and of the cache.
	chunkBytes       = 256 << 10
	tagBytes         = 16
	storedChunkBytes = chunkBytes + tagBytes

	// readTimeout bounds how long one chunk holds up a query.
	readTimeout = 2 * time.Second
	// suspensionTime is how long all reads fail at once after one has found the store unavailable.
	suspensionTime     = 5 * time.Second
	maxConcurrentReads = 16
	// transferTimeout gives an object of 128 MiB about 2 Mbit/s.
	transferTimeout = 10 * time.Minute
	deleteTimeout   = time.Minute
)

// ErrDamaged reports an object that is missing, truncated or altered. Any other error says nothing about the object.
var ErrDamaged = errors.New("the object is missing, truncated or altered")

// Bucket is the storage of a Store. Its methods return once their context ends.
type Bucket interface {
	// PutObject returns once the object is durable.
	PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error
	// GetRange fills buffer from offset on. It returns ErrDamaged if the object has no such range.
	GetRange(ctx context.Context, name string, offset int64, buffer []byte) error
	// DeleteObject succeeds for a missing object too.
	DeleteObject(ctx context.Context, name string) error
	// DeletePrefix deletes the objects whose names start with prefix.
	DeletePrefix(ctx context.Context, prefix string) error
}

// Key is an AES-256 key. It must be random, and encrypt only one content.
type Key [32]byte

// Object holds all that a read needs.
type Object struct {
	Name string
	Key  Key
	// SizeBytes is the size of the plaintext.
	SizeBytes int64
}

func (o Object) countChunks() int64 { return (o.SizeBytes + chunkBytes - 1) / chunkBytes }

func (o Object) getStoredBytes() int64 { return o.SizeBytes + tagBytes*o.countChunks() }

func (o Object) newCipher() cipher.AEAD {
	// Neither call fails for a key of this size.
	block, _ := aes.NewCipher(o.Key[:])
	aead, _ := cipher.NewGCM(block)
	return aead
}

func encodeNonce(chunkIndex int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(chunkIndex))
}

type chunkID struct {
	name  string
	index int64
}

// Store is safe for concurrent use.
type Store struct {
	bucket Bucket
	cache  *lru.Cache[chunkID, []byte]
	reads  *semaphore.Weighted
	// outage is nil, or the latest read that found the store unavailable.
	outage atomic.Pointer[outage]
}

type outage struct {
	err     error
	endTime time.Time
}

// New sends no request. The cache holds at most cacheBytes, and at least one chunk.
func New(bucket Bucket, cacheBytes int) *Store {
	cache, _ := lru.New[chunkID, []byte](max(1, cacheBytes/storedChunkBytes)) // It fails only for a size below 1.
	return &Store{bucket: bucket, cache: cache, reads: semaphore.NewWeighted(maxConcurrentReads)}
}

// Upload returns once the object is durable, and has been read back whole.
func (s *Store) Upload(ctx context.Context, object Object, content io.ReaderAt) error {
	putCtx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	size := object.getStoredBytes()
	// A section can seek, so that the bucket can repeat a failed request.
	encrypted := io.NewSectionReader(&encryptor{object: object, content: content}, 0, size)
	if err := s.bucket.PutObject(putCtx, object.Name, encrypted, size); err != nil {
		return fmt.Errorf("upload object=%s: %w", object.Name, err)
	}
	return s.Verify(ctx, object)
}

// encryptor reads the stored form of an object.
type encryptor struct {
	object  Object
	content io.ReaderAt
	// mutex guards the latest chunk, since a failed request can still be reading when the next one starts.
	mutex      sync.Mutex
	chunk      []byte
	chunkIndex int64
}

func (e *encryptor) ReadAt(buffer []byte, offset int64) (readBytes int, _ error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for readBytes < len(buffer) {
		position := offset + int64(readBytes)
		if index := position / storedChunkBytes; e.chunk == nil || index != e.chunkIndex {
			plaintext := make([]byte, min(chunkBytes, e.object.SizeBytes-index*chunkBytes), storedChunkBytes)
			if count, err := e.content.ReadAt(plaintext, index*chunkBytes); count < len(plaintext) {
				return readBytes, fmt.Errorf("read chunk_index=%d of the source: %w", index, err)
			}
			e.chunk, e.chunkIndex = e.object.newCipher().Seal(plaintext[:0], encodeNonce(index), plaintext, nil), index
		}
		readBytes += copy(buffer[readBytes:], e.chunk[position%storedChunkBytes:])
	}
	return readBytes, nil
}

// Verify authenticates the whole object, without the cache.
func (s *Store) Verify(ctx context.Context, object Object) error {
	const stepChunks = 32
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	for index := int64(0); index < object.countChunks(); index += stepChunks {
		if _, err := s.fetchChunks(ctx, object, index, stepChunks); err != nil {
			return err
		}
	}
	return nil
}

// Probe authenticates the object's last chunk, without the cache, and within the timeout of a read.
func (s *Store) Probe(ctx context.Context, object Object) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	_, err := s.fetchChunks(ctx, object, object.countChunks()-1, 1)
	return err
}

// fetchChunks returns the plaintext of at most maxCount chunks.
func (s *Store) fetchChunks(ctx context.Context, object Object, firstIndex, maxCount int64) (chunks [][]byte, _ error) {
	offset := firstIndex * storedChunkBytes
	stored := make([]byte, min(maxCount*storedChunkBytes, object.getStoredBytes()-offset))
	if err := s.bucket.GetRange(ctx, object.Name, offset, stored); err != nil {
		return nil, fmt.Errorf("read object=%s offset=%d: %w", object.Name, offset, err)
	}
	aead := object.newCipher()
	for index := firstIndex; len(stored) > 0; index++ {
		sealed := stored[:min(len(stored), storedChunkBytes)]
		plaintext, err := aead.Open(sealed[:0], encodeNonce(index), sealed, nil)
		if err != nil {
			return nil, fmt.Errorf("authenticate object=%s chunk_index=%d: %w", object.Name, index, ErrDamaged)
		}
		chunks, stored = append(chunks, plaintext), stored[len(sealed):]
	}
	return chunks, nil
}

// ReadAt is that of io.ReaderAt. Each chunk that is not cached takes at most readTimeout.
func (s *Store) ReadAt(object Object, buffer []byte, offset int64) (readBytes int, _ error) {
	for readBytes < len(buffer) {
		position := offset + int64(readBytes)
		if position >= object.SizeBytes {
			return readBytes, io.EOF
		}
		chunk, err := s.loadChunk(object, position/chunkBytes)
		if err != nil {
			return readBytes, err
		}
		readBytes += copy(buffer[readBytes:], chunk[position%chunkBytes:])
	}
	return readBytes, nil
}

func (s *Store) loadChunk(object Object, index int64) ([]byte, error) {
	id := chunkID{object.Name, index}
	if cached, found := s.cache.Get(id); found {
		return cached, nil
	}
	if latest := s.outage.Load(); latest != nil && time.Now().Before(latest.endTime) {
		return nil, latest.err
	}
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	if err := s.reads.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("wait for one of max_concurrent_reads=%d: %w", maxConcurrentReads, err)
	}
	defer s.reads.Release(1)
	chunks, err := s.fetchChunks(ctx, object, index, 1)
	if err != nil {
		if !errors.Is(err, ErrDamaged) {
			s.outage.Store(&outage{err, time.Now().Add(suspensionTime)})
		}
		return nil, err
	}
	s.cache.Add(id, chunks[0])
	return chunks[0], nil
}

// Delete succeeds for a missing object too.
func (s *Store) Delete(ctx context.Context, name string) error {
	for _, id := range s.cache.Keys() {
		if id.name == name {
			s.cache.Remove(id)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	if err := s.bucket.DeleteObject(ctx, name); err != nil {
		return fmt.Errorf("delete object=%s: %w", name, err)
	}
	return nil
}

// DeletePrefix deletes the objects whose names start with prefix. After a timeout, another call continues.
func (s *Store) DeletePrefix(ctx context.Context, prefix string) error {
	ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
	defer cancel()
	if err := s.bucket.DeletePrefix(ctx, prefix); err != nil {
		return fmt.Errorf("delete the objects with prefix=%s: %w", prefix, err)
	}
	return nil
}
