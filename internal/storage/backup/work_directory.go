package backup

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

// workDirectory has a fixed path, so that the next import removes the rows that a killed one has left.
type workDirectory struct {
	path string
	lock io.Closer
}

const workLockName = "import.lock"

func openWorkDirectory(path string) (*workDirectory, error) {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	lock, err := configfile.AcquireLock(filepath.Join(path, workLockName))
	if err != nil {
		return nil, err
	}
	d := &workDirectory{path: path, lock: lock}
	if err := os.RemoveAll(d.getStatePath()); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return d, nil
}

func (d *workDirectory) getStatePath() string { return filepath.Join(d.path, "import.state") }

// createFile returns a file without a name.
func (d *workDirectory) createFile() (*os.File, error) {
	file, err := os.CreateTemp(d.path, "import.")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (d *workDirectory) Close() error {
	err := errors.Join(os.RemoveAll(d.getStatePath()), os.Remove(filepath.Join(d.path, workLockName)), d.lock.Close())
	_ = os.Remove(d.path) // A directory with other files is not the import's own.
	return err
}
