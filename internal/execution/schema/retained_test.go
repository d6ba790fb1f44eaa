package schema

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newUpgrade(schemas ...*Schema) Upgrade {
	return Upgrade{Earlier: schemas[:len(schemas)-1], Next: schemas[len(schemas)-1]}
}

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
		"removal reverted":    {running, describeTable[original](t), row, "value.note is declared again"},
		"recovered": {
			running, describeTable[renamed](t, migrateFrom[reduced, renamed](), migrateFrom[original, renamed]()), row, "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			upgrade := newUpgrade(test.running, test.next)
			require.NoError(t, upgrade.CheckTypes())
			require.Equal(t, []string{"t/"}, upgrade.ListTables())
			require.Empty(t, newUpgrade(test.next, test.next).ListTables())
			err := upgrade.CheckRow([]byte("t/k"), []byte(test.row))
			if test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
	require.Empty(t, newUpgrade(describeTable[original](t), running).ListTables())
}
