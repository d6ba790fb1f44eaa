package sdk

import (
	"encoding/base64"
	"slices"
	"strconv"
	"unicode/utf8"
	"unsafe"
)

type constraintMode bool

const (
	enforceConstraints constraintMode = true
	ignoreConstraints  constraintMode = false
)

// appendValue appends the compact JSON of the value at source, with fields in declaration order. It panics
// on a value that JSON cannot hold unchanged, or that violates an enforced constraint.
func (s *schema) appendValue(buffer []byte, source unsafe.Pointer, mode constraintMode) []byte {
	switch s.kind {
	case kindBool:
		return strconv.AppendBool(buffer, *(*bool)(source))
	case kindInt:
		s.checkConstraint(source, mode)
		return appendInt(buffer, *(*int64)(source))
	case kindString:
		s.checkConstraint(source, mode)
		return appendString(buffer, *(*string)(source))
	case kindBytes:
		return appendBytes(buffer, *(*[]byte)(source))
	case kindByteArray:
		return appendBytes(buffer, unsafe.Slice((*byte)(source), s.goType.Len()))
	case kindScalar:
		scalar := (*Scalar)(source)
		if scalar.IsText {
			return appendString(buffer, scalar.Text)
		}
		return appendInt(buffer, scalar.Int)
	case kindStruct:
		buffer = append(buffer, '{')
		for index := range s.fields {
			f := &s.fields[index]
			buffer = f.label.appendTo(buffer)
			switch value := unsafe.Add(source, f.offset); f.schema.kind {
			case kindString:
				f.schema.checkConstraint(value, mode)
				if text := *(*string)(value); storePlainString(buffer, text) {
					buffer = buffer[:len(buffer)+len(text)+len(`""`)]
				} else {
					buffer = appendString(buffer, text)
				}
			case kindInt:
				f.schema.checkConstraint(value, mode)
				buffer = appendInt(buffer, *(*int64)(value))
			default:
				buffer = f.schema.appendValue(buffer, value, mode)
			}
		}
		return append(buffer, '}')
	case kindSlice:
		buffer = append(buffer, '[')
		// All slices have one layout. Package reflect would move every encoded value to the heap.
		slice := *(*[]struct{})(source)
		for index := range uintptr(len(slice)) {
			if index > 0 {
				buffer = append(buffer, ',')
			}
			element := unsafe.Add(unsafe.Pointer(unsafe.SliceData(slice)), index*s.element.goType.Size())
			buffer = s.element.appendValue(buffer, element, mode)
		}
		return append(buffer, ']')
	default:
		if element := *(*unsafe.Pointer)(source); element != nil {
			return s.element.appendValue(buffer, element, mode)
		}
		return append(buffer, "null"...)
	}
}

// checkConstraint is inlined, so a value without a constraint costs no call.
func (s *schema) checkConstraint(source unsafe.Pointer, mode constraintMode) {
	if s.constraint != "" && mode == enforceConstraints {
		s.requireLimits(source)
	}
}

func (s *schema) requireLimits(source unsafe.Pointer) {
	if s.kind == kindInt {
		if value := *(*int64)(source); value < s.minimum || value > s.maximum {
			panic("sdk: value " + strconv.FormatInt(value, 10) + " violates the constraint " + s.constraint)
		}
	} else if text := *(*string)(source); !matchesClass(text, s.class, s.maxBytes) {
		panic("sdk: value " + strconv.Quote(text) + " violates the constraint " + s.constraint)
	}
}

func appendBytes(buffer, data []byte) []byte {
	buffer = base64.StdEncoding.AppendEncode(append(buffer, '"'), data)
	return append(buffer, '"')
}

func (l *label) appendTo(buffer []byte) []byte {
	buffer = slices.Grow(buffer, l.sizeBytes+wordBytes)
	for index, word := range l.words {
		storeWord(buffer, len(buffer)+index*wordBytes, word)
	}
	return buffer[:len(buffer)+l.sizeBytes]
}

