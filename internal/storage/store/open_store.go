package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/trie"
	"github.com/maren-ledger/maren/protocol"
)

// checkedPageCount is the number of pages below the top that Open reads to find damage early.
const checkedPageCount = 64

// Open opens the store in directory, migrates one of format 1, or creates an empty one. After a crash the store is at
// a committed version no older than the last result of GetDurableNumber.
func Open(directory string, chain *protocol.Chain, options Options) (*Store, error) {
	s, err := openDirectory(context.Background(), directory, chain, options)
	if err == nil && s.restore != nil {
		err = errors.Join(ErrRestoreIncomplete, s.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("open store: directory=%s: %w", directory, err)
	}
	return s, nil
}

// openDirectory interrupts a migration once ctx ends.
func openDirectory(ctx context.Context, directory string, chain *protocol.Chain, options Options) (_ *Store, err error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	s := &Store{
		chain: chain, hasher: trie.NewHasher(chain), tags: newHashTags(chain), limits: options.getLimits(),
		cache: options.PageCache, id: storeCount.Add(1), views: map[*view]struct{}{}, cleansSegments: !isView(options.FS),
		segments: segmentSet{fs: options.FS, directory: directory, cache: cmp.Or(options.FileCache, NewFileCache(defaultMaxOpenFiles))},
	}
	if s.writer.set = &s.segments; s.cache == nil {
		s.cache = NewPageCache(cmp.Or(options.PageCacheBytes, DefaultPageCacheBytes))
	}
	if err := createDirectory(options.FS, directory); err != nil {
		return nil, err
	}
	if s.lock, err = options.FS.Lock(options.FS.PathJoin(directory, lockName)); err != nil {
		return nil, err
	}
	if err := s.loadDirectory(ctx, options); err != nil {
		return nil, errors.Join(err, s.closeFiles())
	}
	s.segments.reportCorruption = options.handleCorruption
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

func (s *Store) loadDirectory(ctx context.Context, options Options) (err error) {
	fs, directory := s.segments.fs, s.segments.directory
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	defer func() {
		// A migration includes the marker and the removal of the database.
		if holdsFormat1(names) && errors.Is(err, syscall.ENOSPC) {
			err = fmt.Errorf("%w: %w", ErrLowDiskSpace, err)
		}
	}()
	hasMarker := slices.Contains(names, formatMarkerName)
	switch {
	case !holdsFormat1(names):
		err = s.loadHead(names)
	case isView(fs):
		return s.viewFormat1(ctx, options)
	default:
		err = s.migrateFormat1(ctx, options)
	}
	if err == nil && !hasMarker {
		err = createFormatMarker(fs, directory)
	}
	if err != nil {
		return err
	}
	// A killed process may have left the head or the marker unsynced, and without them other files are needed.
	if err := s.segments.syncDirectory(); err != nil {
		return err
	}
	return s.removeFiles(func(name string) bool {
		number, isSegment := parseSegmentName(name)
		return isSegment && s.segments.getFiles()[number] == nil || name == temporaryHeadName || isPebbleFile(name)
	})
}

// removeFiles removes the matching files of the store's directory durably.
func (s *Store) removeFiles(matches func(name string) bool) error {
	fs, directory := s.segments.fs, s.segments.directory
	names, err := fs.List(directory)
	if err != nil || !slices.ContainsFunc(names, matches) {
		return err
	}
	for _, name := range names {
		if matches(name) {
			if err := fs.RemoveAll(fs.PathJoin(directory, name)); err != nil {
				return err
			}
		}
	}
	return s.segments.syncDirectory()
}

func checkChainID(storedID string, chain *protocol.Chain) error {
	if storedID != chain.ID() {
		return fmt.Errorf("stored chain_id=%q, expected %q", storedID, chain.ID())
	}
	return nil
}

// readOrCreateHead takes the names in the store's directory.
func (s *Store) readOrCreateHead(names []string) (head, error) {
	fs, directory := s.segments.fs, s.segments.directory
	if slices.Contains(names, headName) {
		stored, err := readHead(fs, directory)
		if err != nil {
			return stored, err
		}
		return stored, checkChainID(stored.ChainID, s.chain)
	}
	for _, name := range names {
		if _, isSegment := parseSegmentName(name); isSegment || name == formatMarkerName {
			return head{}, fmt.Errorf("%w: directory holds file=%s, but no file=%s", ErrCorrupt, name, headName)
		}
	}
	created := head{ChainID: s.chain.ID(), Top: appendRecord(nil, &page{}, recordMasks{}), NextSegment: 1}
	return created, writeHead(fs, directory, created)
}

func (s *Store) loadHead(names []string) error {
	stored, err := s.readOrCreateHead(names)
	if err != nil {
		return err
	}
	if err := s.segments.addSegments(stored.Segments...); err != nil {
		return err
	}
	l := acquireLoader(s)
	defer l.release()
	if _, err := l.base.decodeRecord(stored.Top); err != nil || len(l.base.entries) > 1 {
		return fmt.Errorf("%w: file=%s has a malformed top page", ErrCorrupt, headName)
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
	s.durableNumber, s.durableOrigin = stored.Number, &derivation{lineage: &lineage{}}
	s.latest, s.usage = s.addVersion(stored.Number, top, s.durableOrigin, math.MaxUint32), s.measureDiskUsage()
	return l.checkTopPages(top)
}

// checkTopPages reads the first pages in breadth-first order, and caches none.
func (l *loader) checkTopPages(top *page) error {
	for pages, next := []*page{top}, 0; next < len(pages); next++ {
		for index := 0; index < len(pages[next].entries) && len(pages) <= checkedPageCount; index++ {
			if !pages[next].entries[index].isChild() {
				continue
			}
			child, err := l.getPage(l.store.findChild(pages[next], index))
			if err != nil {
				return err
			}
			pages = append(pages, child)
		}
	}
	return nil
}
