package bulk

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/protocol"
)

// maxIndexedFiles bounds the index. The oldest tenth is deleted when it is full.
const maxIndexedFiles = 10_000

// digest identifies a multiset of calls, as the sum of their keyed hashes.
type digest [2]uint64

const digestFormat = "%016x%016x"

func (d *digest) addCall(callHash protocol.Hash) {
	d[0] += binary.BigEndian.Uint64(callHash[0:])
	d[1] += binary.BigEndian.Uint64(callHash[8:])
}

func (d digest) String() string { return fmt.Sprintf(digestFormat, d[0], d[1]) }

// fileIndex is a directory with an indexEntry for each submitted file, named by the file's digest. It
// finds the run of a file that has been renamed or copied.
type fileIndex string

type indexEntry struct {
	Path           string    `json:"path"`
	StateDirectory string    `json:"state_directory"`
	RunID          string    `json:"run_id"`
	Time           time.Time `json:"time"`
}

func (i fileIndex) listDigests() (map[digest]bool, error) {
	files, err := os.ReadDir(string(i))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	digests := map[digest]bool{}
	for _, file := range files {
		var parsed digest
		if _, err := fmt.Sscanf(file.Name(), digestFormat, &parsed[0], &parsed[1]); err == nil && parsed.String() == file.Name() {
			digests[parsed] = true
		}
	}
	return digests, nil
}

func (i fileIndex) readEntry(fileDigest digest) (*indexEntry, error) {
	path := filepath.Join(string(i), fileDigest.String())
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	stored := &indexEntry{}
	if err := json.Unmarshal(encoded, stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return stored, nil
}

func (i fileIndex) writeEntry(fileDigest digest, stored indexEntry) error {
	encoded, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	if err := configfile.CreateDirectory(string(i)); err != nil {
		return err
	}
	if err := configfile.Write(filepath.Join(string(i), fileDigest.String()), encoded, configfile.SecretMode); err != nil {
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
