package model

import (
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

const (
	maxInteger   int64 = 1<<53 - 1
	maxTextBytes       = 65536
	idCharacters       = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-"
)

// fieldType parses a JSON value into an int64, a string, a trace.Text or nil.
type fieldType func(encoded []byte) (value any, valid bool)

type fieldTypes map[string]fieldType

var (
	parseID       = newNameType(64, idCharacters)
	parsePath     = newNameType(128, idCharacters+":/")
	parseLot      = newNameType(64, idCharacters+`!"%&'()*+,/:;<=>?`)
	parseInteger  = newIntegerType(-maxInteger)
	parseNatural  = newIntegerType(0)
	parsePositive = newIntegerType(1)
)

func newNameType(maxBytes int, characters string) fieldType {
	return func(encoded []byte) (any, bool) {
		text, valid := parseText(encoded)
		if !valid {
			return nil, false
		}
		name := expandValue(text).(string)
		return name, name != "" && len(name) <= maxBytes && strings.TrimLeft(name, characters) == ""
	}
}

func newIntegerType(minimum int64) fieldType {
	return func(encoded []byte) (any, bool) {
		value, err := strconv.ParseInt(string(encoded), 10, 64)
		return value, err == nil && minimum <= value && value <= maxInteger
	}
}

// parseText rejects invalid UTF-8 and unpaired surrogates, which have no UTF-8 length.
func parseText(encoded []byte) (any, bool) {
	if text, ok := trace.ParseText(encoded); ok {
		return text, text.Length <= maxTextBytes
	}
	text, err := jsontext.AppendUnquote(nil, encoded)
	return string(text), err == nil && len(text) <= maxTextBytes
}

func parseScalar(encoded []byte) (any, bool) {
	if encoded[0] == '"' || encoded[0] == '{' {
		return parseText(encoded)
	}
	return parseInteger(encoded)
}

func parseNullableScalar(encoded []byte) (any, bool) {
	if string(encoded) == "null" {
		return nil, true
	}
	return parseScalar(encoded)
}

type arguments map[string]any

// parseArguments accepts each field of types exactly once, and no other field.
func parseArguments(encoded []byte, types fieldTypes) (arguments, bool) {
	fields, err := trace.ListFields(encoded)
	if err != nil || len(fields) != len(types) {
		return nil, false
	}
	args := make(arguments, len(fields))
	for _, field := range fields {
		parse, valid := types[field.Name]
		if valid {
			args[field.Name], valid = parse(field.Value)
		}
		if !valid {
			return nil, false
		}
	}
	return args, len(args) == len(types)
}

func (a arguments) getString(field string) string {
	value, _ := expandValue(a[field]).(string)
	return value
}

func (a arguments) getInteger(field string) int64 { return a[field].(int64) }

var segmentEscaper = strings.NewReplacer("%", "%25", "/", "%2F")

// buildKey joins a table name and the values of fields with slashes.
func (a arguments) buildKey(table string, fields ...string) string {
	parts := []string{table}
	for _, field := range fields {
		parts = append(parts, segmentEscaper.Replace(a.getString(field)))
	}
	return strings.Join(parts, "/")
}
