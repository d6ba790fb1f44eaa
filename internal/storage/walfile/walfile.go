// Package walfile keeps the write-ahead logs of one database in a file that is overwritten in place. Neither
// a sync nor the creation or removal of a log needs a commit of the file system's journal.
//
// The file has two copies, which are synced concurrently. A synced append therefore survives any fault of one
// copy, even a write that the disk has acknowledged and dropped, which no checksum can reveal.
//
// The file consists of sectors of package sector: a header page, whose tags are the extent count, and the
// extents. Each extent belongs to one log. A sector's ID is the log's number, or 0 until its first use, and
// its tag is its index in the log. A log ends before its first missing index.
package walfile

import (
	"errors"
	"fmt"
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

// ErrDamaged reports a sector that is invalid in both copies.
var ErrDamaged = errors.New("write-ahead log is damaged")

// File is safe for concurrent use, with at most one open Writer.
type File struct {
	fs   vfs.FS
	path string

	mutex sync.Mutex
	// file is nil until the first CreateLog.
	file mirroredFile
	// owners holds the log number of each extent, or 0 if it is free. It is empty while the file is missing.
	owners []uint64
}

// Open checks every sector, and changes no file. The first CreateLog creates or repairs the copies.
func Open(fs vfs.FS, path string) (*File, error) {
	f := &File{fs: fs, path: path}
	err := f.visitSectors(func(extentIndex int, s sector.Sector) {
		if extentIndex == len(f.owners) {
			f.owners = append(f.owners, 0)
		}
		// The other sectors remain from removed logs, which have lower numbers.
		f.owners[extentIndex] = max(f.owners[extentIndex], s.ID)
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func getExtentOffset(extentIndex int) int64 { return pageBytes + int64(extentIndex)*extentBytes }

func (f *File) visitSectors(visit func(extentIndex int, s sector.Sector)) error {
	content, _, err := mergeCopies(f.fs, f.path)
	for offset := int64(pageBytes); offset < int64(len(content)); offset += sector.SizeBytes {
		s, _ := sector.Decode(content, offset)
		visit(int((offset-pageBytes)/extentBytes), s)
	}
	return err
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
	content, areEqual, err := mergeCopies(f.fs, f.path)
	if err != nil {
		return err
	}
	if content == nil {
		content = append(encodeHeader(1), encodeRange(getExtentOffset(0), extentBytes, sector.Sector{})...)
		f.owners = []uint64{0}
	}
	if !areEqual {
		if err := replaceCopies(f.fs, f.path, content); err != nil {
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
	f.file, err = openMirroredFile(f.fs, f.path)
	return err
}

// allocateExtent returns the offset of an extent that now belongs to the log.
func (f *File) allocateExtent(number uint64) (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Contains(f.owners, 0) {
		if err := f.addExtents(); err != nil {
			return 0, err
		}
	}
	index := slices.Index(f.owners, 0)
	f.owners[index] = number
	return getExtentOffset(index), nil
}

// addExtents alone waits for the file system's journal. The file soon has the size of the logs that exist at one time.
func (f *File) addExtents() error {
	extentCount := len(f.owners) + min(len(f.owners), maxAddedExtentCount)
	for index := len(f.owners); index < extentCount; index++ {
		offset := getExtentOffset(index)
		if err := f.file.writeAt(encodeRange(offset, extentBytes, sector.Sector{}), offset); err != nil {
			return err
		}
	}
	if err := f.file.syncData(); err != nil {
		return err
	}
	if err := f.file.writeAt(encodeHeader(extentCount), 0); err != nil {
		return err
	}
	if err := f.file.syncData(); err != nil {
		return err
	}
	f.owners = append(f.owners, make([]uint64, extentCount-len(f.owners))...)
	return nil
}

func encodeHeader(extentCount int) []byte {
	return encodeRange(0, pageBytes, sector.Sector{Tag: uint32(extentCount)})
}

func encodeRange(offset int64, sizeBytes int, s sector.Sector) []byte {
	encoded := make([]byte, 0, sizeBytes)
	for len(encoded) < sizeBytes {
		encoded = sector.Append(encoded, offset+int64(len(encoded)), s)
	}
	return encoded
}

// Close does not sync.
func (f *File) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.file.close()
}
