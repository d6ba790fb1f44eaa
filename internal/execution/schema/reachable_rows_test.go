package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// parseTable returns the schema of a table whose types are written like "{a b:string c:*{d} e:[]{f}}". A field
// without a type is an integer.
func parseTable(types ...string) *Schema {
	table := Table{Prefix: []byte("t/")}
	for _, text := range types {
		tokens := strings.Fields(strings.NewReplacer("{", " { ", "}", " } ", ":", " : ", "*", " * ", "[]", " [] ").Replace(text))
		parsed, _ := parseType(tokens)
		table.Types = append(table.Types, parsed)
	}
	return &Schema{Tables: []Table{table}}
}

func parseType(tokens []string) (parsed *Type, rest []string) {
	switch first, rest := tokens[0], tokens[1:]; first {
	case "*", "[]":
		parsed = &Type{Kind: map[string]kind{"*": kindNullable, "[]": kindArray}[first]}
		parsed.Element, rest = parseType(rest)
		return parsed, rest
	case "{":
		parsed = &Type{Kind: kindObject, Fields: map[string]*Type{}}
		for name := rest[0]; name != "}"; name = rest[0] {
			if rest = rest[1:]; rest[0] == ":" {
				parsed.Fields[name], rest = parseType(rest[1:])
			} else {
				parsed.Fields[name] = &Type{Kind: kindInteger}
			}
		}
		return parsed, rest[1:]
	default:
		return &Type{Kind: kind(first)}, rest
	}
}

func checkWithRow(upgrade Upgrade, row string) error {
	if err := upgrade.CheckTypes(); err != nil || len(upgrade.ListTables()) == 0 {
		return err
	}
	return upgrade.CheckRow([]byte("t/k"), []byte(row))
}

