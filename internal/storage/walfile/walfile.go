// Package walfile keeps the write-ahead logs of one database in one file that is overwritten in place.
// One fdatasync makes an append durable and its later damage detectable. Neither that sync nor the
// creation or removal of a log needs a commit of the file system's journal.
//
// The file consists of sectors of package sector: a header page, whose tags are the extent count, and the
// extents. Each extent belongs to one log. A sector's ID is the log's number, or 0 until its first use, and
// its tag is its index in the log. A log ends before its first missing index.
package walfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/sector"
)

const (
	// pageBytes is the unit of writes. None therefore reads from the disk, or rewrites a physical
	// sector that holds synced data.
	pageBytes       = 4 << 10
	pageSectorCount = pageBytes / sector.SizeBytes
	extentBytes     = 64 * pageBytes
	// maxAddedExtentCount keeps the append that must enlarge the file short.
	maxAddedExtentCount = 4
)

// ErrDamaged reports a file that no power loss can leave.
var ErrDamaged = errors.New("write-ahead log is damaged")

// File is safe for concurrent use, with at most one open Writer.
type File struct {
	fs   vfs.FS
	path string

	mutex sync.Mutex
	// file is nil until the first CreateLog.
	file vfs.File
	// owners holds the log number of each extent, or 0 if it is free. It is empty while the file is missing.
	owners []uint64
}

// Open checks every sector, and changes no file. The first CreateLog creates a missing file.
func Open(fs vfs.FS, path string) (*File, error) {
	f := &File{fs: fs, path: path}
	err := f.visitSectors(func(extentIndex int, s sector.Sector) {
		if extentIndex == len(f.owners) {
			f.owners = append(f.owners, 0)
		}
		// The other sectors remain from removed logs, which have lower numbers.
		f.owners[extentIndex] = max(f.owners[extentIndex], s.ID)
	})
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return f, nil
}

func getExtentOffset(extentIndex int) int64 { return pageBytes + int64(extentIndex)*extentBytes }

// visitSectors ignores the bytes after the last extent, which an interrupted addExtents leaves.
func (f *File) visitSectors(visit func(extentIndex int, s sector.Sector)) error {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("read file=%s: %w", f.path, err)
	}
	header, _ := sector.Decode(content, 0)
	for offset := int64(0); offset < getExtentOffset(int(header.Tag)); offset += sector.SizeBytes {
		s, isValid := sector.Decode(content, offset)
		if !isValid {
			return fmt.Errorf("%w: file=%s with size_bytes=%d has no valid sector at offset=%d", ErrDamaged, f.path, len(content), offset)
		}
		if offset >= pageBytes {
			visit(int((offset-pageBytes)/extentBytes), s)
		}
	}
	return nil
}

// ListLogs returns the numbers of the logs that have content, in ascending order. After Open they can
// include the remains of removed logs.
func (f *File) ListLogs() []uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	numbers := slices.Compact(slices.Sorted(slices.Values(f.owners)))
	return slices.DeleteFunc(numbers, func(number uint64) bool { return number == 0 })
}

// ReadLog returns a prefix of what was written to the log, which includes all synced bytes.
func (f *File) ReadLog(number uint64) ([]byte, error) {
	payloads := map[uint32][]byte{}
	err := f.visitSectors(func(_ int, s sector.Sector) {
		if s.ID == number {
			payloads[s.Tag] = s.Payload
		}
	})
	var content []byte
	for index := uint32(0); ; index++ {
		payload, found := payloads[index]
		if !found {
			return content, err
		}
		content = append(content, payload...)
	}
}

// RemoveLog lets later logs overwrite the log's extents.
func (f *File) RemoveLog(number uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, owner := range f.owners {
		if owner == number {
			f.owners[index] = 0
		}
	}
}

// CreateLog requires a number above that of every earlier log. The file is durable once it returns.
func (f *File) CreateLog(number uint64) (*Writer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file == nil {
		if err := f.openForWriting(); err != nil {
			return nil, fmt.Errorf("open file=%s: %w", f.path, err)
		}
	}
	return &Writer{parent: f, file: f.file, number: number}, nil
}

func (f *File) openForWriting() error {
	if len(f.owners) == 0 {
		if err := f.createFile(); err != nil {
			return err
		}
	}
	directory, err := f.fs.OpenDir(f.fs.PathDir(f.path))
	if err != nil {
		return err
	}
	if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
		return err
	}
	file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		f.file = file
	}
	return err
}

func (f *File) createFile() error {
	temporaryPath := f.path + ".tmp"
	file, err := f.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(f.addExtents(file), file.Close()); err != nil {
		return err
	}
	return f.fs.Rename(temporaryPath, f.path)
}

// allocateExtent returns the offset of an extent that now belongs to the log.
func (f *File) allocateExtent(number uint64) (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Contains(f.owners, 0) {
		if err := f.addExtents(f.file); err != nil {
			return 0, err
		}
	}
	index := slices.Index(f.owners, 0)
	f.owners[index] = number
	return getExtentOffset(index), nil
}

// addExtents alone waits for the file system's journal. The file soon has the size of the logs that exist at one time.
func (f *File) addExtents(file vfs.File) error {
	extentCount := len(f.owners) + min(max(1, len(f.owners)), maxAddedExtentCount)
	for index := len(f.owners); index < extentCount; index++ {
		if err := fillRange(file, getExtentOffset(index), extentBytes, sector.Sector{}); err != nil {
			return err
		}
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	if err := fillRange(file, 0, pageBytes, sector.Sector{Tag: uint32(extentCount)}); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	f.owners = append(f.owners, make([]uint64, extentCount-len(f.owners))...)
	return nil
}

func fillRange(file vfs.File, offset int64, sizeBytes int, s sector.Sector) error {
	encoded := make([]byte, 0, sizeBytes)
	for len(encoded) < sizeBytes {
		encoded = sector.Append(encoded, offset+int64(len(encoded)), s)
	}
	_, err := file.WriteAt(encoded, offset)
	return err
}

// Close does not sync.
func (f *File) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
