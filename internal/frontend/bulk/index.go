package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

const (
	// The oldest entries are deleted above these limits.
	maxIndexedFiles = 10_000
	maxIndexBytes   = 256 << 20

	// hashesDirectoryName is the subdirectory that holds the line hashes of each entry, ascending and big-endian.
	hashesDirectoryName = "samples"
	lineHashBytes       = 8

	lockFileName      = "lock"
	lockRetryInterval = 20 * time.Millisecond
)

// fileIndex is a directory with an indexEntry for each content and path that a run has accepted. An entry is
// durable before any line of its file is sent.
type fileIndex string

type indexEntry struct {
	Path           string    `json:"path"`
	StateDirectory string    `json:"state_directory"`
	RunID          string    `json:"run_id"`
	Time           time.Time `json:"time"`
	// Owner identifies the network and the account. An entry without it has no submittedVersion, and its Path
	// may be relative.
	Owner string `json:"owner"`
	submittedVersion
	// SeriesID is shared by a file and the files that resume it. A run has several series if unrelated files
	// have used its directory, and those have no line without an idempotency_key in common.
	SeriesID string `json:"series_id"`
	// AreKeysPermanent means that the file was submitted only to runtimes that never delete an idempotency_key.
	AreKeysPermanent bool `json:"are_keys_permanent"`

	name string
}

// acquireLock excludes the other submissions of the home, also those of this process, until the result is closed.
func (i fileIndex) acquireLock(ctx context.Context) (io.Closer, error) {
	if err := configfile.CreateDirectory(filepath.Join(string(i), hashesDirectoryName)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(string(i), lockFileName), os.O_RDWR|os.O_CREATE, configfile.SecretMode)
	if err != nil {
		return nil, err
	}
	for {
		err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return file, nil
		}
		if errors.Is(err, syscall.EWOULDBLOCK) {
			select {
			case <-time.After(lockRetryInterval):
				continue
			case <-ctx.Done():
				err = fmt.Errorf("another submission holds it: %w", ctx.Err())
			}
		}
		return nil, errors.Join(&fs.PathError{Op: "lock", Path: file.Name(), Err: err}, file.Close())
	}
}

// readEntries returns the newest entry first. Each names the directory from which its run was last submitted, since
// that may have been moved.
func (i fileIndex) readEntries() (entries []*indexEntry, err error) {
	files, err := os.ReadDir(string(i))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		// The names of entries are hexadecimal.
		if strings.Trim(file.Name(), "0123456789abcdef") != "" {
			continue
		}
		path := filepath.Join(string(i), file.Name())
		encoded, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		stored := &indexEntry{name: file.Name()}
		if err := json.Unmarshal(encoded, stored); err != nil {
			return nil, fmt.Errorf("%s is damaged; deleting it makes the home forget one submitted file: %w", path, err)
		}
		entries = append(entries, stored)
	}
	slices.SortFunc(entries, func(a, b *indexEntry) int { return b.Time.Compare(a.Time) })
	directoriesByRun := map[string]string{}
	for _, stored := range entries {
		stored.StateDirectory = cmp.Or(directoriesByRun[stored.RunID], stored.StateDirectory)
		directoriesByRun[stored.RunID] = stored.StateDirectory
	}
	return entries, nil
}

func (i fileIndex) getHashesPath(stored *indexEntry) string {
	return filepath.Join(string(i), hashesDirectoryName, stored.name)
}

// readHashes returns the line hashes of an entry, or nil if they have been deleted.
func (i fileIndex) readHashes(stored *indexEntry) ([]uint64, error) {
	encoded, err := os.ReadFile(i.getHashesPath(stored))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	hashes := make([]uint64, len(encoded)/lineHashBytes)
	_, err = binary.Decode(encoded, binary.BigEndian, hashes)
	return hashes, err
}

// writeEntry makes added the newest entry. earlier is the result of readEntries under the same lock.
func (i fileIndex) writeEntry(added *indexEntry, hashes []uint64, earlier []*indexEntry) error {
	added.name = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %x %s", added.RunID, added.Digest, added.Path)))
	// Time orders the entries, even if the clock has been set back.
	if len(earlier) > 0 && !added.Time.After(earlier[0].Time) {
		added.Time = earlier[0].Time.Add(time.Nanosecond)
	}
	if slices.ContainsFunc(earlier, func(stored *indexEntry) bool { return stored.name == added.name && !stored.AreKeysPermanent }) {
		added.AreKeysPermanent = false
	}
	encodedHashes, err := binary.Append(nil, binary.BigEndian, hashes)
	if err != nil {
		return err
	}
	if err := configfile.Write(i.getHashesPath(added), encodedHashes, configfile.SecretMode); err != nil {
		return err
	}
	encoded, err := json.Marshal(added)
	if err != nil {
		return err
	}
	if err := configfile.Write(filepath.Join(string(i), added.name), encoded, configfile.SecretMode); err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(earlier), func(stored *indexEntry) bool { return stored.name == added.name })
	return i.deleteOldEntries(slices.Insert(others, 0, added))
}

// deleteOldEntries takes all entries, the newest first.
func (i fileIndex) deleteOldEntries(entries []*indexEntry) error {
	var totalBytes int64
	for index, stored := range entries {
		if info, err := os.Stat(i.getHashesPath(stored)); err == nil {
			totalBytes += info.Size()
		}
		if index < maxIndexedFiles && totalBytes <= maxIndexBytes {
			continue
		}
		for _, path := range []string{i.getHashesPath(stored), filepath.Join(string(i), stored.name)} {
			if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}
