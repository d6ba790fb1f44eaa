package schema

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// RowChecker checks rows that the code has not written. It is not safe for concurrent use.
type RowChecker struct {
	schema *Schema
	// allowsUnknownFields admits the fields that the code keeps but cannot read, such as those of an earlier version.
	allowsUnknownFields bool
	input               bytes.Buffer
	decoder             jsontext.Decoder
}

// NewRowChecker returns a RowChecker for code with this schema. In rows that a person or a script wrote, an unknown
// field is probably misspelled, and the code would read zero in its place.
func (s *Schema) NewRowChecker(allowsUnknownFields bool) *RowChecker {
	return &RowChecker{schema: s, allowsUnknownFields: allowsUnknownFields}
}

// CheckRow returns an error unless a table has the key, the key has the segments that select its readers, and the
// value fits one of the table's types. A missing field fits, and reads as zero. The error quotes no value.
func (c *RowChecker) CheckRow(key, value []byte) error {
	index := c.schema.FindTable(key)
	if index < 0 {
		prefixes := make([]string, len(c.schema.Tables))
		for index, table := range c.schema.Tables {
			prefixes[index] = string(table.Prefix)
		}
		return fmt.Errorf("key=%q starts with none of the tables %.40q", key, prefixes)
	}
	table := &c.schema.Tables[index]
	if 1+bytes.Count(key[len(table.Prefix):], []byte("/")) < len(table.Key) {
		return fmt.Errorf("key=%q lacks some of the segments %q after %q", key, table.Key, table.Prefix)
	}
	typeIndex := table.selectTypeForValue(value)
	c.input = *bytes.NewBuffer(value)
	c.decoder.Reset(&c.input)
	err := c.checkNextValue(table.Types[typeIndex])
	if err == nil && len(bytes.TrimSpace(value[c.decoder.InputOffset():])) > 0 {
		err = fmt.Errorf("value continues after offset=%d", c.decoder.InputOffset())
	}
	if err != nil {
		return fmt.Errorf("key=%q: %w", key, err)
	}
	return nil
}

// checkNextValue reads the value once, where checkValue decodes each level again.
func (c *RowChecker) checkNextValue(expected *Type) error {
	decoder := &c.decoder
	kind := decoder.PeekKind()
	if expected.Kind == kindNullable && kind != 'n' {
		return c.checkNextValue(expected.Element)
	}
	if isObject := kind == '{' && expected.Kind == kindObject; !isObject && (kind != '[' || expected.Kind != kindArray) {
		leaf, err := decoder.ReadValue()
		if err == nil && expected.Kind != kindNullable && !fitsLeaf(leaf, expected) {
			return fmt.Errorf("value%s does not have the type %s", decoder.StackPointer(), expected.Kind)
		}
		return err
	}
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != '}' && decoder.PeekKind() != ']' {
		if kind == '[' {
			err = c.checkNextValue(expected.Element)
		} else {
			err = c.checkNextField(expected)
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

func (c *RowChecker) checkNextField(object *Type) error {
	quoted, err := c.decoder.ReadValue()
	if err != nil {
		return err
	}
	name := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(name, '\\') >= 0 {
		name, _ = jsontext.AppendUnquote(nil, quoted) // The decoder has validated it.
	}
	switch expected := object.Fields[string(name)]; {
	case expected != nil:
		return c.checkNextValue(expected)
	case c.allowsUnknownFields:
		return c.decoder.SkipValue()
	}
	return fmt.Errorf("value%.200s is none of the fields %q", c.decoder.StackPointer(), slices.Sorted(maps.Keys(object.Fields)))
}
