package schema

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// CheckUpgrade returns an error for each table in which next would lose a value that running may have stored.
// Rows are migrated only when they are written, so that includes the types that running itself migrates.
func CheckUpgrade(running, next *Schema) error {
	var losses []error
	for _, table := range running.Tables {
		index := next.FindTable(table.Prefix)
		if index < 0 || !bytes.Equal(next.Tables[index].Prefix, table.Prefix) {
			losses = append(losses, fmt.Errorf("table %q is no longer declared", table.Prefix))
			continue
		}
		if next.Tables[index].hasSameTypes(&table) {
			continue
		}
		for typeIndex, stored := range table.Types {
			if err := next.Tables[index].checkStoredType(stored, typeIndex > 0); err != nil {
				losses = append(losses, fmt.Errorf("table %q: %w", table.Prefix, err))
			}
		}
	}
	return errors.Join(losses...)
}

// hasSameTypes reports whether two tables read and write every row alike.
func (t *Table) hasSameTypes(other *Table) bool {
	return reflect.DeepEqual(t.Types, other.Types) && t.discardsUnknownFields == other.discardsUnknownFields
}

// findSuccessor returns the index of the type that must read the rows of an earlier type, and whether it has
// exactly that type's fields.
func (t *Table) findSuccessor(stored *Type) (index int, isExact bool) {
	index = slices.IndexFunc(t.Types, func(next *Type) bool {
		return matchType(stored, next).isExact() && checkType(stored, next, newRootLocation(false)) == nil
	})
	return max(index, 0), index >= 0
}

// checkStoredType returns an error unless the table reads the rows of an earlier type with their meaning
// unchanged. isMigrated reports that the running code converts these rows.
func (t *Table) checkStoredType(stored *Type, isMigrated bool) error {
	// A migration that lacks a field would reset it, or lose its rows to a type that matches them better.
	index, isExact := t.findSuccessor(stored)
	advice := fmt.Sprintf("expected a migration from exactly %s", stored.formatName())
	if err := checkType(stored, t.Types[index], newRootLocation(!t.discardsUnknownFields)); err != nil {
		return fmt.Errorf("%w; %s", err, advice)
	}
	if isMigrated && !isExact {
		return fmt.Errorf("the migration from %s is removed, but rows can still have that type", stored.formatName())
	}
	competitor, found := t.findCompetitor(stored, index)
	switch {
	case found && isExact:
		return fmt.Errorf("rows of type %s can also fit %s, which reads a string as bytes or bytes as a string; rename that field",
			stored.formatName(), t.Types[competitor].formatName())
	case found:
		return fmt.Errorf("rows of type %s would be read by the migration from %s; %s",
			stored.formatName(), t.Types[competitor].formatName(), advice)
	}
	return nil
}

// formatName identifies an object by the names of its fields, and any other type by its kind.
func (t *Type) formatName() string {
	if t.Kind != kindObject {
		return string(t.Kind)
	}
	return "{" + strings.Join(slices.Sorted(maps.Keys(t.Fields)), ", ") + "}"
}

// location identifies a part of a row.
type location struct {
	path string
	// keepsUnknown reports that a write keeps the fields here that the type lacks.
	keepsUnknown bool
	// changes is shared by all parts of the row.
	changes *fieldChanges
}

// fieldChanges holds the path of the first removed and of the first added field.
type fieldChanges struct{ removed, added string }

func newRootLocation(keepsUnknown bool) location {
	return location{keepsUnknown: keepsUnknown, changes: &fieldChanges{}}
}

func (l location) String() string { return "value" + l.path }

func (l location) enterField(name string) location {
	return location{l.path + "." + name, l.keepsUnknown, l.changes}
}

// enterArray accounts for elements having no identity: one that changes loses its unknown fields.
func (l location) enterArray() location { return location{path: l.path + "[]", changes: l.changes} }

// checkType returns an error unless next reads every value of the type stored.
func checkType(stored, next *Type, at location) error {
	switch {
	case stored.Kind == kindNullable && next.Kind == kindNullable:
		return checkType(stored.Element, next, at)
	case next.Kind == kindNullable:
		return checkType(stored, next.Element, at)
	case next.Kind == kindScalar && (stored.Kind == kindInteger || stored.Kind == kindString):
		return nil
	case stored.Kind != next.Kind:
		return fmt.Errorf("%s changes from %s to %s", at, stored.Kind, next.Kind)
	case next.Size != 0 && next.Size != stored.Size:
		return fmt.Errorf("%s changes to exactly size_bytes=%d", at, next.Size)
	case next.Kind == kindArray:
		return checkType(stored.Element, next.Element, at.enterArray())
	case next.Kind == kindObject:
		return checkFields(stored.Fields, next, at, checkType)
	}
	return nil
}

// checkFields compares the fields of a stored type, or of a stored value, with those of next.
func checkFields[Field any](stored map[string]Field, next *Type, at location, check func(Field, *Type, location) error) error {
	for _, name := range slices.Sorted(maps.Keys(next.Fields)) {
		if _, found := stored[name]; !found {
			at.changes.added = cmp.Or(at.changes.added, at.enterField(name).String())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		field := at.enterField(name)
		if nextType, found := next.Fields[name]; found {
			if err := check(stored[name], nextType, field); err != nil {
				return err
			}
			continue
		}
		at.changes.removed = cmp.Or(at.changes.removed, field.String())
		if !at.keepsUnknown {
			return cmp.Or(at.changes.checkRename(), fmt.Errorf("%s is removed, and a write would delete it", field))
		}
	}
	return at.changes.checkRename()
}

// checkRename refuses a removal together with an addition at any depth. The pair may be a renamed or
// moved field, which would start at zero.
func (c *fieldChanges) checkRename() error {
	if c.removed != "" && c.added != "" {
		return fmt.Errorf("%s is removed or renamed, and %s is new", c.removed, c.added)
	}
	return nil
}
