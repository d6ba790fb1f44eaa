package mirror

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/protocol"
)

// The limits of the JSON that both databases accept. SQLite nests 1,000 levels, and a number of PostgreSQL has 16,383
// digits after its point.
const (
	maxNestingDepth   = 500
	maxNumberBytes    = 10_000
	maxExponentDigits = 3
)

// formatKey returns a text form that protocol.ParseKey reverses. It also escapes NUL, which PostgreSQL's text excludes.
func formatKey(key string) string {
	return strings.ReplaceAll(protocol.FormatKey(key), "\x00", "\ufffd00")
}

// encodeValue returns the columns "value" and "value_bytes", with nil for NULL. A document that a database would refuse or
// misread still gets a "value", so that one odd member cannot hide its row from a sum.
func encodeValue(stored []byte) (value, valueBytes any) {
	if jsontext.Value(stored).IsValid() && isWithinLimits(stored) {
		return string(stored), nil
	}
	if !json.Valid(stored) {
		// A driver would take a nil slice for NULL.
		return nil, append([]byte{}, stored...)
	}
	// This decoder keeps the last of duplicate members, and replaces invalid UTF-8 and lone surrogates with U+FFFD.
	decoder := json.NewDecoder(bytes.NewReader(stored))
	decoder.UseNumber()
	var document any
	_ = decoder.Decode(&document) // The document is valid.
	return marshalDocument(normalizeDocument(document, 1)), stored
}

// isWithinLimits takes valid JSON, and also requires that no string has a NUL.
func isWithinLimits(document []byte) bool {
	depth := 0
	for index := 0; index < len(document); index++ {
		switch character := document[index]; {
		case character == '"':
			for index++; document[index] != '"'; index++ {
				if document[index] == '\\' {
					if index++; bytes.HasPrefix(document[index:], []byte("u0000")) {
						return false
					}
				}
			}
		case character == '[' || character == '{':
			if depth++; depth > maxNestingDepth {
				return false
			}
		case character == ']' || character == '}':
			depth--
		case character == '-' || character >= '0' && character <= '9':
			length := len(document[index:]) - len(bytes.TrimLeft(document[index:], "0123456789+-.eE"))
			if !isNumberWithinLimits(document[index : index+length]) {
				return false
			}
			index += length - 1
		}
	}
	return true
}

func isNumberWithinLimits(number []byte) bool {
	exponentIndex := bytes.IndexAny(number, "eE")
	return len(number) <= maxNumberBytes && (exponentIndex < 0 || len(bytes.TrimLeft(number[exponentIndex+1:], "+-0")) <= maxExponentDigits)
}

// normalizeDocument replaces NUL with U+FFFD, and whatever exceeds a limit with a string that holds its JSON text.
func normalizeDocument(document any, depth int) any {
	switch typed := document.(type) {
	case string:
		return replaceNUL(typed)
	case json.Number:
		if !isNumberWithinLimits([]byte(typed)) {
			return string(typed)
		}
	case []any:
		if depth > maxNestingDepth {
			return marshalDocument(typed)
		}
		for index, element := range typed {
			typed[index] = normalizeDocument(element, depth+1)
		}
	case map[string]any:
		if depth > maxNestingDepth {
			return marshalDocument(typed)
		}
		// Names can collide once NUL is replaced. The order makes every mirror keep the same member.
		members := make(map[string]any, len(typed))
		for _, name := range slices.Sorted(maps.Keys(typed)) {
			members[replaceNUL(name)] = normalizeDocument(typed[name], depth+1)
		}
		return members
	}
	return document
}

func replaceNUL(text string) string { return strings.ReplaceAll(text, "\x00", "\ufffd") }

func marshalDocument(document any) string {
	encoded, _ := json.Marshal(document) // It was decoded from JSON.
	return string(encoded)
}
