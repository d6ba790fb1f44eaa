package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Clone creates a durable store in directory, which must not exist, with all commits so far. Both
// stores share their segments through hard links, so the clone takes space only as either one changes.
func (s *Store) Clone(directory string) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err := s.checkWritable(); err != nil {
		return err
	}
	if err := s.flushLocked(0); err != nil {
		return err
	}
	// Later records would also appear in the clone's link, where nothing would erase them.
	s.writer.closeSegment()
	fs := s.segments.fs
	stored, err := readHead(fs, s.segments.directory)
	if err := errors.Join(err, s.writer.err); err != nil {
		return err
	}
	if _, err := fs.Stat(directory); err == nil {
		return fmt.Errorf("clone store: directory=%s already exists", directory)
	}
	if err := createDirectory(fs, directory); err != nil {
		return err
	}
	clone := segmentSet{fs: fs, directory: directory}
	for _, segment := range stored.Segments {
		if err := vfs.LinkOrCopy(fs, s.segments.getPath(segment.Number), clone.getPath(segment.Number)); err != nil {
			return err
		}
	}
	if err := clone.syncDirectory(); err != nil {
		return err
	}
	if err := writeHead(fs, directory, stored); err != nil {
		return err
	}
	return createFormatMarker(fs, directory)
}
