package bulk

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/config/configfile"
)

const (
	// The oldest files of each directory of the index are deleted above these limits.
	maxIndexedFiles = 10_000
	maxIndexBytes   = 256 << 20

	// samplesDirectoryName is the subdirectory that holds fileSummary.allSamples of each file, big-endian.
	samplesDirectoryName = "samples"
	sampleBytes          = 8

	// sequencesDirectoryName is the subdirectory that holds the stored hashes of each file's sequenceHasher.
	sequencesDirectoryName = "sequences"
	// maxSequencesBytes replaces maxIndexBytes there, because a submission reads all of that directory.
	maxSequencesBytes = maxIndexBytes / windowCalls
)

// fileIndex is a directory with an indexEntry for each submitted file, named by the file's fingerprint. It
// finds the run of a file that has been renamed or copied.
type fileIndex string

type indexEntry struct {
	Path           string    `json:"path"`
	StateDirectory string    `json:"state_directory"`
	RunID          string    `json:"run_id"`
	Time           time.Time `json:"time"`

	fingerprint fingerprint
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
	stored := &indexEntry{fingerprint: file}
	if err := json.Unmarshal(encoded, stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return stored, nil
}

// findRepeatedFiles returns the earlier files that share about half of their calls with a file, half of its
// calls, or a sequence of consecutive calls.
func (i fileIndex) findRepeatedFiles(overlaps *overlapFinder, file fileSummary) (repeated []*indexEntry, err error) {
	sequenceHashes := file.sequences.computeLookupHashes()
	for _, earlier := range overlaps.earlier {
		isRepeated := overlaps.repeatsFile(earlier)
		if !isRepeated && file.keylessCount > 0 {
			if isRepeated, err = i.sharesCalls(earlier, file.fingerprint, sequenceHashes); err != nil {
				return nil, err
			}
		}
		if !isRepeated {
			continue
		}
		stored, err := i.readEntry(earlier)
		if err != nil {
			return nil, err
		}
		repeated = append(repeated, stored)
	}
	return repeated, nil
}

// sharesCalls reports whether earlier has one of the sequenceHashes of file, or contains about half of its calls.
func (i fileIndex) sharesCalls(earlier, file fingerprint, sequenceHashes []uint64) (bool, error) {
	storedHashes, err := readHashes(filepath.Join(string(i), sequencesDirectoryName, earlier.String()))
	if err != nil {
		return false, err
	}
	if hasCommonHash(storedHashes, sequenceHashes) {
		return true, nil
	}
	return i.containsFile(earlier, file)
}

func (i fileIndex) getSamplesPath(file fingerprint) string {
	return filepath.Join(string(i), samplesDirectoryName, file.String())
}

// readSamples returns a file's allSamples, or nil if they have been deleted.
func (i fileIndex) readSamples(file fingerprint) ([]uint64, error) {
	return readHashes(i.getSamplesPath(file))
}

// readHashes returns the big-endian integers in path, or nil if it does not exist.
func readHashes(path string) ([]uint64, error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	hashes := make([]uint64, len(encoded)/sampleBytes)
	_, err = binary.Decode(encoded, binary.BigEndian, hashes)
	return hashes, err
}

// containsFile reports whether the calls of earlier include at least half of the samples of file.
func (i fileIndex) containsFile(earlier, file fingerprint) (bool, error) {
	source, err := os.Open(i.getSamplesPath(earlier))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = source.Close() }()
	reader := bufio.NewReader(source)
	encoded := make([]byte, sampleBytes)
	maxSample := slices.Max(file.samples)
	found := map[uint64]bool{}
	for sample := uint64(0); sample < maxSample; {
		if _, err := io.ReadFull(reader, encoded); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return false, fmt.Errorf("%s: %w", source.Name(), err)
		}
		sample = binary.BigEndian.Uint64(encoded)
		if slices.Contains(file.samples, sample) {
			found[sample] = true
		}
	}
	return 2*len(found) >= len(file.samples), nil
}

func (i fileIndex) writeEntry(file fileSummary, stored indexEntry) error {
	encoded, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	if err := addIndexFile(string(i), file.String(), encoded, maxIndexBytes); err != nil {
		return err
	}
	if err := i.writeHashes(samplesDirectoryName, file.fingerprint, file.allSamples, maxIndexBytes); err != nil {
		return err
	}
	return i.writeHashes(sequencesDirectoryName, file.fingerprint, file.sequences.computeStoredHashes(), maxSequencesBytes)
}

func (i fileIndex) writeHashes(directoryName string, file fingerprint, hashes []uint64, maxDirectoryBytes int64) error {
	encoded, err := binary.Append(nil, binary.BigEndian, hashes)
	if err != nil {
		return err
	}
	return addIndexFile(filepath.Join(string(i), directoryName), file.String(), encoded, maxDirectoryBytes)
}

func addIndexFile(directory, name string, content []byte, maxDirectoryBytes int64) error {
	if err := configfile.CreateDirectory(directory); err != nil {
		return err
	}
	if err := configfile.Write(filepath.Join(directory, name), content, configfile.SecretMode); err != nil {
		return err
	}
	return deleteOldFiles(directory, maxDirectoryBytes)
}

func deleteOldFiles(directory string, maxDirectoryBytes int64) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && !info.IsDir() {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var totalBytes int64
	for index, file := range files {
		totalBytes += file.Size()
		if index >= maxIndexedFiles || totalBytes > maxDirectoryBytes {
			_ = os.Remove(filepath.Join(directory, file.Name())) // Another command may have removed it.
		}
	}
	return nil
}
