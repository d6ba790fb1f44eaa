package bulk

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func buildDistinctCall(index int) client.Call {
	return client.Call{Runtime: "kv", Method: "increment", Args: fmt.Appendf(nil, `{"key":"k%d","delta":1}`, index)}
}

// executeAsVersion1 executes lines of formatDistinctLines, and stores their records in format version 1.
func (f *fixture) executeAsVersion1(startIndex, endIndex int) {
	executor, err := idempotency.Open(f.config.StateDirectory, f.config.Client, f.AdminKey)
	require.NoError(f.t, err)
	for index := startIndex; index < endIndex; index++ {
		request := idempotency.Request{Call: buildDistinctCall(index)}
		request.CallHash = request.HashCallVersion1()
		_, err = executor.ExecuteOnce(f.t.Context(), request.WithRecordKey(fmt.Sprintf("\x00%s0", request.CallHash[:])))
		require.NoError(f.t, err)
	}
	require.NoError(f.t, executor.Close())
}

func newVersion1Fixture(t *testing.T) *fixture {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.config.StateDirectory = filepath.Join(f.directory, "shared.state")
	// The files were written before they were submitted.
	f.writeTime = time.Now().Add(-time.Hour)
	return f
}

func TestEveryFileOfAVersion1DirectoryIsConverted(t *testing.T) {
	f := newVersion1Fixture(t)
	f.executeAsVersion1(0, 7)
	f.writeFile("monday.jsonl", formatDistinctLines(0, 4))
	f.requireExecutions(Resume, 0)
	f.writeFile("tuesday.jsonl", formatDistinctLines(4, 9))
	f.requireRefusal(Detect, "line=1")
	requireSingleExecutions(t, f.submitAll(Resume), 5)
	f.writeFile("wednesday.jsonl", formatDistinctLines(0, 1)+formatDistinctLines(8, 10))
	f.requireExecutions(Resume, 1)
}

func TestNewRunTakesNoRecordOfVersion1(t *testing.T) {
	f := newVersion1Fixture(t)
	f.executeAsVersion1(0, 10)
	f.writeFile("daily.jsonl", formatDistinctLines(0, 9))
	f.interruptSubmission(StartNew)
	f.writeFile("daily.jsonl", formatDistinctLines(0, 10))
	f.requireRefusal(Resume, "line=10")
	f.writeFile("daily.jsonl", formatDistinctLines(0, 9))
	for _, result := range f.submitAll(Resume) {
		require.JSONEq(t, `{"value":2}`, string(result.Result))
	}
}

// recordWithoutOwner writes the file of lineCount distinct lines from startIndex on, and the metadata, records and
// index entry that release 50018ec leaves after executing the first sentCount lines.
func (f *fixture) recordWithoutOwner(name string, startIndex, lineCount, sentCount int) {
	const runID = "RUN"
	f.writeFile(name, formatDistinctLines(startIndex, startIndex+lineCount))
	executor, err := idempotency.Open(f.config.Path+".state", f.config.Client, f.AdminKey)
	require.NoError(f.t, err)
	var sums [2]uint64
	var samples []uint64
	for index := range lineCount {
		request, err := idempotency.NewRequest(f.config.Client.LightClient().Chain().DeriveAccountSecret(f.AdminKey), buildDistinctCall(startIndex+index))
		require.NoError(f.t, err)
		sums[0] += binary.BigEndian.Uint64(request.CallHash[0:])
		sums[1] += binary.BigEndian.Uint64(request.CallHash[8:])
		samples = append(samples, binary.BigEndian.Uint64(request.CallHash[16:]))
		if index < sentCount {
			_, err = executor.ExecuteOnce(f.t.Context(), request.WithDerivedKey(fmt.Sprintf("%s%s0", runID, request.CallHash[:])))
			require.NoError(f.t, err)
		}
	}
	info, err := os.Stat(f.config.Path)
	require.NoError(f.t, err)
	require.NoError(f.t, executor.WriteMetadata(fmt.Appendf(nil,
		`{"id":%q,"digest":[%d,%d],"version":{"inode":%d,"size_bytes":%d,"modification_unix_ns":%d},"is_started_new":false}`,
		runID, sums[0], sums[1], info.Sys().(*syscall.Stat_t).Ino, info.Size(), info.ModTime().UnixNano())))
	require.NoError(f.t, executor.Close())

	slices.Sort(samples)
	encoded, err := binary.Append(nil, binary.BigEndian, samples)
	require.NoError(f.t, err)
	entryName := fmt.Sprintf("%016x%016x%x", sums[0], sums[1], encoded[:8*min(lineCount, 12)])
	require.NoError(f.t, os.MkdirAll(filepath.Join(f.config.IndexDirectory, "samples"), 0o700))
	require.NoError(f.t, os.WriteFile(filepath.Join(f.config.IndexDirectory, "samples", entryName), encoded, 0o600))
	require.NoError(f.t, os.WriteFile(filepath.Join(f.config.IndexDirectory, entryName), fmt.Appendf(nil,
		`{"path":%q,"state_directory":%q,"run_id":%q,"time":%q}`, name, f.config.Path+".state", runID, time.Now().Format(time.RFC3339Nano)), 0o600))
}

