package configfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Modes of the files that Write creates.
const (
	PublicMode fs.FileMode = 0o644
	SecretMode fs.FileMode = 0o600
)

// TemporarySuffix ends the name of the file that an interrupted Write leaves behind.
const TemporarySuffix = ".tmp"

// Write replaces the file at path. The caller must exclude concurrent writers of that path.
func Write(path string, content []byte, mode fs.FileMode) error {
	return WriteStream(path, mode, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// WriteStream is Write for the output of produce. If that fails, the file at path is unchanged.
func WriteStream(path string, mode fs.FileMode, produce func(output io.Writer) error) error {
	file, err := os.OpenFile(path+TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	return ReplaceFile(path, file, produce)
}

// ReplaceFile writes the output of produce to a temporary file, closes that, and durably renames it to
// path. If writing fails, it deletes the temporary file instead.
func ReplaceFile(path string, file *os.File, produce func(output io.Writer) error) error {
	err := produce(file)
	if err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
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
