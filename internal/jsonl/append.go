package jsonl

import "github.com/go-json-experiment/json/jsontext"

// AppendString appends text as a JSON string, with U+FFFD in place of invalid UTF-8.
func AppendString(encoded []byte, text string) []byte {
	// The only error reports that replacement, and the output is complete regardless.
	encoded, _ = jsontext.AppendQuote(encoded, text)
	return encoded
}