func TestUpgradeIsCheckedForEveryReachableRow(t *testing.T) {
	for name, test := range map[string]struct {
		upgrade       Upgrade
		row, expected string
	}{
		"row lacks added fields": {
			newUpgrade(parseTable("{units note reserved ordered}", "{count note}"), parseTable("{units reserved ordered}", "{count note}")),
			`{"units":1,"note":1}`, "would be read as {count, note}",
		},
		"row lacks added fields and has its migration": {
			newUpgrade(parseTable("{units note reserved ordered}", "{count note}"), parseTable("{units reserved ordered}", "{count note}", "{units note}")),
			`{"units":1,"note":1}`, "",
		},
		"tie skips the migration": {
			newUpgrade(parseTable("{amount fee}"), parseTable("{amount total}", "{amount fee}")), `{"amount":1}`, "would be read as {amount, total}",
		},
		"tie has its migration": {
			newUpgrade(parseTable("{amount fee}"), parseTable("{amount total}", "{amount fee}", "{amount}")), `{"amount":1}`, "",
		},
		"written row selects a migration": {
			newUpgrade(parseTable("{boxes loose}", "{count site note}"), parseTable("{units}", "{boxes loose}", "{count site note}")),
			`{"boxes":1,"loose":1,"site":1,"note":1}`, "a write would store {note, site, units}",
		},
		"written row selects a migration once an object was null": {
			newUpgrade(parseTable("{boxes loose p:*{x}}", "{count site note p:*{x y:string}}"), parseTable("{units p:*{x}}", "{boxes loose p:*{x}}", "{count site note p:*{x y:string}}")),
			`{"boxes":1,"loose":1,"site":1,"note":1,"p":{"x":1,"y":1}}`, "a write would store",
		},
		"parent of a retained field is renamed": {
			newUpgrade(parseTable("{info:{product}}"), parseTable("{details:{product}}", "{info:{product}}")),
			`{"info":{"product":1,"allergens":1}}`, "would delete value.info.allergens",
		},
		"field is removed from an unconverted row": {
			newUpgrade(parseTable("{units note}", "{count note}"), parseTable("{units}", "{count note}")),
			`{"count":1,"note":1}`, "value.note is removed, and a write would delete it",
		},
		"renamed field is removed from an unconverted row": {
			newUpgrade(parseTable("{units note}", "{count note}"), parseTable("{note}", "{count note}")),
			`{"count":1,"note":1}`, "value.units is removed, and a write would delete it",
		},
		"nested field is removed from an unconverted row": {
			newUpgrade(parseTable("{units p:*{a b}}", "{count p:*{a b}}"), parseTable("{units p:*{a}}", "{count p:*{a b}}")),
			`{"count":1,"p":{"a":1,"b":1}}`, "value.p.b is removed, and a write would delete it",
		},
		"field is removed while the running code creates unconverted rows": {
			newUpgrade(parseTable("{count note}"), parseTable("{units note}", "{count note}"), parseTable("{units}", "{count note}")),
			`{}`, "created before the upgrade takes effect: value.note is removed",
		},
		"field is removed from a converted row": {
			newUpgrade(parseTable("{units note}", "{count note}"), parseTable("{units}", "{count note}")), `{"units":1,"note":1}`, "",
		},
		"new migration deletes the field of an unconverted row": {
			newUpgrade(parseTable("{units note}", "{count note}"), parseTable("{units}", "{count note}", "{units note}")),
			`{"count":1,"note":1}`, "",
		},
		"field is added to an unconverted row": {
			newUpgrade(parseTable("{units}", "{count}"), parseTable("{units note}", "{count}")), `{"count":1}`, "",
		},
		"row becomes a scalar": {
			newUpgrade(parseTable("{count}"), parseTable("integer", "{count}")), `{"count":1,"note":1}`, "would delete value.note",
		},
		"write before the activation": {
			newUpgrade(parseTable("{count site}"), parseTable("{total note}", "{count site}", "{count note}")),
			`{"count":1,"note":1}`, "after a write before the upgrade takes effect",
		},
		"enacted code removes the field that is declared again": {
			newUpgrade(parseTable("{count note}"), parseTable("{count}"), parseTable("{count note}")), `{"count":1}`, "value.note is declared again",
		},
		"nested field is declared again": {
			newUpgrade(parseTable("{p:*{a}}"), parseTable("{p:*{a b}}")), `{"p":{"a":1,"b":1}}`, "value.p.b is declared again",
		},
		"migrated type is declared again": {
			newUpgrade(parseTable("{units}", "{count}"), parseTable("{count}", "{units}")), `{"count":1}`, "an earlier version stored",
		},
		"empty array lets a string be read as bytes": {
			newUpgrade(parseTable("{id:string items:[]{x}}"), parseTable("{id:bytes items:[]{y}}", "{id:string items:[]{x}}")),
			`{"id":"!","items":[{"x":1}]}`, "reads a string as bytes",
		},
		"only the elements of an array change": {
			newUpgrade(parseTable("{id items:[]{x}}"), parseTable("{id items:[]{y}}", "{id items:[]{x}}")), `{"id":1,"items":[]}`, "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := checkWithRow(test.upgrade, test.row); test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
}

func TestFieldIsRestoredOnlyOnRequest(t *testing.T) {
	const row = `{"count":1,"note":1}`
	upgrade := newUpgrade(parseTable("{count}"), parseTable("{count note}"))
	require.ErrorIs(t, checkWithRow(upgrade, row), ErrRestoresField)
	upgrade.RestoresFields = true
	require.NoError(t, checkWithRow(upgrade, row))
	require.ErrorContains(t, checkWithRow(upgrade, `{"count":1,"note":"text"}`), "does not fit")
}

func TestCodeThatDiscardsUnknownFieldsMayMeetNone(t *testing.T) {
	next := parseTable("{count}")
	next.MarkDiscarding()
	require.ErrorContains(t, checkWithRow(newUpgrade(parseTable("{count note}"), next), `{"count":1}`), "a write would delete it")
	require.ErrorContains(t, checkWithRow(newUpgrade(parseTable("{count}"), next), `{"count":1,"note":1}`), "a write would delete value.note")
}
