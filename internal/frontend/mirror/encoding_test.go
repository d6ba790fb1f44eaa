package mirror

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

// openTables returns a writer that takes batches without a network.
func (f *databaseFixture) openTables(keepsHistory bool) *tables {
	opened := &tables{connection: f.connect()}
	require.NoError(f.t, opened.initialize(f.t.Context(), keepsHistory))
	return opened
}

// applyRound applies changes as a snapshot if they are the first.
func (f *databaseFixture) applyRound(writer *tables, changes []client.Change) {
	batch := &client.ChangeBatch{Cursor: client.ChangeCursor{Round: writer.state.cursor.Round + 1}}
	batch.Sets = []client.ChangeSet{{Round: batch.Cursor.Round, IsSnapshot: !writer.state.cursor.IsComplete(), Changes: changes}}
	require.NoError(f.t, writer.applyBatch(f.t.Context(), writer.encodeBatch(batch)))
}

func nestInArrays(depth int, document string) string {
	return strings.Repeat("[", depth) + document + strings.Repeat("]", depth)
}

func TestEveryKeyAndValueArrivesIntact(t *testing.T) {
	const exact = "exact"
	longNumber := strings.Repeat("9", maxNumberBytes)
	values := map[string]string{
		`null`: exact, `"\\u0000"`: exact, `"😀"`: exact, `0.10`: exact, `123456789012345678901234567890`: exact, longNumber: exact,
		`"` + strings.Repeat("v", protocol.MaxValueBytes-2) + `"`: exact, nestInArrays(maxNestingDepth, ""): exact,
		`["a\u0000b"]`: "[\"a\ufffdb\"]", `"\ud800"`: "\"\ufffd\"", "\"\xff\"": "\"\ufffd\"", `{"\u0000":1}`: "{\"\ufffd\":1}",
		`{"a":1,"a":12345678901234567890}`: `{"a":12345678901234567890}`, `[1e1000]`: `["1e1000"]`, `-1E-99999`: `"-1E-99999"`,
		longNumber + "9": `"` + longNumber + `9"`, nestInArrays(maxNestingDepth+1, "1"): nestInArrays(maxNestingDepth, `"[1]"`),
		"": "NULL", "\x00\xff": "NULL", `{"a":`: "NULL", nestInArrays(20_000, ""): "NULL",
	}
	keys := []string{"", "a\x00b", "\xff\x00", "a\ufffd00b", "é'; DROP TABLE entries; --", strings.Repeat("\x00", protocol.MaxKeyBytes), `\N`, "1e5"}
	var changes []client.Change
	for value := range values {
		key := fmt.Sprint("k", len(changes))
		if len(changes) < len(keys) {
			key = keys[len(changes)]
		}
		changes = append(changes, client.Change{Key: key, Value: json.RawMessage(value)})
	}
	f := openDatabase(t, createDatabase(t))
	writer := f.openTables(true)
	// A snapshot and a round use different statements.
	for round := 1; round <= 2; round++ {
		f.applyRound(writer, changes)
		for _, source := range []string{"entries WHERE", fmt.Sprintf("entry_history WHERE round = %d AND", round)} {
			for _, change := range changes {
				key, stored := formatKey(change.Key), string(change.Value)
				require.Equal(t, change.Key, protocol.ParseKey(key))
				expected := []string{values[stored] + "|" + stored}
				if values[stored] == exact {
					expected = []string{stored + "|NULL"}
				}
				actual := f.queryRows("SELECT replace(CAST(value AS text), ': ', ':'), value_bytes FROM "+source+" key = $1", key)
				require.True(t, slices.Equal(expected, actual), "stored=%.80q actual=%.200q", stored, actual)
			}
		}
	}
	require.Len(t, f.queryRows("SELECT value ->> 'a' FROM entries"), len(changes))
	for index := range changes {
		changes[index].Deleted = true
	}
	f.applyRound(writer, changes)
	require.Empty(t, f.queryRows("SELECT key FROM entries"))

	f.applyRound(writer, []client.Change{{Key: "limits", Value: fmt.Appendf(nil, "[0.%se-999,%[1]se+0999]", longNumber[:maxNumberBytes-7])}})
	require.Equal(t, []string{"limits"}, f.queryRows("SELECT key FROM entries WHERE value_bytes IS NULL"))
}

func FuzzEncoding(f *testing.F) {
	for _, seed := range []string{`{"a":[1e5,"\"\\"],"a":"\u0000"}`, "\xff\x00", "\ufffd0\x00", `true`, `-1e1000`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		key := formatKey(string(stored))
		require.True(t, utf8.ValidString(key) && !strings.Contains(key, "\x00"))
		require.Equal(t, string(stored), protocol.ParseKey(key))
		value, valueBytes := encodeValue(stored)
		require.Equal(t, json.Valid(stored), value != nil)
		if valueBytes == nil {
			require.Equal(t, string(stored), value)
		} else {
			require.Equal(t, string(stored), string(valueBytes.([]byte)))
		}
		if value != nil {
			document := jsontext.Value(value.(string))
			require.True(t, document.IsValid() && isWithinLimits(document))
		}
	})
}
