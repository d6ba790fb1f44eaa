package sdk

import (
	"reflect"
	"unsafe"
)

// DynamicTable is a Table whose types are built at run time. Its values cross the interface as JSON.
type DynamicTable struct{ *Table[unsafe.Pointer] }

// NewDynamicTable returns a table of pointers to rowType.
func NewDynamicTable(prefix string, rowType reflect.Type) DynamicTable {
	d := newDeclaration(declaresTable, prefix, reflect.PointerTo(rowType), nil)
	return DynamicTable{&Table[unsafe.Pointer]{declaration: d, hasFields: true}}
}

// AddMigration reports false where Migrate would panic.
func (t DynamicTable) AddMigration(oldType reflect.Type, convert func(old []byte) []byte) bool {
	old := compileSchema(reflect.PointerTo(oldType), "", 0)
	for _, other := range t.listSchemas() {
		if mayStoreSameJSON(old, other) {
			return false
		}
	}
	t.migrations = append(t.migrations, migration{old, func(oldValue unsafe.Pointer) unsafe.Pointer {
		return t.decodeJSON(convert(old.appendValue(nil, oldValue, ignoreConstraints)))
	}})
	return true
}

func (t DynamicTable) GetJSON(tx *Transaction, key string) []byte {
	value, _ := t.Get(tx, key)
	return t.schema.appendValue(nil, unsafe.Pointer(&value), ignoreConstraints)
}

func (t DynamicTable) SetJSON(tx *Transaction, key string, encoded []byte) {
	t.Set(tx, key, *(*unsafe.Pointer)(t.decodeJSON(encoded)))
}

func (t DynamicTable) decodeJSON(encoded []byte) unsafe.Pointer {
	value := t.schema.allocateValue()
	if !t.schema.decodeArguments(encoded, value) {
		panic("value=" + string(encoded) + " does not have the type " + t.schema.goType.String())
	}
	return value
}
