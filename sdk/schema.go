package sdk

import (
	"math"
	"reflect"
	"strings"
	"unsafe"
)

// Limits of arguments.
const (
	// MaxInt bounds an integer's absolute value, so that every JSON parser reads it exactly.
	MaxInt = 1<<53 - 1
	// MaxTextBytes bounds a string's length in UTF-8.
	MaxTextBytes = 65536
)

const (
	maxIDBytes   = 64
	maxPathBytes = 128
	// maxFields lets the decoder track the fields of an object in one word.
	maxFields = 64
	// maxTypeDepth rejects recursive types, so that no input controls the decoder's recursion.
	maxTypeDepth = 32
)

// Scalar is a JSON integer or string. The unused field is zero, so scalars compare with ==.
type Scalar struct {
	IsText bool
	Int    int64
	Text   string
}

type kind uint8

const (
	kindBool kind = iota
	kindInt
	kindString
	kindScalar
	kindBytes
	kindByteArray
	kindStruct
	kindSlice
	kindPointer
)

// schema is the JSON codec of one Go type. It addresses fields by offset, because calls into
// package reflect dominate the cost of a transaction in WebAssembly.
type schema struct {
	kind   kind
	goType reflect.Type
	// The limits below apply to every argument, and to other values if their tag has a constraint.
	constraint string
	// minimum and maximum limit an integer; class, if set, and maxBytes a string.
	minimum, maximum int64
	class            characterClass
	maxBytes         int
	fields           []field
	element          *schema
}

type field struct {
	name   string
	label  label
	offset uintptr
	schema *schema
}

// label is the compact JSON before a field's value: a comma unless it is the first field, its name and a colon.
// It is compared and copied by words, because in WebAssembly a call costs as much as a dozen loop iterations.
type label struct {
	// The last word is padded with zeros, which lastMask excludes.
	words     []uint64
	lastMask  uint64
	sizeBytes int
}

func compileLabel(name string, index int) (l label) {
	text, padding := ","[:min(index, 1)]+string(appendString(nil, name))+":", strings.Repeat("\x00", wordBytes)
	for offset := 0; offset < len(text); offset += wordBytes {
		l.words, l.lastMask = append(l.words, loadWord(text+padding, offset)), loadWord(strings.Repeat("\xff", len(text))+padding, offset)
	}
	l.sizeBytes = len(text)
	return l
}

func compileObject(goType reflect.Type) *schema {
	s := compileSchema(goType, "", 0)
	if s.kind != kindStruct {
		panic("sdk: a method's arguments and result must be structs, got " + goType.String())
	}
	return s
}

func compileSchema(goType reflect.Type, constraint string, depth int) *schema {
	if depth > maxTypeDepth {
		panic("sdk: type " + goType.String() + " is recursive or nested too deeply")
	}
	s := &schema{goType: goType, constraint: constraint, minimum: -MaxInt, maximum: MaxInt, maxBytes: MaxTextBytes}
	if leafKind, found := findCompositeLeaf(goType); found && constraint == "" {
		s.kind = leafKind
		return s
	}
	type variant struct {
		kind       reflect.Kind
		constraint string
	}
	switch (variant{goType.Kind(), constraint}) {
	case variant{reflect.Bool, ""}:
		s.kind = kindBool
	case variant{reflect.Int64, ""}:
		s.kind = kindInt
	case variant{reflect.Int64, "int64"}:
		s.kind, s.minimum, s.maximum = kindInt, math.MinInt64, math.MaxInt64
	case variant{reflect.Int64, "nat"}:
		s.kind, s.minimum = kindInt, 0
	case variant{reflect.Int64, "pos"}:
		s.kind, s.minimum = kindInt, 1
	case variant{reflect.String, ""}:
		s.kind = kindString
	case variant{reflect.String, "id"}:
		s.kind, s.class, s.maxBytes = kindString, idClass, maxIDBytes
	case variant{reflect.String, "path"}:
		s.kind, s.class, s.maxBytes = kindString, pathClass, maxPathBytes
	case variant{reflect.String, "gs1"}:
		s.kind, s.class, s.maxBytes = kindString, gs1Class, maxIDBytes
	case variant{reflect.Slice, constraint}:
		s.kind, s.element = kindSlice, compileSchema(goType.Elem(), constraint, depth+1)
	case variant{reflect.Pointer, constraint}:
		s.kind, s.element = kindPointer, compileSchema(goType.Elem(), constraint, depth+1)
	case variant{reflect.Struct, ""}:
		s.kind = kindStruct
		s.compileFields(depth)
	default:
		panic("sdk: unsupported type " + goType.String() + ` with constraint "` + constraint +
			`"; use bool, int64, string, []byte, Scalar, structs, slices and pointers`)
	}
	return s
}

