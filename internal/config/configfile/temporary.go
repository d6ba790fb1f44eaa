package configfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// TemporarySuffix ends the name of the file that a killed writer leaves behind. The next writer of the
// same path deletes it.
const TemporarySuffix = ".tmp"

// createTemporaryFile returns a new, locked file beside path. Only the holder of a temporary file's lock
// renames or deletes it, and only its creator writes to it.
func createTemporaryFile(path string, mode fs.FileMode, lockOperation int) (*os.File, error) {
	temporaryPath := path + TemporarySuffix
	for {
		file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		isExisting := errors.Is(err, fs.ErrExist)
		if isExisting {
			file, err = os.OpenFile(temporaryPath, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		isLinked, err := lockFile(file, lockOperation)
		if isLinked && !isExisting {
			return file, nil
		}
		if isLinked {
			err = os.Remove(temporaryPath)
		}
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = fmt.Errorf("another command is writing %s: wait until it ends, or choose another file", path)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
}

// lockFile reports whether the file still has its name, which the lock's previous holder may have changed.
func lockFile(file *os.File, operation int) (isLinked bool, err error) {
	if err := syscall.Flock(int(file.Fd()), operation); err != nil {
		return false, &fs.PathError{Op: "lock", Path: file.Name(), Err: err}
	}
	opened, err := file.Stat()
	if err != nil {
		return false, err
	}
	named, err := os.Lstat(file.Name())
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && os.SameFile(opened, named), err
}
