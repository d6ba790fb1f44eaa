package configfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Modes of the files that Write creates.
const (
	PublicMode fs.FileMode = 0o644
	SecretMode fs.FileMode = 0o600
)

// Write durably replaces the file at path. It waits for any other writer of that path.
func Write(path string, content []byte, mode fs.FileMode) error {
	return replaceFile(path, mode, syscall.LOCK_EX, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// WriteStream durably replaces the file at path with the output of produce. If that fails, the file is
// unchanged. It refuses a path that another writer is replacing, and one that is a link or a device.
func WriteStream(path string, mode fs.FileMode, produce func(output io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	directory, _ := filepath.Split(path)
	unnamed := createUnnamedFile(directory+".", mode)
	if unnamed == nil {
		return replaceFile(path, mode, syscall.LOCK_EX|syscall.LOCK_NB, produce)
	}
	defer func() { _ = unnamed.Close() }() // Sync has reported any failed write.
	return replaceWithUnnamedFile(path, mode, unnamed, produce)
}

// replaceWithUnnamedFile gives the output a name only once it is complete. The temporary file stays empty, and is only the lock.
func replaceWithUnnamedFile(path string, mode fs.FileMode, unnamed *os.File, produce func(output io.Writer) error) (err error) {
	lock, err := createTemporaryFile(path, mode, syscall.LOCK_EX|syscall.LOCK_NB)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.Remove(lock.Name()), lock.Close()) }()
	// A link cannot replace a file, so the output has this name until its rename.
	completePath := path + ".complete" + TemporarySuffix
	if err := os.Remove(completePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := produce(unnamed); err != nil {
		return err
	}
	if err := unnamed.Sync(); err != nil {
		return err
	}
	if err := linkUnnamedFile(unnamed, completePath); err != nil {
		return err
	}
	// The second fsync makes the link count durable before the earlier file is replaced.
	if err = unnamed.Sync(); err == nil {
		err = os.Rename(completePath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(completePath))
	}
	return syncParent(path)
}

func replaceFile(path string, mode fs.FileMode, lockOperation int, produce func(output io.Writer) error) error {
	file, err := createTemporaryFile(path, mode, lockOperation)
	if err != nil {
		return err
	}
	// Closing releases the lock, so it comes last. Sync has reported any failed write by then.
	defer func() { _ = file.Close() }()
	err = produce(file)
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncParent(path)
}

// Remove durably deletes the file at path.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncParent(path)
}

// CreateDirectory durably creates a directory that only its owner can access, and any missing
// parents. An existing directory is not an error.
func CreateDirectory(path string) error {
	path = filepath.Clean(path)
	err := os.Mkdir(path, 0o700)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := CreateDirectory(parent); err != nil {
			return err
		}
		err = os.Mkdir(path, 0o700)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncParent(path)
}

func syncParent(path string) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	err = parent.Sync()
	return errors.Join(err, parent.Close())
}

// ReplaceDirectory durably puts the directory at source in the place of target. After a crash, target may be absent.
func ReplaceDirectory(source, target string) error {
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	if err := os.Rename(source, target); err != nil {
		return err
	}
	return syncParent(target)
}