// findCompositeLeaf recognizes the Go structs, slices and arrays that are one JSON token.
func findCompositeLeaf(goType reflect.Type) (_ kind, found bool) {
	switch {
	case goType.Kind() == reflect.Slice:
		return kindBytes, goType.Elem().Kind() == reflect.Uint8
	case goType.Kind() == reflect.Array && goType.Len() > 0:
		return kindByteArray, goType.Elem().Kind() == reflect.Uint8
	}
	return kindScalar, goType == reflect.TypeFor[Scalar]()
}

func (s *schema) compileFields(depth int) {
	if s.goType.NumField() > maxFields {
		panic("sdk: type " + s.goType.String() + " has more than 64 fields")
	}
	for goField := range s.goType.Fields() {
		name, constraint, _ := strings.Cut(goField.Tag.Get("sdk"), ",")
		if name == "" || s.findField(name) >= 0 {
			panic("sdk: field " + s.goType.String() + "." + goField.Name + " needs a tag `sdk:\"name\"` with a unique name")
		}
		s.fields = append(s.fields, field{name, compileLabel(name, len(s.fields)), goField.Offset, compileSchema(goField.Type, constraint, depth+1)})
	}
}

// findField returns the index of the named field, or -1.
func (s *schema) findField(name string) int {
	for index := range s.fields {
		if s.fields[index].name == name {
			return index
		}
	}
	return -1
}

// findStringField returns nil unless s is a struct with such a field.
func (s *schema) findStringField(name string) *field {
	if index := s.findField(name); index >= 0 && s.fields[index].schema.kind == kindString {
		return &s.fields[index]
	}
	return nil
}

func (s *schema) containsStruct() bool {
	return s.kind == kindStruct || s.element != nil && s.element.containsStruct()
}

// allocateValue returns a pointer to a new zero value.
func (s *schema) allocateValue() unsafe.Pointer { return reflect.New(s.goType).UnsafePointer() }

// characterClass is a set of ASCII characters, as one bit of characterClasses.
type characterClass uint8

const (
	// plainClass needs no escape in a JSON string.
	plainClass characterClass = 1 << iota
	gs1Class
	pathClass
	idClass
	errorClass
)

// characterClasses holds the classes of each byte.
var characterClasses = func() (classes [256]characterClass) {
	const (
		errorCharacters = "abcdefghijklmnopqrstuvwxyz0123456789_"
		idCharacters    = errorCharacters + "ABCDEFGHIJKLMNOPQRSTUVWXYZ.-"
		pathCharacters  = idCharacters + ":/"
	)
	addClass := func(class characterClass, characters string) {
		for _, character := range characters {
			classes[character] |= class
		}
	}
	addClass(plainClass, pathCharacters+" !#$%&'()*+,;<=>?@[]^`{|}~\x7f")
	addClass(gs1Class, pathCharacters+`!"%&'()*+,;<=>?`)
	addClass(pathClass, pathCharacters)
	addClass(idClass, idCharacters)
	addClass(errorClass, errorCharacters)
	return classes
}()

// mayContain treats the zero class, that of a string without a constraint, as all characters.
func (c characterClass) mayContain(character byte) bool {
	return c == 0 || characterClasses[character]&c != 0
}

func matchesClass(text string, class characterClass, maxBytes int) bool {
	for index := range len(text) {
		if characterClasses[text[index]]&class == 0 {
			return false
		}
	}
	return len(text) > 0 && len(text) <= maxBytes
}
