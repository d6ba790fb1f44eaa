package sdk

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Declaration is a part of a runtime's schema: a [Table], an [Event] or the result of [AllowFullRead].
type Declaration interface{ getDeclaration() *declaration }

// Option configures a table or an event.
type Option func(*declaration)

type declarationKind uint8

const (
	declaresTable declarationKind = iota
	declaresEvent
	declaresFullReaders
)

type declaration struct {
	kind declarationKind
	// name is a table's prefix or an event's name.
	name    string
	schema  *schema
	readers []string
	// keySegments names the parts of a key between slashes. With hasOpenKey, the last may hold slashes itself.
	keySegments []string
	hasOpenKey  bool
	migrations  []migration
}

func (d *declaration) getDeclaration() *declaration { return d }

func newDeclaration(kind declarationKind, name string, goType reflect.Type, options []Option) declaration {
	d := declaration{kind: kind, name: name, schema: compileSchema(goType, "", 0)}
	for _, applyOption := range options {
		applyOption(&d)
	}
	d.checkReaders()
	return d
}

// declared holds the program's declarations, which are a module's schema.
var declared struct {
	sync.Mutex
	all []Declaration
}

func recordDeclaration(d Declaration) {
	declared.Lock()
	defer declared.Unlock()
	declared.all = append(declared.all, d)
}

func listDeclarations() []Declaration {
	declared.Lock()
	defer declared.Unlock()
	return declared.all
}

// selectDeclarations sorts by name.
func selectDeclarations(declarations []Declaration, kind declarationKind) (selected []*declaration) {
	for _, next := range declarations {
		if d := next.getDeclaration(); d.kind == kind {
			selected = append(selected, d)
		}
	}
	slices.SortStableFunc(selected, func(a, b *declaration) int { return strings.Compare(a.name, b.name) })
	return selected
}

// checkDeclarations panics if two declarations of one runtime conflict.
func checkDeclarations(declarations []Declaration) {
	tables := selectDeclarations(declarations, declaresTable)
	for index := 1; index < len(tables); index++ {
		if outer := tables[index-1].name; strings.HasPrefix(tables[index].name, outer) {
			panic("sdk: table " + strconv.Quote(outer) + " contains the keys of table " + strconv.Quote(tables[index].name))
		}
	}
	events := selectDeclarations(declarations, declaresEvent)
	for index := 1; index < len(events); index++ {
		previous := events[index-1]
		if previous.name == events[index].name && !slices.Equal(previous.readers, events[index].readers) {
			panic("sdk: event " + previous.name + " is declared twice, with different readers")
		}
	}
}
