package sdk

import (
	"reflect"
	"unsafe"
)

// Event is a kind of notification whose data has type Data. Events are part of a successful
// transaction's outcome, so its receipt proves them.
type Event[Data any] struct {
	declaration
}

// NewEvent returns the event with the given name, which must match [a-z0-9_]{1,64}. Its only option is
// [ReadableBy]. Several events may have one name if they have the same readers.
func NewEvent[Data any](name string, options ...Option) *Event[Data] {
	if !Error(name).IsValid() {
		panic("sdk: event name " + name + " does not match [a-z0-9_]{1,64}")
	}
	event := &Event[Data]{newDeclaration(declaresEvent, name, reflect.TypeFor[Data](), options)}
	if event.keySegments != nil || event.migrations != nil {
		panic("sdk: event " + name + " has the option Key or Migrate, which only a table accepts")
	}
	recordDeclaration(event)
	return event
}

// Emit appends the event to the transaction's outcome.
func (e *Event[Data]) Emit(tx *Transaction, data Data) {
	tx.Host.Emit(e.name, tx.encodeValue(e.schema, unsafe.Pointer(&data)))
}
