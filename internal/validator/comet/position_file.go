package comet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const positionFormatVersion = 1

// positionRecord is the content of a positionFile, in big-endian order and followed by its CRC-32.
type positionRecord struct {
	FormatVersion uint32
	Position      signingPosition
}

// positionFile reveals a database that has lost synced writes. Pebble takes damage near the end of
// its log or manifest for a torn write, and opens an older state unless a checksum file covers that part.
//
// The file is written after the database has synced, so a power loss alone never leaves it ahead.
type positionFile struct {
	file     vfs.File
	position signingPosition
}

// openPositionFile takes a missing or damaged file for position zero. The database then is the only copy.
func openPositionFile(fs vfs.FS, path string) (*positionFile, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	position, err := readPosition(file)
	if err == nil {
		err = syncDirectory(fs, fs.PathDir(path))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), file.Close())
	}
	return &positionFile{file: file, position: position}, nil
}

func readPosition(file vfs.File) (signingPosition, error) {
	var record positionRecord
	content := make([]byte, binary.Size(record)+crc32.Size)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return signingPosition{}, err
	}
	body, checksum := content[:binary.Size(record)], content[binary.Size(record):]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(checksum) {
		return signingPosition{}, nil
	}
	if _, err := binary.Decode(body, binary.BigEndian, &record); err != nil {
		return signingPosition{}, err
	}
	if record.FormatVersion != positionFormatVersion {
		return signingPosition{}, fmt.Errorf("format_version=%d, expected %d", record.FormatVersion, positionFormatVersion)
	}
	return record.Position, nil
}

func syncDirectory(fs vfs.FS, path string) (err error) {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	return directory.Sync()
}

// raise durably writes position unless the file holds a later one. Calls must not overlap.
func (f *positionFile) raise(position signingPosition) error {
	if position.compareTo(f.position) <= 0 {
		return nil
	}
	f.position = position
	body, err := binary.Append(nil, binary.BigEndian, positionRecord{positionFormatVersion, position})
	if err != nil {
		return err
	}
	if _, err := f.file.WriteAt(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)), 0); err != nil {
		return err
	}
	return f.file.SyncData()
}

func (f *positionFile) close() error { return f.file.Close() }
