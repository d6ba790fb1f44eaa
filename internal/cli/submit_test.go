package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

const submittedIncrement = `{"runtime":"kv","method":"increment","args":{"key":"counter","delta":1}}` + "\n"

// observingWriter calls itself with each write.
type observingWriter func(written []byte)

func (w observingWriter) Write(written []byte) (int, error) {
	w(written)
	return len(written), nil
}

func (h *mockHome) runWithOutput(output io.Writer, arguments ...string) {
	h.t.Helper()
	var stderr bytes.Buffer
	tools := TestTools{IsDevnetStopped: func(string) bool { return false }}
	require.Zero(h.t, Execute(h.t.Context(), tools, append(arguments, "--home", h.path), nil, output, &stderr), "%s", &stderr)
}

func writeSubmitCommand(t *testing.T, path, content string) []string {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return []string{"submit", path}
}

func TestSubmitExitStatusDescribesTheFile(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	directory := t.TempDir()
	submitted := writeSubmitCommand(t, filepath.Join(directory, "calls.jsonl"), submittedIncrement)
	h.runCommand(0, submitted)
	h.runCommand(statusNotExecuted, submitted, "--state", "")
	// The other job holds the state directory while it prints.
	h.runWithOutput(observingWriter(func([]byte) { h.runCommand(statusUnknownOutcome, submitted) }), submitted...)

	for _, node := range h.Nodes {
		node.Stop()
	}
	copied := writeSubmitCommand(t, filepath.Join(directory, "copy.jsonl"), submittedIncrement)
	unrelated := writeSubmitCommand(t, filepath.Join(directory, "other.jsonl"), strings.Replace(submittedIncrement, "1", "2", 1))
	h.runCommand(statusUnknownOutcome, submitted, "--timeout", "50ms")
	h.runCommand(statusUnknownOutcome, copied, "--timeout", "50ms", "--resume")
	h.runCommand(statusNotExecuted, unrelated, "--timeout", "50ms")
	h.runCommand(statusNotExecuted, writeSubmitCommand(t, submitted[1], submittedIncrement+"{"), "--resume")

	require.NoError(t, os.RemoveAll(h.path))
	h.runCommand(statusUnknownOutcome, submitted)
	h.runCommand(statusNotExecuted, unrelated)
}

func TestSubmitRecordsARoundBeforeItPrintsItsResult(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	opened, err := home.Open(h.path)
	require.NoError(t, err)
	var printed, recordedRounds []uint64
	h.runWithOutput(observingWriter(func(written []byte) {
		var result struct{ Round uint64 }
		if json.Unmarshal(written, &result) == nil {
			printed = append(printed, result.Round)
		}
		recordedRounds = append(recordedRounds, opened.GetHighestRound("kv"))
	}), append(writeSubmitCommand(t, filepath.Join(t.TempDir(), "calls.jsonl"), submittedIncrement+submittedIncrement), "--concurrency", "1")...)
	require.Len(t, printed, 2)
	require.Equal(t, printed, recordedRounds)
}
