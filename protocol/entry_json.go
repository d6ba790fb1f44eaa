package protocol

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"regexp"
	"strings"
	"unicode/utf8"

	strictjson "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// keyEscape and two hexadecimal digits stand for one byte in the text form of a key.
const keyEscape = "\ufffd"

var escapedKeyByte = regexp.MustCompile(keyEscape + "[0-9a-fA-F]{2}")

// FormatKey returns the text form of an application key, which ParseKey reverses. A key that is valid
// UTF-8 and holds no escape sequence is its own text form. In any other key, each byte outside
// printable ASCII becomes U+FFFD and two hexadecimal digits.
func FormatKey(key string) string {
	if utf8.ValidString(key) && ParseKey(key) == key {
		return key
	}
	var text []byte
	for _, value := range []byte(key) {
		if value >= ' ' && value <= '~' {
			text = append(text, value)
		} else {
			text = hex.AppendEncode(append(text, keyEscape...), []byte{value})
		}
	}
	return string(text)
}

// ParseKey returns the bytes of a key, or of a prefix, in text form. Input that is not valid UTF-8 is
// no text form, and stands for itself.
func ParseKey(text string) string {
	if !strings.Contains(text, keyEscape) || !utf8.ValidString(text) {
		return text
	}
	return escapedKeyByte.ReplaceAllStringFunc(text, func(sequence string) string {
		value, _ := hex.DecodeString(sequence[len(keyEscape):]) // The pattern admits only digits.
		return string(value)
	})
}

// AppendKeyJSON appends the text form of a key as a JSON string.
func AppendKeyJSON(encoded []byte, key string) []byte {
	encoded, _ = jsontext.AppendQuote(encoded, FormatKey(key)) // A text form is valid UTF-8.
	return encoded
}

// AppendEntryJSON appends a row as a JSON object on one line, which ParseEntryJSON reverses. "key" is
// the key's text form, and "value" the value if that is JSON. "value_base64" holds the stored bytes
// whenever "value" does not: if they are not JSON, or have whitespace between tokens.
func AppendEntryJSON(encoded, key, value []byte) []byte {
	encoded = AppendKeyJSON(append(encoded, `{"key":`...), string(key))
	var compact bytes.Buffer
	isJSON := utf8.Valid(value) && json.Compact(&compact, value) == nil
	if isJSON {
		encoded = append(encoded, `,"value":`...)
		encoded = append(encoded, compact.Bytes()...)
	}
	if !isJSON || compact.Len() != len(value) {
		encoded = append(encoded, `,"value_base64":"`...)
		encoded = base64.StdEncoding.AppendEncode(encoded, value)
		encoded = append(encoded, '"')
	}
	return append(encoded, '}')
}

// ParseEntryJSON returns the row that AppendEntryJSON has encoded.
func ParseEntryJSON(encoded []byte) (key, value []byte, err error) {
	var fields struct {
		Key         json.RawMessage `json:"key"`
		Value       json.RawMessage `json:"value"`
		ValueBase64 []byte          `json:"value_base64"`
	}
	// A stored value may have duplicate names and unpaired surrogates, which only this decoder admits.
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return nil, nil, err
	}
	var keyText *string
	if err := strictjson.Unmarshal(fields.Key, &keyText); err != nil || keyText == nil {
		return nil, nil, errors.New(`expected a string of valid Unicode as "key"`)
	}
	key = []byte(ParseKey(*keyText))
	switch {
	case fields.Value == nil && fields.ValueBase64 == nil:
		return nil, nil, errors.New(`expected "value" or "value_base64"`)
	case fields.ValueBase64 == nil:
		return key, fields.Value, nil
	case fields.Value != nil && !isEqualAfterCompaction(fields.Value, fields.ValueBase64):
		return nil, nil, errors.New(`"value" and "value_base64" differ; remove the outdated one`)
	}
	return key, fields.ValueBase64, nil
}

func isEqualAfterCompaction(first, second []byte) bool {
	var compactFirst, compactSecond bytes.Buffer
	if err := json.Compact(&compactFirst, first); err != nil {
		return false
	}
	if err := json.Compact(&compactSecond, second); err != nil {
		return false
	}
	return bytes.Equal(compactFirst.Bytes(), compactSecond.Bytes())
}
