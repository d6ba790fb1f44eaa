package sdk

import (
	"iter"
	"reflect"
	"strings"
	"unsafe"
)

// Host is an engine's side of a transaction. It copies the arguments that it keeps. A slice that
// it returns is read-only and valid until the next call. It aborts a transaction that exceeds a
// limit, so no method returns an error.
type Host interface {
	Get(key []byte) (value []byte, found bool)
	// Seek returns the first row at or above start whose key begins with start[:prefixLength].
	Seek(start []byte, prefixLength int) (key, value []byte, found bool)
	Set(key, value []byte)
	Delete(key []byte)
	// HasRole reports whether the transaction's account has the role.
	HasRole(role []byte) bool
	Emit(name string, data []byte)
}

// Transaction is the context of one method call. It is not safe for concurrent use.
type Transaction struct {
	ID [32]byte
	// Account is the signer's Ed25519 public key.
	Account [32]byte
	// TimeUnixMs is the round's time. It never decreases, but the proposer chooses it and may lag.
	TimeUnixMs int64
	// Host is set by the engine. Applications use it through Table, Event and HasRole.
	Host Host

	// key and value are scratch buffers for the arguments of Host.
	key, value []byte
}

// HasRole reports whether the signer has the role.
func (tx *Transaction) HasRole(role string) bool { return tx.Host.HasRole(tx.encodeKey("", role)) }

func (tx *Transaction) encodeKey(prefix, key string) []byte {
	tx.key = append(append(tx.key[:0], prefix...), key...)
	return tx.key
}

func (tx *Transaction) encodeValue(s *schema, value unsafe.Pointer) []byte {
	tx.value = s.appendValue(tx.value[:0], value)
	return tx.value
}

// Table is the rows under one key prefix, whose values have type Value. Clients read the row of a
// key at prefix+key.
type Table[Value any] struct {
	prefix string
	schema *schema
}

// NewTable returns the table of the keys that start with prefix, such as "balance/".
func NewTable[Value any](prefix string) *Table[Value] {
	return &Table[Value]{prefix, compileSchema(reflect.TypeFor[Value](), "", 0)}
}

// Get returns the value of key, or the zero value if the row is absent. It panics if the stored
// JSON does not fit Value.
func (t *Table[Value]) Get(tx *Transaction, key string) (value Value, found bool) {
	encoded, found := tx.Host.Get(tx.encodeKey(t.prefix, key))
	if !found {
		return value, false
	}
	return t.decodeValue(key, encoded), true
}

// Has reports whether the row of key exists.
func (t *Table[Value]) Has(tx *Transaction, key string) bool {
	_, found := tx.Host.Get(tx.encodeKey(t.prefix, key))
	return found
}

// Set stores value under key.
func (t *Table[Value]) Set(tx *Transaction, key string, value Value) {
	tx.Host.Set(tx.encodeKey(t.prefix, key), tx.encodeValue(t.schema, unsafe.Pointer(&value)))
}

// Delete removes the row of key, which need not exist.
func (t *Table[Value]) Delete(tx *Transaction, key string) {
	tx.Host.Delete(tx.encodeKey(t.prefix, key))
}

// Scan yields, in byte order, the rows whose keys start with prefix and are at least start. The
// loop's body may write to the table; it sees writes above the current key.
func (t *Table[Value]) Scan(tx *Transaction, prefix, start string) iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for next := max(prefix, start); strings.HasPrefix(next, prefix); {
			fullKey, encoded, found := tx.Host.Seek(tx.encodeKey(t.prefix, next), len(t.prefix)+len(prefix))
			if !found {
				return
			}
			key := string(fullKey[len(t.prefix):])
			if !yield(key, t.decodeValue(key, encoded)) {
				return
			}
			next = key + "\x00"
		}
	}
}

func (t *Table[Value]) decodeValue(key string, encoded []byte) (value Value) {
	if !t.schema.decode(encoded, unsafe.Pointer(&value), false) {
		panic("sdk: the value of key " + t.prefix + key + " does not fit type " + t.schema.goType.String())
	}
	return value
}

// Event is a kind of notification whose data has type Data. Events are part of a successful
// transaction's outcome, so its receipt proves them.
type Event[Data any] struct {
	name   string
	schema *schema
}

// NewEvent returns the event with the given name, which must match [a-z0-9_]{1,64}.
func NewEvent[Data any](name string) *Event[Data] {
	if !Error(name).IsValid() {
		panic("sdk: event name " + name + " does not match [a-z0-9_]{1,64}")
	}
	return &Event[Data]{name, compileSchema(reflect.TypeFor[Data](), "", 0)}
}

// Emit appends the event to the transaction's outcome.
func (e *Event[Data]) Emit(tx *Transaction, data Data) {
	tx.Host.Emit(e.name, tx.encodeValue(e.schema, unsafe.Pointer(&data)))
}
