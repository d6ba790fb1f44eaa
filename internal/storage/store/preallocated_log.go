package store

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/maren-ledger/maren/internal/storage/walfile"
)

// PreallocatedLogName is the file that holds the write-ahead logs with Options.PreallocatesLog.
const PreallocatedLogName = "write-ahead-v1.log"

// preallocatedLogFS presents a walfile.File to Pebble as the directory of its write-ahead logs.
type preallocatedLogFS struct {
	*pebbleFS
	// logs is set by Lock.
	logs *walfile.File
	// isRecorded is set once the newest-log file shows that logs must exist.
	isRecorded bool
}

func usePreallocatedLog(settings *pebble.Options, fs *pebbleFS) {
	settings.FS = &preallocatedLogFS{pebbleFS: fs}
	settings.WALDir = pebble.MakeStoreRelativePath(fs, PreallocatedLogName)
	// Earlier releases have left their logs in the database's directory.
	settings.WALRecoveryDirs = []wal.Dir{{FS: fs, Dirname: pebble.MakeStoreRelativePath(fs, "")}}
	settings.Cleaner = nonRecyclingCleaner{}
}

// nonRecyclingCleaner deletes obsolete logs. Pebble would keep three for reuse, and with them their extents, unless
// the cleaner has the unexported method of ArchiveCleaner. The deeper embedding contributes only that method.
type nonRecyclingCleaner struct {
	pebble.DeleteCleaner
	recyclingOptOut
}

type recyclingOptOut struct{ pebble.ArchiveCleaner }

func (fs *preallocatedLogFS) isLogDirectory(path string) bool {
	return fs.PathBase(path) == PreallocatedLogName
}

func (fs *preallocatedLogFS) parseLogPath(path string) (number uint64, isLog bool) {
	parsed, isLog := parseLogNumber(fs.PathBase(path))
	return uint64(parsed), isLog && fs.isLogDirectory(fs.PathDir(path))
}

func (fs *preallocatedLogFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.pebbleFS.Lock(name)
	if err != nil {
		return nil, err
	}
	fs.logs, err = walfile.Open(fs.FS, fs.PathJoin(fs.PathDir(name), PreallocatedLogName))
	if err != nil {
		return nil, errors.Join(markLogDamage(err), lock.Close())
	}
	return preallocatedLogLock{fs.logs, lock}, nil
}

func markLogDamage(err error) error {
	if errors.Is(err, walfile.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// preallocatedLogLock is the last file that Pebble closes.
type preallocatedLogLock struct{ logs, lock io.Closer }

func (l preallocatedLogLock) Close() error { return errors.Join(l.logs.Close(), l.lock.Close()) }

func (fs *preallocatedLogFS) MkdirAll(path string, mode os.FileMode) error {
	if fs.isLogDirectory(path) {
		return nil
	}
	return fs.pebbleFS.MkdirAll(path, mode)
}

// OpenDir spares each new log the sync of a directory.
func (fs *preallocatedLogFS) OpenDir(path string) (vfs.File, error) {
	if fs.isLogDirectory(path) {
		return vfs.NewMemFile(nil), nil
	}
	return fs.pebbleFS.OpenDir(path)
}

func (fs *preallocatedLogFS) List(path string) (names []string, err error) {
	if !fs.isLogDirectory(path) {
		return fs.pebbleFS.List(path)
	}
	for _, number := range fs.logs.ListLogs() {
		names = append(names, wal.NumWAL(number).String()+".log")
	}
	return names, nil
}

// Stat reports a log as empty. Pebble uses its size only for metrics.
func (fs *preallocatedLogFS) Stat(path string) (vfs.FileInfo, error) {
	if _, isLog := fs.parseLogPath(path); isLog {
		return vfs.NewMemFile(nil).Stat()
	}
	return fs.pebbleFS.Stat(path)
}

func (fs *preallocatedLogFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	number, isLog := fs.parseLogPath(path)
	if !isLog {
		return fs.pebbleFS.Open(path, options...)
	}
	content, err := fs.logs.ReadCompressedLog(number)
	if err != nil {
		return nil, markLogDamage(err)
	}
	return vfs.NewMemFile(content), nil
}

func (fs *preallocatedLogFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	number, isLog := fs.parseLogPath(path)
	if !isLog {
		return fs.pebbleFS.Create(path, category)
	}
	plain, err := fs.logs.CreateLog(number)
	fs.requireSuccess(err)
	writer, err := walfile.NewCompressingWriter(plain)
	fs.requireSuccess(err)
	if !fs.isRecorded {
		fs.requireSuccess(fs.writeNewestLog(fs.PathDir(fs.PathDir(path)), preallocatedLogNumber))
		fs.isRecorded = true
	}
	return preallocatedLog{vfs.NewMemFile(nil), writer, fs.pebbleFS}, nil
}

func (fs *preallocatedLogFS) Remove(path string) error {
	number, isLog := fs.parseLogPath(path)
	if !isLog {
		return fs.pebbleFS.Remove(path)
	}
	fs.logs.RemoveLog(number)
	return nil
}

// preallocatedLog leaves all but writes and syncs to an empty file in memory.
type preallocatedLog struct {
	vfs.File
	writer *walfile.CompressingWriter
	fs     *pebbleFS
}

func (l preallocatedLog) Write(data []byte) (int, error) {
	l.fs.requireSuccess(l.writer.Append(data))
	return len(data), nil
}

func (l preallocatedLog) Sync() error { return l.SyncData() }

func (l preallocatedLog) SyncData() error {
	l.fs.requireSuccess(l.writer.Sync())
	return nil
}
