package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReusedNameOfARetainedFieldIsChecked(t *testing.T) {
	type total struct {
		Count int64 `sdk:"total"`
	}
	type located struct {
		Count int64  `sdk:"count"`
		Site  string `sdk:"site"`
	}
	type retyped struct {
		Count int64 `sdk:"count"`
		Note  int64 `sdk:"note"`
	}
	const row = `{"count":1,"note":"n"}`
	running := describeTable[reduced](t)
	overwriting := describeTable[renamed](t, migrateFrom[reduced, renamed]())
	for name, test := range map[string]struct {
		running, next *Schema
		row, expected string
	}{
		"overwritten": {running, overwriting, row, "would overwrite value.note"},
		"overwritten in a nested object": {
			describeTable[stored[*reduced]](t),
			describeTable[stored[*renamed]](t, migrateFrom[stored[*reduced], stored[*renamed]]()),
			`{"count":` + row + `,"note":""}`, "would overwrite value.count.note",
		},
		"migration skipped": {
			running, describeTable[original](t, migrateFrom[reduced, original]()), row, "read as {count, note}, expected {count}",
		},
		"retyped":             {running, describeTable[retyped](t), row, "does not fit"},
		"no retained field":   {running, overwriting, `{"count":1}`, ""},
		"unrelated field":     {running, describeTable[located](t), row, ""},
		"unrelated migration": {running, describeTable[total](t, migrateFrom[reduced, total]()), row, ""},
		"removal reverted":    {running, describeTable[original](t), row, ""},
		"recovered": {
			running, describeTable[renamed](t, migrateFrom[reduced, renamed](), migrateFrom[original, renamed]()), row, "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, CheckUpgrade(test.running, test.next))
			require.Equal(t, []string{"t/"}, ListExtendedTables(test.running, test.next))
			require.Empty(t, ListExtendedTables(test.next, test.next))
			err := CheckRetainedFields(test.running, test.next, []byte("t/k"), []byte(test.row))
			if test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
	require.Empty(t, ListExtendedTables(describeTable[original](t), running))
}
