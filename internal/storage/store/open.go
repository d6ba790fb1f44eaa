package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenPebble opens or creates a database with a result of NewPebbleOptions. If its files are damaged
// or missing, it deletes no data and returns an error for which IsCorrupt holds. With settings.ReadOnly
// it instead opens whatever part Pebble can read.
func OpenPebble(directory string, settings *pebble.Options) (*pebble.DB, error) {
	fs := settings.FS.(interface{ getPebbleFS() *pebbleFS }).getPebbleFS()
	fs.acceptsDamage, settings.DisableConsistencyCheck = settings.ReadOnly, settings.ReadOnly
	fs.formatVersion, fs.usesWriteAheadLog = settings.FormatMajorVersion, !settings.DisableWAL
	if isView(fs.FS) {
		settings.DisableAutomaticCompactions, settings.L0StopWritesThreshold = true, math.MaxInt32
	}
	database, err := pebble.Open(directory, settings)
	fs.isOpen.Store(true)
	if err != nil {
		// Pebble marks few of its errors as corruption. Once it has the lock, any error that does not
		// come from the operating system is about the files' contents.
		errno, isSystemError := errors.AsType[syscall.Errno](err)
		if fs.isLocked && !IsCorrupt(err) && (!isSystemError || errno == syscall.ENOENT) {
			return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		return nil, err
	}
	// Pebble checks that its tables exist, but panics at the first read of a missing blob file.
	expectedCount := database.Metrics().BlobFiles.LiveCount
	if blobCount := fs.blobCount.Load(); blobCount < expectedCount && !fs.acceptsDamage {
		return nil, errors.Join(fmt.Errorf("%w: blob_file_count=%d, expected %d", ErrCorrupt, blobCount, expectedCount), database.Close())
	}
	return database, nil
}

// CheckDroppedRecords returns ErrCorrupt if a read-only OpenPebble would omit synced records of a write-ahead log
// or a MANIFEST, which no read then reports. It changes no file.
func CheckDroppedRecords(base vfs.FS, directory string) error {
	view, err := NewCopyOnWriteFS(base, directory)
	if err != nil {
		return err
	}
	fs := &pebbleFS{FS: view}
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		if !fs.isLog(path) {
			continue
		}
		content, synced, err := fs.readRepairedLog(path)
		if err != nil {
			return err
		}
		if err := fs.checkLogContent(path, content, synced); err != nil {
			return err
		}
	}
	return fs.checkDirectory(directory)
}

// Lock checks the directory, which from here on no other process changes.
func (fs *pebbleFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	if !fs.acceptsDamage {
		if err := fs.checkDirectory(fs.PathDir(name)); err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	fs.isLocked = true
	return lock, nil
}

// checkDirectory finds the missing files that Pebble does not notice.
func (fs *pebbleFS) checkDirectory(directory string) error {
	// This also refuses the format of a later version of Pebble, which is not damage.
	description, err := pebble.Peek(directory, fs.FS)
	if err != nil {
		return err
	}
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, ".blob") {
			fs.blobCount.Add(1)
		}
		// Pebble would create an empty database and delete these files.
		if !description.Exists && (isTable(name) || isWriteAheadLog(name) || name == PreallocatedLogName) {
			return fmt.Errorf("%w: directory=%s holds file=%s, but no marker.manifest file", ErrCorrupt, directory, name)
		}
	}
	for _, name := range names {
		if logName, isChecksum := parseChecksumName(name); isChecksum && !slices.Contains(names, logName) {
			if err := fs.checkMissingLog(fs.PathJoin(directory, logName), names); err != nil {
				return err
			}
		}
	}
	return fs.checkNewestLog(directory, names)
}

// checkMissingLog deletes the checksum file of a missing log, unless it shows that synced writes are lost.
func (fs *pebbleFS) checkMissingLog(path string, names []string) error {
	prefix, err := fs.readSyncedPrefix(path)
	if err != nil {
		return err
	}
	// An earlier release deletes a log without its checksum file, and leaves a newer log that has none.
	missingNumber, isLog := parseLogNumber(fs.PathBase(path))
	isSuperseded := slices.ContainsFunc(names, func(name string) bool {
		number, found := parseLogNumber(name)
		return found && number > missingNumber && !slices.Contains(names, formatChecksumName(name))
	})
	if isLog && prefix.sizeBytes > 0 && !isSuperseded {
		return fmt.Errorf("%w: file=%s is missing", ErrCorrupt, path)
	}
	return fs.removeChecksumFile(path)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}
