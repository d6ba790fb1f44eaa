package sdk

import (
	"iter"
	"reflect"
	"strconv"
	"strings"
	"unsafe"
)

// Table is the rows under one key prefix, whose values have type Value. Clients read the row of a
// key at prefix+key.
type Table[Value any] struct {
	declaration
	// hasFields reports that a row can hold fields which Value lacks.
	hasFields bool
}

// NewTable returns the table of the keys that start with prefix, such as "balance/". No table's prefix may
// start with another's. The options are [Key], [ReadableBy] and [Migrate].
func NewTable[Value any](prefix string, options ...Option) *Table[Value] {
	if isExecuting() {
		panic("sdk: table " + prefix + " is declared in a transaction, so the module's schema lacks it")
	}
	table := &Table[Value]{declaration: newDeclaration(declaresTable, prefix, reflect.TypeFor[Value](), options)}
	table.hasFields = table.schema.containsStruct()
	recordDeclaration(table)
	return table
}

// Get returns the value of key, or the zero value if the row is absent. It panics if the stored
// JSON fits neither Value nor a migration, or if its migration would replace a stored field without reading it.
func (t *Table[Value]) Get(tx *Transaction, key string) (value Value, found bool) {
	encoded, found := t.readRow(tx, key)
	if !found {
		return value, false
	}
	return t.decodeValue(tx, tx.key, encoded), true
}

// Has reports whether the row of key exists.
func (t *Table[Value]) Has(tx *Transaction, key string) bool {
	_, found := t.readRow(tx, key)
	return found
}

// readRow leaves the row's full key in tx.key.
func (t *Table[Value]) readRow(tx *Transaction, key string) (encoded []byte, found bool) {
	encoded, found = tx.Host.Get(tx.encodeKey(t.name, key))
	if !found && t.hasFields {
		tx.replaceable.addKey(tx.key)
	}
	return encoded, found
}

// Set stores value under key. The row keeps any stored fields that Value lacks; call Delete first to
// remove them. Set panics if value violates a constraint, or key the table's [Key]. It also panics rather
// than lose such a field, or store a row that Get would not return as value.
func (t *Table[Value]) Set(tx *Transaction, key string, value Value) {
	fullKey := tx.encodeKey(t.name, key)
	t.checkKey(fullKey)
	encoded := tx.encodeValue(t.schema, unsafe.Pointer(&value))
	if t.hasFields && !tx.discardsUnknownFields && !tx.replaceable.hasKey(fullKey) {
		if stored, found := tx.Host.Get(fullKey); found {
			encoded = t.keepUnknownFields(fullKey, encoded, stored)
		}
	}
	tx.Host.Set(fullKey, encoded)
}

// Delete removes the row of key, which need not exist.
func (t *Table[Value]) Delete(tx *Transaction, key string) {
	tx.Host.Delete(tx.encodeKey(t.name, key))
}

// Scan yields, in byte order, the rows whose keys start with prefix and are at least start. The
// loop's body may write to the table; it sees writes above the current key.
func (t *Table[Value]) Scan(tx *Transaction, prefix, start string) iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for next := max(prefix, start); strings.HasPrefix(next, prefix); {
			fullKey, encoded, found := tx.Host.Seek(tx.encodeKey(t.name, next), len(t.name)+len(prefix))
			if !found {
				return
			}
			key := string(fullKey[len(t.name):])
			if !yield(key, t.decodeValue(tx, fullKey, encoded)) {
				return
			}
			next = key + "\x00"
		}
	}
}

func (t *Table[Value]) decodeValue(tx *Transaction, fullKey, encoded []byte) (value Value) {
	result := t.schema.decodeStored(encoded, unsafe.Pointer(&value))
	if !result.isExact() {
		if earlier, oldValue := t.selectMigration(encoded, result); earlier != nil {
			t.checkMigration(earlier, fullKey, encoded)
			return *(*Value)(earlier.convert(oldValue))
		}
	}
	if !result.fits {
		panic(describeRow(fullKey) + " does not fit type " + t.schema.goType.String())
	}
	if t.hasFields && result.unknownCount == 0 {
		tx.replaceable.addKey(fullKey)
	}
	return value
}

func describeRow(fullKey []byte) string {
	return "sdk: the value of key " + strconv.Quote(string(fullKey))
}
