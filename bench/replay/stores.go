//go:build linux

package main

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/bench/fixture"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/pebblestore"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var (
	usesPebble                 bool
	cacheMiB, keptVersionCount int
)

// commonVersion and commonStore hold the methods that have the same signature in both stores.
type commonVersion interface {
	store.Reader
	LookUpKeys(keys [][]byte) ([]store.Lookup, error)
	Number() uint64
	Root() protocol.Hash
	GetPageByteCount() int
	Release()
}

type commonStore interface {
	GetDiskUsage() store.DiskUsage
	Close() error
}

type stateVersion interface {
	commonVersion
	apply(log *pb.WriteLog) (stateVersion, error)
	applySequence(logs []*pb.WriteLog) (stateVersion, error)
	retain() stateVersion
}

type stateStore interface {
	commonStore
	acquireLatest() stateVersion
	commitDurably(v stateVersion) error
}

type typedVersion[V any] interface {
	commonVersion
	Apply(log *pb.WriteLog) (V, error)
	ApplySequence(logs []*pb.WriteLog) (V, error)
	Retain() V
}

type typedStore[V any] interface {
	commonStore
	AcquireLatest() V
	CommitDurably(v V) error
}

type versionAdapter[V typedVersion[V]] struct{ typedVersion[V] }

func (v versionAdapter[V]) apply(log *pb.WriteLog) (stateVersion, error) {
	child, err := v.Apply(log)
	return versionAdapter[V]{child}, err
}

func (v versionAdapter[V]) applySequence(logs []*pb.WriteLog) (stateVersion, error) {
	child, err := v.ApplySequence(logs)
	return versionAdapter[V]{child}, err
}

func (v versionAdapter[V]) retain() stateVersion { return versionAdapter[V]{v.Retain()} }

type storeAdapter[V typedVersion[V]] struct{ typedStore[V] }

func (s storeAdapter[V]) acquireLatest() stateVersion { return versionAdapter[V]{s.AcquireLatest()} }

func (s storeAdapter[V]) commitDurably(v stateVersion) error {
	return s.CommitDurably(v.(versionAdapter[V]).typedVersion.(V))
}

func openStore(directory string, cacheBytes int) (stateStore, error) {
	if !usesPebble {
		opened, err := store.Open(directory, chain, store.Options{PageCacheBytes: cacheBytes})
		return storeAdapter[*store.Version]{opened}, err
	}
	// Pebble subtracts its two memtables from the block cache.
	const memTablesBytes = 32 << 20
	blocks := pebble.NewCache(int64(cacheBytes/2 + memTablesBytes))
	defer blocks.Unref()
	opened, err := pebblestore.Open(directory, chain, store.Options{PageCacheBytes: cacheBytes / 2, Cache: blocks})
	return storeAdapter[*pebblestore.Version]{opened}, err
}

func buildStore(directory string, state fixture.Claims) error {
	if !usesPebble {
		return state.Build(directory, chain)
	}
	restorer, err := pebblestore.OpenRestorer(directory, chain, store.Options{})
	if err != nil {
		return err
	}
	if err := state.ImportRows(chain, func() fixture.Segment { return restorer.NewSegment() }); err != nil {
		return errors.Join(err, restorer.Close())
	}
	built, err := restorer.FinishImport()
	if err != nil {
		return err
	}
	return built.Close()
}
