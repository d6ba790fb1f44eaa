package objectstore_test

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
	"github.com/maren-ledger/maren/internal/storage/objectstore/objectstoretest"
)

const chunkBytes, storedChunkBytes = 256 << 10, 256<<10 + 16

// bucketOperator changes a bucket as its operator can.
type bucketOperator interface {
	CopyObjects() map[string][]byte
	SetObject(name string, content []byte)
}

func uploadObject(t *testing.T, store *objectstore.Store, name string, sizeBytes int) (objectstore.Object, []byte) {
	object, content := objectstore.Object{Name: name, SizeBytes: int64(sizeBytes)}, make([]byte, sizeBytes)
	copy(object.Key[:], name)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, store.Upload(t.Context(), object, bytes.NewReader(content)))
	return object, content
}

func checkBucket(t *testing.T, bucket objectstore.Bucket, operator bucketOperator) {
	store := objectstore.New(bucket, 1<<20)
	object, content := uploadObject(t, store, "a/first", 2*chunkBytes+100)
	uploadObject(t, store, "a/second", len(content))
	uploadObject(t, store, "ab/third", chunkBytes)
	for _, offset := range []int{0, chunkBytes - 1, 2 * chunkBytes, len(content) - 1} {
		buffer := make([]byte, len(content)-offset)
		_, err := store.ReadAt(object, buffer, int64(offset))
		require.NoError(t, err)
		require.True(t, bytes.Equal(content[offset:], buffer), "offset=%d", offset)
	}
	_, err := store.ReadAt(object, make([]byte, 2), object.SizeBytes-1)
	require.ErrorIs(t, err, io.EOF)

	objects := operator.CopyObjects()
	stored := objects[object.Name]
	require.False(t, bytes.Contains(stored, content[:16]), "the bucket holds plaintext")
	altered := slices.Clone(stored)
	altered[storedChunkBytes+1] ^= 1
	for name, damaged := range map[string][]byte{
		"missing": nil, "empty": {}, "altered": altered, "replaced": objects["a/second"],
		"truncated in a chunk": stored[:len(stored)-1], "truncated at a chunk": stored[:storedChunkBytes],
		"reordered": slices.Concat(stored[storedChunkBytes:2*storedChunkBytes], stored[:storedChunkBytes], stored[2*storedChunkBytes:]),
	} {
		operator.SetObject(object.Name, damaged)
		_, err := objectstore.New(bucket, 0).ReadAt(object, make([]byte, len(content)), 0)
		require.ErrorIs(t, err, objectstore.ErrDamaged, name)
		require.ErrorIs(t, store.Verify(t.Context(), object), objectstore.ErrDamaged, name)
	}

	for range 2 {
		require.NoError(t, store.Delete(t.Context(), object.Name))
	}
	_, err = store.ReadAt(object, make([]byte, 1), 0)
	require.ErrorIs(t, err, objectstore.ErrDamaged, "the cache keeps a deleted object")
	require.NoError(t, store.DeletePrefix(t.Context(), "a/"))
	require.Equal(t, []string{"ab/third"}, slices.Collect(maps.Keys(operator.CopyObjects())))
}

func TestReadReturnsTheUploadedBytesOrDamage(t *testing.T) {
	bucket := &objectstoretest.Bucket{}
	checkBucket(t, bucket, bucket)
}

func TestUploadFailsIfTheBucketLosesTheObject(t *testing.T) {
	bucket := &objectstoretest.Bucket{}
	bucket.BeforeRequest = func(context.Context) error {
		bucket.SetObject("lost", nil)
		return nil
	}
	err := objectstore.New(bucket, 0).Upload(t.Context(), objectstore.Object{Name: "lost", SizeBytes: 1}, bytes.NewReader([]byte{1}))
	require.ErrorIs(t, err, objectstore.ErrDamaged)
}

func TestCacheIsBounded(t *testing.T) {
	bucket, requestCount := &objectstoretest.Bucket{}, 0
	store := objectstore.New(bucket, 2*storedChunkBytes)
	object, _ := uploadObject(t, store, "object", 3*chunkBytes)
	bucket.BeforeRequest = func(context.Context) error {
		requestCount++
		return nil
	}
	for _, chunkIndex := range []int64{0, 1, 0, 1, 2, 0} {
		_, err := store.ReadAt(object, make([]byte, 1), chunkIndex*chunkBytes)
		require.NoError(t, err)
	}
	require.Equal(t, 4, requestCount)
}

func TestSilentBucketDelaysOneReadAndThenNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &objectstoretest.Bucket{}
		store := objectstore.New(bucket, 0)
		object, _ := uploadObject(t, store, "object", 1)
		bucket.BeforeRequest = func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		startTime := time.Now()
		for range 10 {
			_, err := store.ReadAt(object, make([]byte, 1), 0)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.NotErrorIs(t, err, objectstore.ErrDamaged)
		}
		require.Equal(t, 2*time.Second, time.Since(startTime))

		bucket.BeforeRequest = nil
		time.Sleep(5 * time.Second)
		_, err := store.ReadAt(object, make([]byte, 1), 0)
		require.NoError(t, err)
	})
}
