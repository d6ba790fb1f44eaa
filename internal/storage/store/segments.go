package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const segmentSuffix = ".segment"

// segmentSet reads the segment files of one directory. It is safe for concurrent use.
type segmentSet struct {
	fs        vfs.FS
	directory string
	cache     *FileCache
	// reportCorruption is nil until the store is open.
	reportCorruption func(error)
	// format1 is nil unless the store is a view of that database. Each record then starts with its stubKind.
	format1 *format1Store
	monitor readMonitor
	// files is replaced at each change, under changeMutex.
	changeMutex sync.Mutex
	files       atomic.Pointer[map[uint32]*cachedFile]
}

func (s *segmentSet) getPath(number uint32) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%08d%s", number, segmentSuffix))
}

func parseSegmentName(name string) (number uint32, isSegment bool) {
	digits, hasSuffix := strings.CutSuffix(name, segmentSuffix)
	parsed, err := strconv.ParseUint(digits, 10, 32)
	return uint32(parsed), hasSuffix && err == nil
}

func (s *segmentSet) getFiles() map[uint32]*cachedFile {
	if files := s.files.Load(); files != nil {
		return *files
	}
	return map[uint32]*cachedFile{}
}

// addSegments checks that each file holds at least its synced bytes.
func (s *segmentSet) addSegments(segments ...segmentInfo) error {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	files := maps.Clone(s.getFiles())
	defer s.files.Store(&files)
	for _, segment := range segments {
		path := s.getPath(segment.Number)
		info, err := s.fs.Stat(path)
		switch {
		case errors.Is(err, os.ErrNotExist):
			return fmt.Errorf("%w: file=%s is missing", ErrCorrupt, path)
		case err != nil:
			return err
		case info.Size() < int64(segment.SizeBytes):
			return fmt.Errorf("%w: file=%s has size_bytes=%d, expected %d", ErrCorrupt, path, info.Size(), segment.SizeBytes)
		}
		files[segment.Number] = &cachedFile{fs: s.fs, path: path}
	}
	return nil
}

// removeSegment requires that no read needs the segment.
func (s *segmentSet) removeSegment(number uint32) error {
	s.changeMutex.Lock()
	files := maps.Clone(s.getFiles())
	file := files[number]
	delete(files, number)
	s.files.Store(&files)
	s.changeMutex.Unlock()
	return errors.Join(s.cache.closeFiles(file), s.fs.Remove(file.path))
}

func (s *segmentSet) close() error {
	return s.cache.closeFiles(slices.Collect(maps.Values(s.getFiles()))...)
}

// readRecord returns a record with a valid checksum, in the memory of buffer if that is large enough.
func (s *segmentSet) readRecord(buffer []byte, at location) ([]byte, error) {
	file := s.getFiles()[at.segment]
	if file == nil {
		return nil, s.reportDamage(at, errors.New("segment is not part of the store"))
	}
	record := slices.Grow(buffer[:0], int(at.sizeBytes))[:at.sizeBytes]
	var count int
	var err error
	openErr := s.cache.useFile(file, func(opened vfs.File) {
		startTime := time.Now()
		count, err = opened.ReadAt(record, int64(at.offset))
		s.monitor.recordRead(time.Since(startTime))
	})
	switch {
	case errors.Is(openErr, os.ErrNotExist):
		return nil, s.reportDamage(at, errors.New("segment is missing"))
	case openErr != nil:
		return nil, openErr
	case count < len(record) && errors.Is(err, io.EOF):
		return nil, s.reportDamage(at, errors.New("record is truncated"))
	case count < len(record):
		return nil, err
	}
	if checksum := computeChecksum(record); checksum != at.checksum {
		return nil, s.reportDamage(at, fmt.Errorf("checksum=%08x, expected %08x", checksum, at.checksum))
	}
	if s.format1 != nil {
		return s.format1.expandStub(record)
	}
	return record, nil
}

// reportDamage returns the error that it reports.
func (s *segmentSet) reportDamage(at location, cause error) error {
	err := fmt.Errorf("%w: file=%s offset=%d: %w", ErrCorrupt, s.getPath(at.segment), at.offset, cause)
	if s.reportCorruption != nil {
		s.reportCorruption(err)
	}
	return err
}

func (s *segmentSet) syncDirectory() error { return syncDirectory(s.fs, s.directory) }

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
