package pebblestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/protocol"
)

// Store is the persistent state of one runtime or of the ledger. It is safe for concurrent use.
type Store struct {
	database          *pebble.DB
	settings          *pebble.Options
	directory         string
	chainID           string
	hasher            *trie.Hasher
	maxPageRows       int
	minParallelWrites int
	// loadTimePerWrite is a moving average of the nanoseconds that Apply spends loading pages.
	loadTimePerWrite atomic.Int64
	arena            *arena
	snapshots        snapshotTracker

	// health is cancelled with the first background error. Pebble retries a failed flush for
	// ever, so without it a full disk would block the node instead of stopping it.
	health        context.Context
	recordFailure context.CancelCauseFunc

	// commitMutex serializes commits. It is acquired before mutex.
	commitMutex sync.Mutex
	// mayHaveMemTableRecords is guarded by commitMutex.
	mayHaveMemTableRecords bool
	// operations counts the calls that use Pebble. It is incremented under mutex, before closed
	// is set.
	operations sync.WaitGroup

	// mutex guards the fields below, and is never held during I/O.
	mutex  sync.Mutex
	closed bool
	// latest is the newest committed version. The store holds one reference to it.
	latest *Version
	// versions holds every referenced version.
	versions      map[*Version]struct{}
	durableNumber uint64
}

// Open opens the store in directory, or creates an empty one. After a crash the store is at a
// committed version no older than the last result of GetDurableNumber.
func Open(directory string, chain *protocol.Chain, options store.Options) (*Store, error) {
	s, err := openDatabase(directory, chain, options)
	if err != nil {
		return nil, err
	}
	if err := s.loadLatest(); err != nil {
		return nil, fmt.Errorf("open store: directory=%s: %w", directory, errors.Join(err, s.Close()))
	}
	return s, nil
}

// openDatabase returns a store that has no version yet.
func openDatabase(directory string, chain *protocol.Chain, options store.Options) (*Store, error) {
	s := &Store{
		chainID:           chain.ID(),
		hasher:            trie.NewHasher(chain),
		maxPageRows:       defaultMaxPageRows,
		minParallelWrites: defaultMinParallelWrites,
		arena:             newArena(cmp.Or(options.PageCacheBytes, store.DefaultPageCacheBytes)),
		directory:         directory,
		versions:          map[*Version]struct{}{},
	}
	s.health, s.recordFailure = context.WithCancelCause(context.Background())

	s.settings = newStateOptions(options)
	var err error
	if s.database, err = store.OpenPebble(directory, s.settings); err != nil {
		return nil, fmt.Errorf("open store: directory=%s: %w", directory, err)
	}
	return s, nil
}

// AcquireLatest returns a reference to the newest committed version. In a new store that is the
// empty version with number 0.
func (s *Store) AcquireLatest() *Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest.referenceCount++
	return s.latest
}

// Flush makes every commit durable that returned before the call.
func (s *Store) Flush() error {
	if !s.beginOperation() {
		return store.ErrClosed
	}
	defer s.operations.Done()
	return s.flushMemTables()
}

// GetDurableNumber returns the number of the newest version that would survive a power loss. It
// advances on Flush, and by itself whenever Pebble flushes a full memtable.
func (s *Store) GetDurableNumber() uint64 {
	if s.beginOperation() {
		s.refreshDurableNumber()
		s.operations.Done()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.durableNumber
}

// Close waits for the operations in progress, makes all commits durable and closes Pebble. Later
// operations on the store and its versions return store.ErrClosed.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.closed
	s.closed = true
	s.mutex.Unlock()
	if wasClosed {
		return store.ErrClosed
	}
	// From here on no other goroutine uses s.versions or a view.
	s.operations.Wait()
	for v := range s.versions {
		s.releaseView(v.view)
		v.view = nil
	}
	s.versions = nil
	flushErr := s.flushMemTables()
	closeErr := s.database.Close()
	arenaErr := s.arena.close()
	return errors.Join(flushErr, closeErr, arenaErr)
}

// beginOperation reports whether the store is open. If so, it stays open until s.operations.Done.
func (s *Store) beginOperation() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.closed {
		s.operations.Add(1)
	}
	return !s.closed
}

func (s *Store) flushMemTables() error {
	if err := s.getFailure(); err != nil {
		return err
	}
	flushed, err := s.database.AsyncFlush()
	if err != nil {
		return fmt.Errorf("flush store: %w", err)
	}
	select {
	case <-flushed:
		s.refreshDurableNumber()
	case <-s.health.Done():
	}
	return s.getFailure()
}

func (s *Store) refreshDurableNumber() {
	durable, _, err := readMetadata(s.database, true)
	if err != nil {
		s.recordFailure(err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durableNumber = max(s.durableNumber, durable.number)
}

func (s *Store) getFailure() error {
	if err := context.Cause(s.health); err != nil {
		return fmt.Errorf("store accepts no writes after a background failure: %w", err)
	}
	return nil
}
