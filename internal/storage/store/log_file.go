package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Pebble takes an invalid record in a MANIFEST or a write-ahead log for a write that a power loss
// has interrupted, and drops the rest of the file. Each of these logs therefore has a checksum file,
// which describes the prefix that has been synced. That file is synced after the log and before the
// write is acknowledged, so it covers every acknowledged record, and no torn one. Pebble syncs the
// directory after it has created a log, which makes both names durable.
const (
	checksumNamePrefix = "synced-"
	checksumNameSuffix = ".crc"
	// checksumFileBytes holds the size and the CRC-32C of the prefix, and a CRC-32C of both.
	checksumFileBytes = 8 + 4 + 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func parseLogNumber(name string) (wal.NumWAL, bool) {
	number, _, isLog := wal.ParseLogFilename(name)
	return number, isLog
}

func isWriteAheadLog(name string) bool {
	_, isLog := parseLogNumber(name)
	return isLog
}

func isManifest(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }

func (fs *pebbleFS) isLog(path string) bool {
	name := fs.PathBase(path)
	return isManifest(name) || isWriteAheadLog(name)
}

func formatChecksumName(logName string) string {
	return checksumNamePrefix + logName + checksumNameSuffix
}

func parseChecksumName(name string) (logName string, isChecksum bool) {
	logName = strings.TrimSuffix(strings.TrimPrefix(name, checksumNamePrefix), checksumNameSuffix)
	return logName, name == formatChecksumName(logName)
}

func (fs *pebbleFS) getChecksumPath(logPath string) string {
	return fs.PathJoin(fs.PathDir(logPath), formatChecksumName(fs.PathBase(logPath)))
}

// logPrefix describes the first bytes of a log.
type logPrefix struct {
	sizeBytes uint64
	checksum  uint32
}

func (p *logPrefix) appendBytes(data []byte) {
	p.sizeBytes += uint64(len(data))
	p.checksum = crc32.Update(p.checksum, castagnoliTable, data)
}

func (p *logPrefix) encodeRecord() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, checksumFileBytes), p.sizeBytes)
	encoded = binary.BigEndian.AppendUint32(encoded, p.checksum)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable))
}

// readSyncedPrefix returns the empty prefix if the checksum file is missing or invalid.
func (fs *pebbleFS) readSyncedPrefix(logPath string) (logPrefix, error) {
	encoded, err := fs.readFile(fs.getChecksumPath(logPath))
	if err != nil || len(encoded) != checksumFileBytes {
		return logPrefix{}, ignoreNotExist(err)
	}
	prefix := logPrefix{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])}
	if string(prefix.encodeRecord()) != string(encoded) {
		return logPrefix{}, nil
	}
	return prefix, nil
}

// checkLog returns ErrCorrupt if Pebble would drop a synced record of the log.
func (fs *pebbleFS) checkLog(path string) error {
	// The order of the reads allows for a concurrent writer.
	expected, err := fs.readSyncedPrefix(path)
	if err != nil {
		return err
	}
	content, err := fs.readFile(path)
	if err != nil {
		return err
	}
	return fs.checkLogContent(path, content, expected)
}

func (fs *pebbleFS) checkLogContent(path string, content []byte, expected logPrefix) error {
	if uint64(len(content)) < expected.sizeBytes || crc32.Checksum(content[:expected.sizeBytes], castagnoliTable) != expected.checksum {
		return fmt.Errorf("%w: file=%s with size_bytes=%d does not match the checksum of its synced_bytes=%d",
			ErrCorrupt, path, len(content), expected.sizeBytes)
	}
	if isManifest(fs.PathBase(path)) && hasRecordAfterDamage(content) {
		return fmt.Errorf("%w: file=%s has a valid record after an invalid one", ErrCorrupt, path)
	}
	if _, err := fs.Stat(fs.getChecksumPath(path)); errors.Is(err, os.ErrNotExist) && hasDamagedTail(fs.PathBase(path), content) {
		return fmt.Errorf("%w: file=%s has an invalid record that is no torn write", ErrCorrupt, path)
	}
	return nil
}

func (fs *pebbleFS) openRepairedLog(path string) (vfs.File, error) {
	content, _, err := fs.readRepairedLog(path)
	if err != nil {
		return nil, err
	}
	return vfs.NewMemFile(content), nil
}

// readRepairedLog returns a copy of a damaged log in which each synced chunk with one flipped bit is
// corrected, up to the first with other damage. Pebble reads no record after an invalid one.
func (fs *pebbleFS) readRepairedLog(path string) (content []byte, synced logPrefix, err error) {
	if synced, err = fs.readSyncedPrefix(path); err != nil {
		return nil, synced, err
	}
	if content, err = fs.readFile(path); err != nil {
		return nil, synced, err
	}
	// Earlier releases write no checksum file, so any of their chunks may be synced.
	endOffset := cmp.Or(synced.sizeBytes, uint64(len(content)))
	for {
		offset := findInvalidChunk(content)
		if uint64(offset) >= endOffset || !repairFlippedBit(getBlockRemainder(content, offset)) {
			return content, synced, nil
		}
	}
}

// removeChecksumFile must precede the removal of the log, which would otherwise count as missing.
func (fs *pebbleFS) removeChecksumFile(logPath string) error {
	if err := fs.FS.Remove(fs.getChecksumPath(logPath)); err != nil {
		return ignoreNotExist(err)
	}
	return fs.syncDirectory(fs.PathDir(logPath))
}

// logFile maintains the checksum file of a log.
type logFile struct {
	vfs.File
	checksumFile vfs.File
	written      logPrefix
	fs           *pebbleFS
	// recordNumber calls recordNewestLog once.
	recordNumber func() error
}

// wrapLog takes the results of the call that has created the log.
func (fs *pebbleFS) wrapLog(path string, file vfs.File, err error) vfs.File {
	log := &logFile{File: file, fs: fs}
	log.recordNumber = sync.OnceValue(func() error { return fs.recordNewestLog(path) })
	fs.requireSuccess(err)
	log.checksumFile, err = fs.FS.Create(fs.getChecksumPath(path), vfs.WriteCategoryUnspecified)
	fs.requireSuccess(err)
	return log
}

func (f *logFile) Write(data []byte) (int, error) {
	// A vfs.File may modify data.
	f.written.appendBytes(data)
	count, err := f.File.Write(data)
	f.fs.requireSuccess(err)
	return count, nil
}

func (f *logFile) Sync() error { return f.recordSync(f.File.Sync()) }

func (f *logFile) SyncData() error { return f.recordSync(f.File.SyncData()) }

func (f *logFile) recordSync(syncErr error) error {
	f.fs.requireSuccess(syncErr)
	_, err := f.checksumFile.WriteAt(f.written.encodeRecord(), 0)
	f.fs.requireSuccess(err)
	f.fs.requireSuccess(f.checksumFile.SyncData())
	f.fs.requireSuccess(f.recordNumber())
	return nil
}

func (f *logFile) Close() error {
	f.fs.requireSuccess(errors.Join(f.File.Close(), f.checksumFile.Close()))
	return nil
}

func (fs *pebbleFS) readFile(path string) ([]byte, error) {
	file, err := fs.FS.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
