//go:build s3

package objectstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
	"github.com/maren-ledger/maren/internal/storage/objectstore/objectstoretest"
)

func TestS3ReadReturnsTheUploadedBytesOrDamage(t *testing.T) {
	server := objectstoretest.StartServer(t)
	bucket, err := objectstore.NewS3Bucket(server.Config)
	require.NoError(t, err)
	checkBucket(t, bucket, server)

	object, _ := uploadObject(t, objectstore.New(bucket, 0), "object", 1)
	wrongSecret, wrongBucket := server.Config, server.Config
	wrongSecret.SecretAccessKey, wrongBucket.Bucket = "wrong-secret-key", "unknown"
	for _, config := range []objectstore.S3Config{wrongSecret, wrongBucket} {
		bucket, err := objectstore.NewS3Bucket(config)
		require.NoError(t, err)
		err = objectstore.New(bucket, 0).Verify(t.Context(), object)
		require.Error(t, err)
		require.NotErrorIs(t, err, objectstore.ErrDamaged, "a wrong setting says nothing about the object")
		require.NotContains(t, err.Error(), config.SecretAccessKey)
	}
}