func TestRunWithoutAnOwnerInTheIndexResumes(t *testing.T) {
	for _, change := range []string{"unchanged", "edited", "copied", "replaced by a new run"} {
		t.Run(change, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
			f.recordWithoutOwner("calls.jsonl", 0, 15, 6)
			content := formatDistinctLines(0, 15)
			switch change {
			case "unchanged":
				f.requireExecutions(Detect, 9)
				return
			case "edited":
				f.writeFile("calls.jsonl", strings.ReplaceAll(content, "\n", "\r\n"))
			case "replaced by a new run":
				f.writeFile("calls.jsonl", incrementLine)
				f.requireExecutions(StartNew, 1)
				fallthrough
			case "copied":
				f.writeFile("copy.jsonl", content)
			}
			f.requireRefusal(Detect, "calls.jsonl")
			f.requireExecutions(Resume, 9)
		})
	}
}

func TestCorrectedFileWithoutAnOwnerTakesNoOutcomeOfTheFileThatItReplaced(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.recordWithoutOwner("daily.jsonl", 0, 3, 3)
	f.recordWithoutOwner("daily.jsonl", 3, 3, 3)
	f.writeFile("daily.jsonl", formatDistinctLines(2, 6))
	f.requireRefusal(Resume, "submitted independently")
	f.writeFile("daily.jsonl", formatDistinctLines(3, 7))
	f.requireExecutions(Resume, 1)
	f.writeFile("daily.jsonl", formatDistinctLines(2, 7))
	f.requireRefusal(Resume, "submitted independently")
	f.writeFile("monday.jsonl", formatDistinctLines(0, 3))
	f.requireExecutions(Resume, 0)
}

func TestFileThatTheEarlierReleaseHasResumedStaysInItsSeries(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	f.recordWithoutOwner("calls.jsonl", 10, 1, 1)
	f.writeFile("calls.jsonl", formatDistinctLines(0, 2))
	f.requireExecutions(Detect, 2)
	f.recordWithoutOwner("calls.jsonl", 1, 3, 3)
	f.writeFile("calls.jsonl", formatDistinctLines(0, 5))
	f.requireRefusal(Resume, "submitted independently")
	f.writeFile("calls.jsonl", formatDistinctLines(1, 5))
	f.requireExecutions(Resume, 1)
}

// removeNewestOwner reduces the newest index entry to the fields of release 50018ec.
func (f *fixture) removeNewestOwner() {
	entries, err := fileIndex(f.config.IndexDirectory).readEntries()
	require.NoError(f.t, err)
	newest := entries[0]
	encoded, err := json.Marshal(indexEntry{
		Path: strings.TrimPrefix(newest.Path, f.directory+"/"), StateDirectory: newest.StateDirectory, RunID: newest.RunID, Time: newest.Time,
	})
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.config.IndexDirectory, newest.name), encoded, 0o600))
}

func TestFileWithoutAnOwnerResumesBesideAnotherInItsDirectory(t *testing.T) {
	for _, hasOwner := range [][3]bool{{false, false, true}, {true, true, false}} {
		f := newFixture(t, mocknet.Options{})
		t.Chdir(f.directory)
		f.config.StateDirectory = filepath.Join(f.directory, "shared.state")
		for index, file := range [][2]string{{"east", formatDistinctLines(0, 1)}, {"west", incrementLine}, {"east", formatDistinctLines(0, 2)}} {
			require.NoError(t, os.MkdirAll(filepath.Join(f.directory, file[0]), 0o700))
			f.writeFile(file[0]+"/calls.jsonl", file[1])
			f.requireExecutions([]Mode{Detect, Detect, Resume}[index], 1)
			if !hasOwner[index] {
				f.removeNewestOwner()
			}
		}
		f.writeFile("renamed.jsonl", formatDistinctLines(0, 3))
		f.requireExecutions(Resume, 1)
		f.writeFile("east/calls.jsonl", formatDistinctLines(0, 2))
		f.requireExecutions(Resume, 0)
	}
}

func TestEntryWithoutAnOwnerIsFoundThroughALink(t *testing.T) {
	f := newFixture(t, mocknet.Options{IsEngineVersion1: true})
	require.NoError(t, os.Symlink(".", filepath.Join(f.directory, "link")))
	f.recordWithoutOwner("link/daily.jsonl", 0, 3, 3)
	f.recordWithoutOwner("link/daily.jsonl", 3, 3, 3)
	f.writeFile("daily.jsonl", formatDistinctLines(2, 6))
	f.requireRefusal(Resume, "submitted independently")
}

func TestResumedFileWithoutAnOwnerJoinsNoEarlierSeries(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.writeFile("daily.jsonl", incrementLine)
	f.submitAll(Detect)
	f.writeFile("daily.jsonl", formatDistinctLines(0, 1))
	f.submitAll(Detect)
	f.removeNewestOwner()
	f.writeFile("daily.jsonl", formatDistinctLines(0, 2))
	f.requireExecutions(Resume, 1)
	f.writeFile("daily.jsonl", formatDistinctLines(0, 2)+incrementLine)
	f.requireRefusal(Resume, "submitted independently")
}

func TestOpenBugFilesWithOneRelativePathAndNoOwnerAreConfused(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	f.config.StateDirectory = filepath.Join(f.directory, "shared.state")
	east, west := t.TempDir(), t.TempDir()
	for index, directory := range []string{east, west} {
		f.directory = directory
		f.writeFile("calls.jsonl", formatDistinctLines(index, index+1))
		f.submitAll(Detect)
		f.removeNewestOwner()
	}
	f.config.Path = filepath.Join(east, "calls.jsonl")
	knownbug.ExpectFailure(t, "submit-mixed-releases", "submitted independently", f.submitFile(t.Context(), Resume, func(Result) error { return nil }))
	f.writeFile("renamed.jsonl", formatDistinctLines(0, 1))
	f.requireExecutions(Resume, 0)
}
