package schema

import (
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A shape is a Type that stands for a set of rows: one stored row, or all that a write can make of it. Only
// shapes have the following kinds.
const (
	// kindLiteral is one JSON value other than an object or an array.
	kindLiteral kind = "literal"
	// kindTuple is an array with exactly the elements in members.
	kindTuple kind = "tuple"
	// kindUnion is any one of members.
	kindUnion kind = "union"
)

var nullShape = &Type{Kind: kindLiteral, literal: jsontext.Value("null")}

// parseShape returns the shape that holds only value.
func parseShape(value jsontext.Value) (shape *Type, err error) {
	switch value.Kind() {
	case '{':
		var fields map[string]jsontext.Value
		if err := json.Unmarshal(value, &fields); err != nil {
			return nil, err
		}
		shape = &Type{Kind: kindObject, Fields: make(map[string]*Type, len(fields))}
		for name, field := range fields {
			if shape.Fields[name], err = parseShape(field); err != nil {
				return nil, err
			}
		}
	case '[':
		var elements []jsontext.Value
		if err := json.Unmarshal(value, &elements); err != nil {
			return nil, err
		}
		shape = &Type{Kind: kindTuple, members: make([]*Type, len(elements))}
		for index, element := range elements {
			if shape.members[index], err = parseShape(element); err != nil {
				return nil, err
			}
		}
	default:
		shape = &Type{Kind: kindLiteral, literal: value}
	}
	return shape, nil
}

// listAlternatives returns nil unless the shape is a choice among others.
func (t *Type) listAlternatives() []*Type {
	switch t.Kind {
	case kindUnion:
		return t.members
	case kindNullable:
		return []*Type{nullShape, t.Element}
	default:
		return nil
	}
}

// unwrapNullable returns the type of the values other than null. Like getField and getElement, it accepts nil.
func (t *Type) unwrapNullable() *Type {
	for t != nil && t.Kind == kindNullable {
		t = t.Element
	}
	return t
}

func (t *Type) hasKind(expected kind) bool { return t != nil && t.unwrapNullable().Kind == expected }

func (t *Type) getField(name string) *Type {
	if !t.hasKind(kindObject) {
		return nil
	}
	return t.unwrapNullable().Fields[name]
}

func (t *Type) getElement() *Type {
	if !t.hasKind(kindArray) {
		return nil
	}
	return t.unwrapNullable().Element
}

// valuePath leads to a part of a row. Each step is elementStep, or a dot and the name of a field.
type valuePath []string

const elementStep = "[]"

func (p valuePath) String() string { return "value" + strings.Join(p, "") }

// findType returns the type at path, or nil if t does not read that part of a row.
func (t *Type) findType(path valuePath) *Type {
	for _, step := range path {
		if step == elementStep {
			t = t.getElement()
		} else {
			t = t.getField(step[1:])
		}
	}
	return t
}

// shapeNode is a part of a shape that is no choice among others.
type shapeNode struct {
	path  valuePath
	shape *Type
}

// appendNodes appends a parent before its children.
func (t *Type) appendNodes(nodes []shapeNode, path valuePath) []shapeNode {
	if alternatives := t.listAlternatives(); alternatives != nil {
		for _, alternative := range alternatives {
			nodes = alternative.appendNodes(nodes, path)
		}
		return nodes
	}
	path = slices.Clip(path)
	nodes = append(nodes, shapeNode{path, t})
	switch t.Kind {
	case kindObject:
		for _, name := range slices.Sorted(maps.Keys(t.Fields)) {
			nodes = t.Fields[name].appendNodes(nodes, append(path, "."+name))
		}
	case kindArray:
		nodes = t.Element.appendNodes(nodes, append(path, elementStep))
	case kindTuple:
		for _, element := range t.members {
			nodes = element.appendNodes(nodes, append(path, elementStep))
		}
	default:
	}
	return nodes
}

// fitsNode reports whether t reads every value of a shape, apart from the shape's fields and elements.
func (t *Type) fitsNode(shape *Type) bool {
	switch shape.Kind {
	case kindLiteral:
		return matchValue(shape.literal, t).isExact()
	case kindObject:
		return t.hasKind(kindObject)
	case kindArray, kindTuple:
		return t.hasKind(kindArray)
	default:
		return checkType(shape, t, newRootLocation(false)) == nil
	}
}

// mergeShapes mirrors the SDK's Set. It returns the shape of all rows that any number of writes of the type
// written can make of a stored shape, which the type reader reads.
func mergeShapes(stored, reader, written *Type) *Type {
	var alternatives []*Type
	switch {
	case stored.listAlternatives() != nil:
		for _, alternative := range stored.listAlternatives() {
			alternatives = append(alternatives, mergeShapes(alternative, reader, written))
		}
	case written.Kind == kindNullable:
		// A write of null deletes the retained fields, and the next one can store an object without them.
		alternatives = []*Type{mergeShapes(stored, reader, written.Element), written}
	case stored.Kind == kindObject && written.Kind == kindObject && reader.hasKind(kindObject):
		merged := &Type{Kind: kindObject, Fields: map[string]*Type{}}
		maps.Copy(merged.Fields, written.Fields)
		for name, field := range stored.Fields {
			switch readerField, writtenField := reader.getField(name), written.Fields[name]; {
			case readerField == nil && writtenField == nil:
				merged.Fields[name] = field
			case readerField != nil && writtenField != nil:
				merged.Fields[name] = mergeShapes(field, readerField, writtenField)
			}
		}
		if maps.Equal(merged.Fields, written.Fields) {
			return written
		}
		return merged
	}
	if !slices.ContainsFunc(alternatives, func(shape *Type) bool { return shape != written && shape != written.Element }) {
		return written
	}
	return &Type{Kind: kindUnion, members: alternatives}
}
