package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/sdk"
)

func describeTable[Value any](t *testing.T, options ...sdk.Option) *Schema {
	encoded := sdk.EncodeSchema([]sdk.Declaration{sdk.NewTable[Value]("t/", options...)})
	s, err := LoadModule(AppendSection([]byte(moduleHeader), encoded))
	require.NoError(t, err)
	return s
}

type (
	stored[Count any] struct {
		Count Count  `sdk:"count"`
		Note  string `sdk:"note"`
	}
	original = stored[int64]
	renamed  struct {
		Count int64  `sdk:"total"`
		Note  string `sdk:"note"`
	}
	reduced struct {
		Count int64 `sdk:"count"`
	}
	nested[Part any] struct {
		Part Part `sdk:"part"`
	}
	outer struct {
		Note string  `sdk:"note"`
		Part reduced `sdk:"part"`
	}
)

func TestSchemasAndRowsShowTheSameLosses(t *testing.T) {
	const row = `{"count":20607,"note":""}`
	base := describeTable[original](t)
	migrating := describeTable[renamed](t, sdk.Migrate(func(old original) renamed { return renamed(old) }))
	unrelated, err := LoadBuiltin("claims")
	require.NoError(t, err)
	for name, test := range map[string]struct {
		running, next *Schema
		row, expected string
	}{
		"unchanged":         {base, base, row, ""},
		"added":             {describeTable[reduced](t), base, `{"count":1}`, ""},
		"removed":           {base, describeTable[reduced](t), row, ""},
		"widened":           {base, describeTable[stored[*sdk.Scalar]](t), row, ""},
		"migrated":          {base, migrating, row, ""},
		"renamed":           {base, describeTable[renamed](t), row, "value.count is removed or renamed, and value.total is new"},
		"moved inward":      {describeTable[outer](t), describeTable[nested[original]](t), `{"note":"","part":{"count":1}}`, "value.note is removed or renamed, and value.part.note is new"},
		"moved outward":     {describeTable[nested[original]](t), describeTable[outer](t), `{"part":` + row + "}", "value.part.note is removed or renamed, and value.note is new"},
		"migration removed": {migrating, describeTable[renamed](t), row, "value.count is removed or renamed"},
		"rolled back":       {migrating, base, `{"total":1,"note":""}`, "value.total is removed or renamed"},
		"retyped":           {base, describeTable[stored[string]](t), row, "value.count"},
		"narrowed":          {describeTable[stored[*int64]](t), base, `{"count":null,"note":""}`, "value.count"},
		"resized":           {describeTable[[]byte](t), describeTable[[2]byte](t), `"/w=="`, "bytes"},
		"removed in array":  {describeTable[[]original](t), describeTable[[]reduced](t), "[" + row + "]", "value[].note is removed"},
		"unrelated":         {base, unrelated, row, "declared"},
	} {
		rowErr := test.next.CheckRow([]byte("t/k"), []byte(test.row), true)
		for _, err := range []error{CheckUpgrade(test.running, test.next), rowErr} {
			if test.expected == "" {
				require.NoError(t, err, name)
			} else {
				require.ErrorContains(t, err, test.expected, name)
			}
		}
	}
	require.ErrorContains(t, describeTable[reduced](t).CheckRow([]byte("t/k"), []byte(row), false), "a write would delete it")
}

func TestTableThatContainsAnotherDoesNotReplaceIt(t *testing.T) {
	everything, err := LoadBuiltin("kv")
	require.NoError(t, err)
	require.ErrorContains(t, CheckUpgrade(describeTable[int64](t), everything), `table "t/" is no longer declared`)
}

func TestMalformedSchemaNamesItsCause(t *testing.T) {
	for expected, encoded := range map[string]string{
		"decode schema":      ``,
		"version=2":          `{"version":2}`,
		"exceeds max_bytes":  strings.Repeat(" ", MaxBytes+1),
		"has no types":       `{"version":1,"tables":[{}]}`,
		"a type is missing":  `{"version":1,"tables":[{"types":[{"kind":"object","fields":{"a":{"kind":"array"}}}]}]}`,
		`kind="float"`:       `{"version":1,"tables":[{"types":[{"kind":"float"}]}]}`,
		`contains table="a"`: `{"version":1,"tables":[{"prefix_base64":"YQ=="},{"types":[{"kind":"string"}]}]}`,
	} {
		_, err := LoadModule(AppendSection([]byte(moduleHeader), []byte(encoded)))
		require.ErrorContains(t, err, expected)
	}
	_, err := LoadModule(AppendSection(AppendSection([]byte(moduleHeader), nil), nil))
	require.ErrorContains(t, err, "more than one section")
	_, err = LoadModule([]byte(moduleHeader))
	require.ErrorIs(t, err, ErrAbsent)
}

func FuzzLoadModule(f *testing.F) {
	f.Add(AppendSection([]byte(moduleHeader), sdk.EncodeSchema([]sdk.Declaration{sdk.NewTable[[]*original]("t/")})))
	f.Fuzz(func(t *testing.T, code []byte) {
		if s, err := LoadModule(code); err == nil {
			require.NoError(t, CheckUpgrade(s, s))
		}
	})
}

func migrateFrom[Old, Value any]() sdk.Option {
	return sdk.Migrate(func(Old) (converted Value) { return converted })
}

func TestUpgradeIsCheckedAgainstTheTypeThatReadsARow(t *testing.T) {
	type located struct {
		Count int64  `sdk:"count"`
		Note  string `sdk:"note"`
		Site  string `sdk:"site"`
	}
	type renamedLocated struct {
		Count int64  `sdk:"total"`
		Note  string `sdk:"note"`
		Site  string `sdk:"site"`
	}
	type extended struct {
		Count int64  `sdk:"count"`
		Site  string `sdk:"site"`
		Ward  string `sdk:"ward"`
	}
	reducing := describeTable[reduced](t, migrateFrom[original, reduced]())
	for name, test := range map[string]struct {
		running, next *Schema
		// row is empty if only the running schema can show the loss.
		row, expected string
	}{
		"migration drops a field of the new type": {
			describeTable[original](t), describeTable[renamed](t, migrateFrom[reduced, renamed]()),
			`{"count":1,"note":"n"}`, "note",
		},
		"new type fits better than the migration": {
			describeTable[located](t), describeTable[renamedLocated](t, migrateFrom[reduced, renamedLocated]()),
			`{"count":1,"note":"n","site":"s"}`, "value.count is removed or renamed",
		},
		"migration that computes a field is removed": {
			describeTable[original](t, migrateFrom[reduced, original]()), describeTable[original](t),
			"", "the migration from {count} is removed",
		},
		"converted rows are converted again": {
			reducing, describeTable[extended](t, migrateFrom[original, extended]()),
			"", "rows of type {count} would be read by the migration from {count, note}",
		},
		"every stored type has its migration": {
			reducing, describeTable[extended](t, migrateFrom[original, extended](), migrateFrom[reduced, extended]()),
			`{"count":1}`, "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			results := []error{CheckUpgrade(test.running, test.next)}
			if test.row != "" {
				results = append(results, test.next.CheckRow([]byte("t/k"), []byte(test.row), true))
			}
			for _, err := range results {
				if test.expected == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.expected)
				}
			}
		})
	}
}
