package bulk

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

// maxIndexedFiles bounds the index. The oldest tenth is deleted when it is full.
const maxIndexedFiles = 10_000

// fileIndex is a directory with an indexEntry for each submitted file, named by the file's fingerprint. It
// finds the run of a file that has been renamed or copied.
type fileIndex string

type indexEntry struct {
	Path           string    `json:"path"`
	StateDirectory string    `json:"state_directory"`
	RunID          string    `json:"run_id"`
	Time           time.Time `json:"time"`

	digest digest
}

func (i fileIndex) listFingerprints() (fingerprints []fingerprint, err error) {
	files, err := os.ReadDir(string(i))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if parsed, isValid := parseFingerprint(file.Name()); isValid {
			fingerprints = append(fingerprints, parsed)
		}
	}
	return fingerprints, nil
}

func (i fileIndex) readEntry(file fingerprint) (*indexEntry, error) {
	path := filepath.Join(string(i), file.String())
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	stored := &indexEntry{digest: file.digest}
	if err := json.Unmarshal(encoded, stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return stored, nil
}

func (i fileIndex) writeEntry(file fingerprint, stored indexEntry) error {
	encoded, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	if err := configfile.CreateDirectory(string(i)); err != nil {
		return err
	}
	if err := configfile.Write(filepath.Join(string(i), file.String()), encoded, configfile.SecretMode); err != nil {
		return err
	}
	return i.deleteOldEntries()
}

func (i fileIndex) deleteOldEntries() error {
	files, err := os.ReadDir(string(i))
	if err != nil || len(files) <= maxIndexedFiles {
		return err
	}
	unixNsByName := map[string]int64{}
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			unixNsByName[file.Name()] = info.ModTime().UnixNano()
		}
	}
	slices.SortFunc(files, func(a, b fs.DirEntry) int { return cmp.Compare(unixNsByName[a.Name()], unixNsByName[b.Name()]) })
	for _, file := range files[:maxIndexedFiles/10] {
		_ = os.Remove(filepath.Join(string(i), file.Name())) // Another command may have removed it.
	}
	return nil
}
