package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

// summarizeChanges returns each line's type, key and value, and the last line's cursor.
func summarizeChanges(t *testing.T, output string) (summaries []string, cursor string) {
	for line := range strings.Lines(output) {
		var fields struct {
			Type, Key, Cursor string
			Value             json.RawMessage
			Complete          bool
		}
		require.NoError(t, json.Unmarshal([]byte(line), &fields))
		require.Equal(t, fields.Type == "cursor", fields.Complete)
		summaries, cursor = append(summaries, strings.TrimSpace(fmt.Sprintf("%s %s %s", fields.Type, fields.Key, fields.Value))), fields.Cursor
	}
	return summaries, cursor
}

func TestChangesPrintsASnapshotAndResumesFromItsCursor(t *testing.T) {
	h := startMockHome(t, mocknet.Options{})
	first := h.FinalizeRound("kv", h.SignCall("kv", "put", `{"key":"a","value":1}`))
	h.CommitBlock()
	output, notes := h.runCommand(0, []string{"changes", "kv"})
	summaries, cursor := summarizeChanges(t, output)
	require.Equal(t, []string{"row a 1", "cursor"}, summaries)
	require.Contains(t, notes, "--cursor "+cursor)

	h.FinalizeRound("kv", h.SignCall("kv", "delete", `{"key":"a"}`))
	h.FinalizeRound("kv")
	last := h.FinalizeRound("kv", h.SignCall("kv", "put", `{"key":"b","value":"x"}`))
	for _, flags := range [][]string{{"--cursor", cursor}, {"--after-round", fmt.Sprint(first.Number)}} {
		output, _ = h.runCommand(0, append([]string{"changes", "kv"}, flags...))
		summaries, _ = summarizeChanges(t, output)
		require.Equal(t, []string{"delete a", "cursor", `put b "x"`, "cursor"}, summaries)
	}
	opened, err := home.Open(h.path)
	require.NoError(t, err)
	require.Equal(t, last.Number, opened.GetHighestRound("kv"))

	h.FirstRound.Store(last.Number)
	for text, expected := range map[string]string{cursor: "the cursor has expired", "": "--cursor is empty", "1.0.0": "invalid cursor"} {
		output, notes = h.runCommand(1, []string{"changes", "kv", "--cursor", text})
		require.Empty(t, output)
		require.NotContains(t, notes, "resume with")
		require.Contains(t, notes, expected)
	}
}
