package schema

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A retained field is one that a row still stores, although the running code no longer declares it. No schema
// lists these fields, so CheckUpgrade cannot account for them.

// ListExtendedTables returns the prefixes of the tables whose rows need CheckRetainedFields: those that gain a
// field in next, and those with migrations whose types change.
func ListExtendedTables(running, next *Schema) (prefixes []string) {
	for _, table := range running.Tables {
		index := next.FindTable(table.Prefix)
		if index < 0 {
			continue
		}
		nextTypes := next.Tables[index].Types
		gainsField := matchType(table.Types[0], nextTypes[0]).missingCount > 0
		changesMigrations := len(nextTypes) > 1 && !reflect.DeepEqual(table.Types, nextTypes)
		if gainsField || changesMigrations {
			prefixes = append(prefixes, string(table.Prefix))
		}
	}
	return prefixes
}

// CheckRetainedFields returns an error if next would overwrite a retained field of a stored row, or if such a
// field would make the row unreadable or select the wrong migration. It requires that CheckUpgrade accepts the
// two schemas. The error quotes the key, but no value.
func CheckRetainedFields(running, next *Schema, key, value []byte) error {
	runningIndex := running.FindTable(key)
	nextIndex := next.FindTable(key)
	if runningIndex < 0 || nextIndex < 0 {
		return nil
	}
	runningTable := &running.Tables[runningIndex]
	runningType := runningTable.Types[runningTable.selectTypeForValue(value)]
	declared, retainedPaths, err := removeUnknownFields(value, runningType, location{})
	if err != nil {
		return fmt.Errorf("stored key=%q: %w", key, err)
	}
	if len(retainedPaths) == 0 {
		return nil
	}
	if err := next.Tables[nextIndex].checkRetainedFields(value, declared); err != nil {
		return fmt.Errorf("stored key=%q still has fields=%q that an earlier version removed: %w", key, retainedPaths, err)
	}
	return nil
}

// checkRetainedFields compares how the table reads stored with how it reads declared, which is the same row
// without its retained fields.
func (t *Table) checkRetainedFields(stored, declared jsontext.Value) error {
	selectedIndex := t.selectTypeForValue(stored)
	selected := t.Types[selectedIndex]
	expected := t.Types[t.selectTypeForValue(declared)]
	result := matchValue(stored, selected)
	if result.mismatchCount > 0 {
		return fmt.Errorf("the row does not fit the type %s", selected.formatName())
	}
	// A migration from all declared fields and some retained ones was written for this row.
	isRecovery := selectedIndex > 0 && result.missingCount == 0 && matchValue(declared, selected).unknownCount == 0
	if selected != expected && !isRecovery {
		return fmt.Errorf("the row would be read as %s, expected %s", selected.formatName(), expected.formatName())
	}
	if selectedIndex == 0 {
		return nil
	}
	_, unreadPaths, err := removeUnknownFields(stored, selected, location{})
	if err != nil {
		return err
	}
	for _, path := range listFieldPaths(t.Types[0], location{}) {
		if slices.Contains(unreadPaths, path) {
			return fmt.Errorf("the migration from %s would overwrite %s", selected.formatName(), path)
		}
	}
	return nil
}

// removeUnknownFields returns stored without the fields that t lacks, and their paths. It does not enter
// arrays, in whose elements CheckUpgrade accepts no removal.
func removeUnknownFields(stored jsontext.Value, t *Type, at location) (known jsontext.Value, paths []string, err error) {
	if t.Kind == kindNullable {
		return removeUnknownFields(stored, t.Element, at)
	}
	if t.Kind != kindObject || stored.Kind() != '{' {
		return stored, nil, nil
	}
	var fields map[string]jsontext.Value
	if err := json.Unmarshal(stored, &fields); err != nil {
		return nil, nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		fieldType, found := t.Fields[name]
		if !found {
			delete(fields, name)
			paths = append(paths, at.enterField(name).String())
			continue
		}
		field, nestedPaths, err := removeUnknownFields(fields[name], fieldType, at.enterField(name))
		if err != nil {
			return nil, nil, err
		}
		fields[name] = field
		paths = append(paths, nestedPaths...)
	}
	if len(paths) == 0 {
		return stored, nil, nil
	}
	known, err = json.Marshal(fields)
	return known, paths, err
}

// listFieldPaths returns the paths of the fields of t at any depth, except inside arrays.
func listFieldPaths(t *Type, at location) (paths []string) {
	if t.Kind == kindNullable {
		return listFieldPaths(t.Element, at)
	}
	if t.Kind != kindObject {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(t.Fields)) {
		field := at.enterField(name)
		paths = append(paths, field.String())
		paths = append(paths, listFieldPaths(t.Fields[name], field)...)
	}
	return paths
}
