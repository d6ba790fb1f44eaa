package sdk

import (
	"reflect"
	"slices"
	"strconv"
	"unsafe"
)

type migration struct {
	schema *schema
	// convert allocates its result. A target parameter would move the value of every Get to the heap.
	convert func(oldValue unsafe.Pointer) unsafe.Pointer
}

// Migrate lets a table read the rows that an earlier version of the runtime stored with the type Old. Get
// and Scan convert such a row, and its next Set stores it as a Value. A table may have several migrations.
//
// A row has the type that it fits with the fewest unknown fields, and then with the fewest missing ones.
// Value wins a tie. So Old must differ from Value in a field's name or type.
func Migrate[Old, Value any](convert func(Old) Value) Option {
	return func(d *declaration) {
		if result := reflect.TypeFor[Value](); result != d.schema.goType {
			panic("sdk: a migration of table " + d.name + " returns " + result.String() + ", expected " + d.schema.goType.String())
		}
		old := compileSchema(reflect.TypeFor[Old](), "", 0)
		for _, other := range d.listSchemas() {
			if mayStoreSameJSON(old, other) {
				panic("sdk: types " + old.goType.String() + " and " + other.goType.String() + " of table " + d.name +
					" can store the same JSON; rename the field whose meaning changes")
			}
		}
		d.migrations = append(d.migrations, migration{old, func(oldValue unsafe.Pointer) unsafe.Pointer {
			return unsafe.Pointer(new(convert(*(*Old)(oldValue))))
		}})
	}
}

// listSchemas returns the declared type, and then those of the migrations.
func (d *declaration) listSchemas() []*schema {
	schemas := []*schema{d.schema}
	for _, earlier := range d.migrations {
		schemas = append(schemas, earlier.schema)
	}
	return schemas
}

// selectMigration returns the migration whose type fits a row best, with the row's value in that type.
// It returns nil if none improves on best, which is the match of the table's own type.
func (d *declaration) selectMigration(encoded []byte, best match) (selected *migration, oldValue unsafe.Pointer) {
	for index := range d.migrations {
		candidate := &d.migrations[index]
		value := candidate.schema.allocateValue()
		if result := candidate.schema.decodeStored(encoded, value); result.isBetterThan(best) {
			best = result
			selected, oldValue = candidate, value
		}
	}
	return selected, oldValue
}

// checkMigration panics if a migration skips a stored field that the table's type declares. Its result would
// have another value there than the row has.
func (d *declaration) checkMigration(selected *migration, fullKey, encoded []byte) {
	selected.schema.visitUnknownFields(string(encoded), d.schema, func(name string, parent *schema) {
		if parent.findFieldSchema(name) != nil {
			panic(describeRow(fullKey) + " has the field " + strconv.Quote(name) + ", which the migration from " +
				selected.schema.goType.String() + " would replace without reading it; add a migration from exactly the row's fields")
		}
	})
}

// match describes how well a stored value fits a type.
type match struct {
	fits bool
	// The counts are of fields at any depth.
	unknownCount, missingCount int
}

func (m match) isExact() bool { return m == match{fits: true} }

func (m match) isBetterThan(other match) bool {
	switch {
	case !m.fits || !other.fits:
		return m.fits
	case m.unknownCount != other.unknownCount:
		return m.unknownCount < other.unknownCount
	}
	return m.missingCount < other.missingCount
}

// mayStoreSameJSON reports whether a value without nulls and empty arrays can fit both types exactly.
func mayStoreSameJSON(a, b *schema) bool {
	switch {
	case a.kind == kindPointer:
		return mayStoreSameJSON(a.element, b)
	case b.kind == kindPointer:
		return mayStoreSameJSON(a, b.element)
	case a.kind == kindSlice && b.kind == kindSlice:
		return mayStoreSameJSON(a.element, b.element)
	case a.kind == kindStruct && b.kind == kindStruct:
		for _, f := range a.fields {
			index := b.findField(f.name)
			if index < 0 || !mayStoreSameJSON(f.schema, b.fields[index].schema) {
				return false
			}
		}
		return len(a.fields) == len(b.fields)
	}
	areBoth := func(kinds ...kind) bool { return slices.Contains(kinds, a.kind) && slices.Contains(kinds, b.kind) }
	return areBoth(kindBool) || areBoth(kindInt, kindScalar) || areBoth(kindString, kindScalar, kindBytes, kindByteArray)
}
