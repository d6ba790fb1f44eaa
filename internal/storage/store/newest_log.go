package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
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
	// preallocatedLogNumber stands for the file PreallocatedLogName. No other log reaches it, so a release
	// that would ignore that file refuses the database before it changes anything.
	preallocatedLogNumber wal.NumWAL = math.MaxUint64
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
	return fs.writeNewestLog(fs.PathDir(path), number)
}

// writeNewestLog overwrites in place, so a power loss cannot remove a record that does not change.
func (fs *pebbleFS) writeNewestLog(directory string, number wal.NumWAL) error {
	file, err := fs.OpenReadWrite(fs.PathJoin(directory, newestLogName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encodeNewestLog(number), 0)
	return errors.Join(err, file.SyncData(), file.Close(), fs.syncDirectory(directory))
}

// checkNewestLog returns ErrCorrupt unless names holds the recorded log or a later one. It then deletes
// the record of a single log, since pebble.Open makes all logs obsolete before it creates the next.
func (fs *pebbleFS) checkNewestLog(directory string, names []string) error {
	path := fs.PathJoin(directory, newestLogName)
	encoded, err := fs.readFile(path)
	if err != nil || len(encoded) != newestLogBytes {
		return ignoreNotExist(err)
	}
	if fs.hasPreallocatedLog && slices.Equal(encoded, encodeNewestLog(preallocatedLogNumber)) {
		if !slices.Contains(names, PreallocatedLogName) {
			return fmt.Errorf("%w: directory=%s lacks file=%s", ErrCorrupt, directory, PreallocatedLogName)
		}
		return nil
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
