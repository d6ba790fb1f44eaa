package schema

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/runtimes"
	"github.com/maren-ledger/maren/sdk"
)

const (
	formatVersion = 1
	// MaxBytes bounds an encoded schema.
	MaxBytes = 256 << 10
)

// Schema describes what a runtime stores and emits, and who may read it.
type Schema struct {
	Version int `json:"version"`
	// FullReaders read every row and event. All readers are role templates.
	FullReaders []string `json:"full_readers"`
	// Tables ascend by prefix, and no prefix starts with another.
	Tables []Table `json:"tables"`
	Events []Event `json:"events"`
	// MayOmitTables reports a schema that does not end with a newline. Its SDK lets a transaction declare a table.
	MayOmitTables bool `json:"-"`
}

// Table describes the rows under one prefix.
type Table struct {
	Prefix []byte `json:"prefix_base64"`
	// Key names the segments between the slashes that follow the prefix. The last holds the rest of a key.
	Key     []string `json:"key"`
	Readers []string `json:"readers"`
	// Types holds the type that the code writes, and then those that it migrates.
	Types []*Type `json:"types"`

	// discardsUnknownFields reports that a write replaces the whole row.
	discardsUnknownFields bool
}

// Event describes the events of one name.
type Event struct {
	Name    string   `json:"name"`
	Readers []string `json:"readers"`
}

type kind string

const (
	kindBoolean  kind = "boolean"
	kindInteger  kind = "integer"
	kindString   kind = "string"
	kindScalar   kind = "scalar"
	kindBytes    kind = "bytes"
	kindObject   kind = "object"
	kindArray    kind = "array"
	kindNullable kind = "nullable"
)

// Type describes a JSON value.
type Type struct {
	Kind kind `json:"kind"`
	// Size, unless it is 0, is the exact length of bytes.
	Size int `json:"size"`
	// Element is set for an array and a nullable value, and Fields for an object.
	Element *Type            `json:"element"`
	Fields  map[string]*Type `json:"fields"`

	// literal and members are set only in a shape; see shape.go.
	literal jsontext.Value
	members []*Type
}

// Decode parses and validates a schema.
func Decode(encoded []byte) (*Schema, error) {
	if err := protocol.CheckSize("schema", len(encoded), MaxBytes); err != nil {
		return nil, err
	}
	s := &Schema{MayOmitTables: !bytes.HasSuffix(encoded, []byte("\n"))}
	if err := json.Unmarshal(encoded, s, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("decode schema: %w", err)
	}
	if s.Version != formatVersion {
		return nil, fmt.Errorf("schema has version=%d, expected %d", s.Version, formatVersion)
	}
	slices.SortFunc(s.Tables, func(a, b Table) int { return bytes.Compare(a.Prefix, b.Prefix) })
	for index, table := range s.Tables {
		if index > 0 && bytes.HasPrefix(table.Prefix, s.Tables[index-1].Prefix) {
			return nil, fmt.Errorf("schema: table=%.80q contains table=%.80q", s.Tables[index-1].Prefix, table.Prefix)
		}
		if len(table.Types) == 0 {
			return nil, fmt.Errorf("schema: table=%.80q has no types", table.Prefix)
		}
		if err := validateTypes(table.Types...); err != nil {
			return nil, fmt.Errorf("schema: table=%.80q: %w", table.Prefix, err)
		}
	}
	return s, nil
}

func validateTypes(types ...*Type) (err error) {
	for _, t := range types {
		if t == nil {
			return errors.New("a type is missing")
		}
		switch t.Kind {
		case kindBoolean, kindInteger, kindString, kindScalar, kindBytes:
		case kindArray, kindNullable:
			err = validateTypes(t.Element)
		case kindObject:
			err = validateTypes(slices.Collect(maps.Values(t.Fields))...)
		default:
			err = fmt.Errorf("kind=%.80q is unknown", t.Kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// LoadBuiltin returns the schema of the latest version of a builtin application.
func LoadBuiltin(name string) (*Schema, error) {
	return LoadBuiltinVersion(name, protocol.LatestApplicationVersion)
}

// LoadBuiltinVersion takes a descriptor's application_version.
func LoadBuiltinVersion(name string, version uint32) (*Schema, error) {
	declarations, found := runtimes.FindSchema(name, version)
	if !found {
		return nil, fmt.Errorf("this binary has no application builtin=%.80q", name)
	}
	return Decode(sdk.EncodeSchema(declarations))
}

// LoadModule returns a module's schema, or ErrAbsent.
func LoadModule(code []byte) (*Schema, error) {
	encoded, err := ReadSection(code)
	if err != nil {
		return nil, err
	}
	return Decode(encoded)
}

// MarkDiscarding records that the code's writes delete the stored fields that its types lack, as those of
// the SDK of protocol 1 and of version 1 of the builtin applications do.
func (s *Schema) MarkDiscarding() {
	for index := range s.Tables {
		s.Tables[index].discardsUnknownFields = true
	}
}

// FindTable returns the index of the table that holds key, or -1.
func (s *Schema) FindTable(key []byte) int {
	index, found := slices.BinarySearchFunc(s.Tables, key, func(t Table, key []byte) int { return bytes.Compare(t.Prefix, key) })
	switch {
	case found:
		return index
	case index > 0 && bytes.HasPrefix(key, s.Tables[index-1].Prefix):
		return index - 1
	}
	return -1
}
