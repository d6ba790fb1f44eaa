package paged

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/protocol"
)

// Store is the persistent state of one runtime or of the ledger. It is safe for concurrent use, and has no goroutine.
type Store struct {
	chain    *protocol.Chain
	hasher   *trie.Hasher
	tags     *hashTags
	limits   limits
	cache    *Cache
	id       uint32
	lock     io.Closer
	segments segmentSet
	// operations counts the reads and derivations in progress. It is incremented under mutex, before isClosed is set.
	operations sync.WaitGroup

	// flushMutex guards the next group of fields. It is acquired before mutex.
	flushMutex sync.Mutex
	writer     segmentWriter
	// retired holds the segments that the head no longer lists, but a view may need.
	retired []segmentInfo
	// liveBytes counts the records of the durable version, and lastFlushBytes the new ones among them.
	liveBytes, lastFlushBytes uint64
	restore                   *restoreProgress
	isRestoreChanged          bool

	// mutex guards the remaining fields, and is never held during I/O.
	mutex    sync.Mutex
	isClosed bool
	failure  error
	// latest is the newest committed version. The store holds one reference to it.
	latest        *Version
	views         map[*view]struct{}
	moves         relocations
	recyclable    []recyclableList
	durableNumber uint64
	durableOrigin *derivation
	usage         store.DiskUsage
}

// storeCount gives the stores of a process their IDs.
var storeCount atomic.Uint32

// Open opens the store in directory, or creates an empty one. It reads no page. After a crash the store is at a
// committed version no older than the last result of GetDurableNumber.
func Open(directory string, chain *protocol.Chain, options Options) (*Store, error) {
	s, err := openDirectory(directory, chain, options)
	if err == nil && s.restore != nil {
		err = errors.Join(store.ErrRestoreIncomplete, s.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("open store: directory=%s: %w", directory, err)
	}
	return s, nil
}

func openDirectory(directory string, chain *protocol.Chain, options Options) (_ *Store, err error) {
	fs := cmp.Or(options.FS, vfs.Default)
	s := &Store{
		chain: chain, hasher: trie.NewHasher(chain), tags: newHashTags(chain), limits: options.getLimits(),
		cache: options.Cache, id: storeCount.Add(1), views: map[*view]struct{}{},
		segments: segmentSet{fs: fs, directory: directory, reportCorruption: options.ReportCorruption},
	}
	if s.writer.set = &s.segments; s.cache == nil {
		s.cache = NewCache(DefaultCacheBytes)
	}
	if err := createDirectory(fs, directory); err != nil {
		return nil, err
	}
	if s.lock, err = fs.Lock(fs.PathJoin(directory, lockName)); err != nil {
		return nil, err
	}
	if err := s.loadHead(); err != nil {
		return nil, errors.Join(err, s.segments.close(), s.lock.Close())
	}
	return s, nil
}

// createDirectory also makes the entries of the directories that it creates durable.
func createDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return nil
	}
	if err := createDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDirectory(fs, parent)
}

// readOrCreateHead takes the names in the store's directory.
func (s *Store) readOrCreateHead(names []string) (head, error) {
	fs, directory := s.segments.fs, s.segments.directory
	if slices.Contains(names, headName) {
		stored, err := readHead(fs, directory)
		if err == nil && stored.ChainID != s.chain.ID() {
			err = fmt.Errorf("stored chain_id=%q, expected %q", stored.ChainID, s.chain.ID())
		}
		return stored, err
	}
	for _, name := range names {
		if _, isSegment := parseSegmentName(name); isSegment {
			return head{}, fmt.Errorf("%w: directory holds file=%s, but no file=%s", store.ErrCorrupt, name, headName)
		}
	}
	created := head{ChainID: s.chain.ID(), Top: appendRecord(nil, &page{}, recordMasks{}), NextSegment: 1}
	return created, writeHead(fs, directory, created)
}

func (s *Store) loadHead() error {
	names, err := s.segments.fs.List(s.segments.directory)
	if err != nil {
		return err
	}
	stored, err := s.readOrCreateHead(names)
	if err != nil {
		return err
	}
	if err := s.segments.openSegments(stored.Segments...); err != nil {
		return err
	}
	l := acquireLoader(s)
	defer l.release()
	if _, err := l.base.decodeRecord(stored.Top); err != nil || len(l.base.entries) > 1 {
		return fmt.Errorf("%w: file=%s has a malformed top page", store.ErrCorrupt, headName)
	}
	top := l.hasher.computeHashedCopy(cloneLoadedPage(&l.base))
	if top.oldestSegment = stored.NextSegment; len(top.entries) > 0 && top.entries[0].hasLink() {
		_, below := top.getLink(0)
		top.oldestSegment, s.liveBytes = below.oldestSegment, below.treeBytes
	}
	// A segment that was active may end with a torn write, so records go to a new one.
	s.writer.segments, s.restore = stored.Segments, stored.Restore
	s.writer.activeNumber.Store(stored.NextSegment)
	s.moves.firstSegment = s.retireSegments(0)
	s.durableNumber, s.durableOrigin = stored.Number, &derivation{}
	s.latest, s.usage = s.addVersion(stored.Number, top, s.durableOrigin, math.MaxUint32), s.measureDiskUsage()
	return s.removeUnlistedFiles(names)
}

// removeUnlistedFiles removes what a crash has left of an unfinished flush, and of retired segments.
func (s *Store) removeUnlistedFiles(names []string) error {
	fs, directory := s.segments.fs, s.segments.directory
	// A killed process may have left the head unsynced, and the previous head needs other segments.
	if err := s.segments.syncDirectory(); err != nil {
		return err
	}
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment && s.segments.getFiles()[number] == nil || name == temporaryHeadName {
			if err := fs.Remove(fs.PathJoin(directory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// AcquireLatest returns a reference to the newest committed version. In a new store that is the
// empty version with number 0.
func (s *Store) AcquireLatest() *Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest.referenceCount++
	return s.latest
}

// GetDurableNumber returns the number of the newest version that would survive a power loss.
func (s *Store) GetDurableNumber() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.durableNumber
}

func (s *Store) checkWritable() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return store.ErrClosed
	}
	return s.failure
}

// Close waits for the operations in progress, makes all commits durable and closes the files. Later
// operations on the store and its versions return store.ErrClosed.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	if wasClosed {
		return store.ErrClosed
	}
	s.operations.Wait()
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	// Only flushes set s.failure.
	err := s.failure
	if err == nil {
		err = s.flushLocked(0)
	}
	s.writer.closeSegment()
	s.cache.removeStore(s.id)
	return errors.Join(cmp.Or(err, s.writer.err), s.segments.close(), s.lock.Close())
}
