package schema

import (
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// CheckRow returns an error if code with this schema would lose a value of a stored row. It stands in
// for CheckUpgrade if the running code has no schema. keepsUnknownFields is false for code built with the
// SDK of protocol 1. The error quotes the key, but no value.
func (s *Schema) CheckRow(key, value []byte, keepsUnknownFields bool) error {
	index := s.FindTable(key)
	if index < 0 {
		return fmt.Errorf("no table is declared for the stored key=%q", key)
	}
	table := &s.Tables[index]
	typeIndex := table.selectTypeForValue(value)
	// The result of a migration can overwrite a stored field that the migration has not read.
	at := newRootLocation(keepsUnknownFields && typeIndex == 0)
	if err := checkValue(value, table.Types[typeIndex], at); err != nil {
		return fmt.Errorf("stored key=%q: %w", key, err)
	}
	return nil
}

func checkValue(stored jsontext.Value, next *Type, at location) error {
	switch {
	case next.Kind == kindNullable && stored.Kind() == 'n':
		return nil
	case next.Kind == kindNullable:
		return checkValue(stored, next.Element, at)
	case next.Kind == kindObject && stored.Kind() == '{':
		var fields map[string]jsontext.Value
		if err := json.Unmarshal(stored, &fields); err != nil {
			return err
		}
		return checkFields(fields, next, at, checkValue)
	case next.Kind == kindArray && stored.Kind() == '[':
		return checkElements(stored, next.Element, at.enterArray())
	case !fitsLeaf(stored, next):
		return fmt.Errorf("%s does not have the type %s", at, next.Kind)
	}
	return nil
}

func checkElements(stored jsontext.Value, next *Type, at location) error {
	var elements []jsontext.Value
	if err := json.Unmarshal(stored, &elements); err != nil {
		return err
	}
	for _, element := range elements {
		if err := checkValue(element, next, at); err != nil {
			return err
		}
	}
	return nil
}

func fitsLeaf(stored jsontext.Value, next *Type) bool {
	switch stored.Kind() {
	case 't', 'f':
		return next.Kind == kindBoolean
	case '0':
		_, err := strconv.ParseInt(string(stored), 10, 64)
		return (next.Kind == kindInteger || next.Kind == kindScalar) && err == nil
	case '"':
		if next.Kind != kindBytes {
			return next.Kind == kindString || next.Kind == kindScalar
		}
		var data []byte
		err := json.Unmarshal(stored, &data)
		return err == nil && (next.Size == 0 || len(data) == next.Size)
	default:
		return false
	}
}
