package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	headName          = "head"
	temporaryHeadName = "head.new"
	// lockName is that of format 1, so that a process of either format excludes the other.
	lockName      = "LOCK"
	formatVersion = 2
	checksumBytes = 4
)

// head is the durable version. Its file holds a checksum and then this structure as JSON, and is replaced
// atomically. A wrong checksum is therefore damage, and never a torn write.
type head struct {
	FormatVersion int    `json:"format_version"`
	ChainID       string `json:"chain_id"`
	Number        uint64 `json:"number"`
	// Top is the record of a page with at most one entry.
	Top []byte `json:"top"`
	// Segments are consecutive, and end before NextSegment.
	Segments    []segmentInfo `json:"segments"`
	NextSegment uint32        `json:"next_segment"`
	// Restore is nil unless a restore is incomplete.
	Restore *restoreProgress `json:"restore,omitempty"`
}

type segmentInfo struct {
	Number         uint32 `json:"number"`
	SizeBytes      uint32 `json:"size_bytes"`
	CreationUnixNs int64  `json:"creation_unix_ns"`
}

type restoreProgress struct {
	Ranges []RestoredRange `json:"ranges"`
}

func readHead(fs vfs.FS, directory string) (stored head, err error) {
	path := fs.PathJoin(directory, headName)
	file, err := fs.Open(path)
	if err != nil {
		return stored, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return stored, err
	}
	if len(content) <= checksumBytes || binary.LittleEndian.Uint32(content) != computeChecksum(content[checksumBytes:]) {
		return stored, fmt.Errorf("%w: file=%s has a wrong checksum", ErrCorrupt, path)
	}
	// A later format is not damage, whether or not its fields have the types of this one.
	if err = json.Unmarshal(content[checksumBytes:], &stored); stored.FormatVersion != formatVersion {
		return stored, fmt.Errorf("file=%s has format_version=%d, expected %d", path, stored.FormatVersion, formatVersion)
	}
	return stored, err
}

func writeHead(fs vfs.FS, directory string, written head) error {
	written.FormatVersion = formatVersion
	content, err := json.Marshal(written)
	if err != nil {
		return err
	}
	path := fs.PathJoin(directory, temporaryHeadName)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(append(binary.LittleEndian.AppendUint32(nil, computeChecksum(content)), content...)); err == nil {
		err = file.SyncData()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path, fs.PathJoin(directory, headName)); err != nil {
		return err
	}
	return syncDirectory(fs, directory)
}
