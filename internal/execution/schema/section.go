package schema

import (
	"bytes"
	"encoding/binary"
	"errors"
)

const (
	sectionName     = "maren.schema"
	moduleHeader    = "\x00asm\x01\x00\x00\x00"
	customSectionID = 0
)

// ErrAbsent reports a module without a schema, such as one built for protocol 1.
var ErrAbsent = errors.New("the module has no schema")

var errMalformedModule = errors.New("read schema: the code is not a sequence of WebAssembly sections")

// AppendSection returns the module with an encoded schema.
func AppendSection(code, encoded []byte) []byte {
	content := append(appendSized(nil, []byte(sectionName)), encoded...)
	return appendSized(append(code, customSectionID), content)
}

// ReadSection returns a module's encoded schema, which shares its memory, or ErrAbsent.
func ReadSection(code []byte) ([]byte, error) {
	rest, ok := bytes.CutPrefix(code, []byte(moduleHeader))
	if !ok {
		return nil, errMalformedModule
	}
	var encoded []byte
	for len(rest) > 0 {
		id := rest[0]
		var content []byte
		if content, rest, ok = cutSized(rest[1:]); !ok {
			return nil, errMalformedModule
		}
		name, payload, _ := cutSized(content)
		if id != customSectionID || string(name) != sectionName {
			continue
		}
		if encoded != nil {
			return nil, errors.New("the module has more than one section " + sectionName)
		}
		encoded = payload
	}
	if encoded == nil {
		return nil, ErrAbsent
	}
	return encoded, nil
}

func appendSized(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

func cutSized(data []byte) (first, rest []byte, ok bool) {
	size, start := binary.Uvarint(data)
	if start <= 0 || size > uint64(len(data)-start) {
		return nil, nil, false
	}
	end := start + int(size)
	return data[start:end], data[end:], true
}
