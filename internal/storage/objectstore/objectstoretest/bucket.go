// Package objectstoretest has buckets for tests: one in memory, and one of a real server.
package objectstoretest

import (
	"context"
	"io"
	"maps"
	"strings"
	"sync"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
)

// Bucket is an objectstore.Bucket in memory. Its zero value is empty.
type Bucket struct {
	// BeforeRequest, unless it is nil, can fail or delay each request.
	BeforeRequest func(ctx context.Context) error

	mutex   sync.Mutex
	objects map[string][]byte
}

// CopyObjects returns the content of each object, which nobody may modify.
func (b *Bucket) CopyObjects() map[string][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.objects)
}

// SetObject deletes the object if content is nil.
func (b *Bucket) SetObject(name string, content []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.objects == nil {
		b.objects = map[string][]byte{}
	}
	if b.objects[name] = content; content == nil {
		delete(b.objects, name)
	}
}

func (b *Bucket) beginRequest(ctx context.Context) error {
	if b.BeforeRequest == nil {
		return ctx.Err()
	}
	return b.BeforeRequest(ctx)
}

// PutObject implements objectstore.Bucket.
func (b *Bucket) PutObject(ctx context.Context, name string, content io.Reader, sizeBytes int64) error {
	if err := b.beginRequest(ctx); err != nil {
		return err
	}
	stored := make([]byte, sizeBytes)
	_, err := io.ReadFull(content, stored)
	if err == nil {
		b.SetObject(name, stored)
	}
	return err
}

// GetRange implements objectstore.Bucket.
func (b *Bucket) GetRange(ctx context.Context, name string, offset int64, buffer []byte) error {
	if err := b.beginRequest(ctx); err != nil {
		return err
	}
	stored := b.CopyObjects()[name]
	if int(offset)+len(buffer) > len(stored) {
		return objectstore.ErrDamaged
	}
	copy(buffer, stored[offset:])
	return nil
}

// DeleteObject implements objectstore.Bucket.
func (b *Bucket) DeleteObject(ctx context.Context, name string) error {
	err := b.beginRequest(ctx)
	if err == nil {
		b.SetObject(name, nil)
	}
	return err
}

// DeletePrefix implements objectstore.Bucket.
func (b *Bucket) DeletePrefix(ctx context.Context, prefix string) error {
	err := b.beginRequest(ctx)
	for name := range b.CopyObjects() {
		if err == nil && strings.HasPrefix(name, prefix) {
			b.SetObject(name, nil)
		}
	}
	return err
}