// appendInt and appendString avoid calls, including those of append and copy to memmove, in their
// common case.
func appendInt(buffer []byte, value int64) []byte {
	magnitude := uint64(value)
	if value < 0 {
		buffer, magnitude = append(buffer, '-'), -magnitude
	}
	// No magnitude reaches 10^19, so limit does not wrap.
	digitCount := 1
	for limit := uint64(10); magnitude >= limit; limit *= 10 {
		digitCount++
	}
	buffer = slices.Grow(buffer, digitCount)[:len(buffer)+digitCount]
	for index := len(buffer) - 1; digitCount > 0; index, digitCount = index-1, digitCount-1 {
		// WebAssembly has no multiplication that could replace a division by a constant, so each digit takes only one.
		quotient := magnitude / 10
		buffer[index], magnitude = '0'+byte(magnitude-10*quotient), quotient
	}
	return buffer
}

// storePlainString writes text in quotes after the end of buffer, if that has room and text needs no escape.
func storePlainString(buffer []byte, text string) (isStored bool) {
	if cap(buffer)-len(buffer) < len(text)+len(`""`) {
		return false
	}
	source, target := unsafe.Pointer(unsafe.StringData(text)), unsafe.Add(unsafe.Pointer(unsafe.SliceData(buffer)), len(buffer)+1)
	*(*byte)(unsafe.Add(target, -1)), *(*byte)(unsafe.Add(target, len(text))) = '"', '"'
	// The last load overlaps the one before it, so that no loop handles single bytes.
	const halfBytes = wordBytes / 2
	switch last := len(text) - wordBytes; {
	case last >= 0:
		for offset := 0; offset < last; offset += wordBytes {
			word := *(*uint64)(unsafe.Add(source, offset))
			if *(*uint64)(unsafe.Add(target, offset)) = word; !isPlainWord(word) {
				return false
			}
		}
		word := *(*uint64)(unsafe.Add(source, last))
		*(*uint64)(unsafe.Add(target, last)) = word
		return isPlainWord(word)
	case len(text) >= halfBytes:
		first, second := *(*uint32)(source), *(*uint32)(unsafe.Add(source, len(text)-halfBytes))
		*(*uint32)(target), *(*uint32)(unsafe.Add(target, len(text)-halfBytes)) = first, second
		return isPlainWord(uint64(first)<<32 | uint64(second))
	}
	return text == ""
}

// appendString appends text as a JSON string. It panics on invalid UTF-8.
func appendString(buffer []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	for text != "" {
		if length := len(buffer); len(text) >= wordBytes && cap(buffer)-length >= wordBytes {
			if word := loadWord(text, 0); isPlainWord(word) {
				storeWord(buffer, length, word)
				buffer, text = buffer[:length+wordBytes], text[wordBytes:]
				continue
			}
		}
		size := 1
		switch b := text[0]; {
		case isPlainByte(b):
			buffer = append(buffer, b)
		case b < ' ':
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[b>>4], hexDigits[b&15])
		case b < utf8.RuneSelf:
			buffer = append(buffer, '\\', b)
		default:
			var character rune
			character, size = utf8.DecodeRuneInString(text)
			if size == 1 {
				panic("sdk: a string holds invalid UTF-8; use []byte for binary data")
			}
			buffer = utf8.AppendRune(buffer, character)
		}
		text = text[size:]
	}
	return append(buffer, '"')
}

const wordBytes = 8

// loadWord and storeWord require wordBytes bytes at offset, which need not be aligned.
func loadWord(text string, offset int) uint64 {
	return *(*uint64)(unsafe.Add(unsafe.Pointer(unsafe.StringData(text)), offset))
}

func storeWord(buffer []byte, offset int, word uint64) {
	*(*uint64)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(buffer)), offset)) = word
}

// isPlainByte reports whether b is ASCII that needs no escape in a JSON string.
func isPlainByte(b byte) bool { return characterClasses[b]&plainClass != 0 }

// isPlainWord is isPlainByte for all of a word's bytes.
func isPlainWord(word uint64) bool {
	const ones = 0x0101010101010101
	return (word|(word-' '*ones)|((word^'"'*ones)-ones)|((word^'\\'*ones)-ones))&(0x80*ones) == 0
}

// skipPlainBytes returns the offset of the first byte from offset on that is not plain.
func skipPlainBytes(text string, offset int) int {
	for offset+wordBytes <= len(text) && isPlainWord(loadWord(text, offset)) {
		offset += wordBytes
	}
	for offset < len(text) && isPlainByte(text[offset]) {
		offset++
	}
	return offset
}
