package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// S3Config names a bucket that exists.
type S3Config struct {
	// Endpoint has the scheme http or https.
	Endpoint, Bucket, Region     string
	AccessKeyID, SecretAccessKey string
}

type s3Bucket struct {
	core *minio.Core
	name string
}

// NewS3Bucket sends no request.
func NewS3Bucket(config S3Config) (Bucket, error) {
	const maxAttemptCount = 3
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil {
		return nil, err
	}
	core, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""),
		Secure: endpoint.Scheme == "https", Region: config.Region, MaxRetries: maxAttemptCount,
	})
	return &s3Bucket{core: core, name: config.Bucket}, err
}

// PutObject uses one request, since an interrupted multipart upload leaves parts that no listing of objects shows.
func (b *s3Bucket) PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error {
	_, err := b.core.PutObject(ctx, b.name, name, content, sizeBytes, "", "", minio.PutObjectOptions{})
	return err
}

func (b *s3Bucket) GetRange(ctx context.Context, name string, offset int64, buffer []byte) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	body, info, _, err := b.core.GetObject(ctx, b.name, name, options)
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.InvalidRange {
		return fmt.Errorf("code=%s: %w", code, ErrDamaged)
	} else if err != nil {
		return err
	}
	// A body that ends before its declared size is a failure of the connection, and not of the object.
	if info.Size >= 0 && info.Size < int64(len(buffer)) {
		return errors.Join(fmt.Errorf("size_bytes=%d of the range, expected %d: %w", info.Size, len(buffer), ErrDamaged), body.Close())
	}
	_, err = io.ReadFull(body, buffer)
	return errors.Join(err, body.Close())
}

func (b *s3Bucket) DeleteObject(ctx context.Context, name string) error {
	return b.core.RemoveObject(ctx, b.name, name, minio.RemoveObjectOptions{})
}

func (b *s3Bucket) DeletePrefix(ctx context.Context, prefix string) error {
	for listed := range b.core.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if listed.Err != nil {
			return listed.Err
		}
		if err := b.DeleteObject(ctx, listed.Key); err != nil {
			return err
		}
	}
	// The listing ends without an error when its context does.
	return ctx.Err()
}
