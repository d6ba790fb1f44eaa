package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// A write-ahead log that is deleted with its checksum file leaves no trace in Pebble's files. A further
// file therefore holds the number of the newest synced one. Without a valid file nothing is checked.
const (
	newestLogName = "synced-newest-wal"
	// newestLogBytes holds the number and its CRC-32C.
	newestLogBytes = 8 + 4
)

func encodeNewestLog(number wal.NumWAL) []byte {
	encoded := binary.BigEndian.AppendUint64(nil, uint64(number))
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// recordNewestLog requires that the name of the log at path is durable. It ignores a MANIFEST.
func (fs *pebbleFS) recordNewestLog(path string) error {
	number, isLog := parseLogNumber(fs.PathBase(path))
	if !isLog || !fs.usesWriteAheadLog {
		return nil
	}
	file, err := fs.FS.Create(fs.PathJoin(fs.PathDir(path), newestLogName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeNewestLog(number))
	return errors.Join(err, file.SyncData(), file.Close(), fs.syncDirectory(fs.PathDir(path)))
}

// checkNewestLog returns ErrCorrupt unless names holds the recorded log or a later one. It then deletes
// the record, since pebble.Open makes all logs obsolete before it creates the next.
func (fs *pebbleFS) checkNewestLog(directory string, names []string) error {
	path := fs.PathJoin(directory, newestLogName)
	encoded, err := fs.readFile(path)
	if err != nil || len(encoded) != newestLogBytes {
		return ignoreNotExist(err)
	}
	expected := wal.NumWAL(binary.BigEndian.Uint64(encoded))
	if slices.Equal(encoded, encodeNewestLog(expected)) && !slices.ContainsFunc(names, func(name string) bool {
		number, isLog := parseLogNumber(name)
		return isLog && number >= expected
	}) {
		return fmt.Errorf("%w: directory=%s lacks the write-ahead log with log_number=%d", ErrCorrupt, directory, expected)
	}
	if err := fs.FS.Remove(path); err != nil {
		return err
	}
	return fs.syncDirectory(directory)
}
