package sdk

import (
	"reflect"
	"strconv"
	"unicode/utf8"
	"unsafe"
)

// appendValue appends the compact JSON of the value at source, with fields in declaration order.
func (s *schema) appendValue(buffer []byte, source unsafe.Pointer) []byte {
	switch s.kind {
	case kindBool:
		return strconv.AppendBool(buffer, *(*bool)(source))
	case kindInt:
		return strconv.AppendInt(buffer, *(*int64)(source), 10)
	case kindString:
		return appendString(buffer, *(*string)(source))
	case kindScalar:
		scalar := (*Scalar)(source)
		if scalar.IsText {
			return appendString(buffer, scalar.Text)
		}
		return strconv.AppendInt(buffer, scalar.Int, 10)
	case kindStruct:
		buffer = append(buffer, '{')
		for index := range s.fields {
			if index > 0 {
				buffer = append(buffer, ',')
			}
			f := &s.fields[index]
			buffer = f.schema.appendValue(append(buffer, f.label...), unsafe.Add(source, f.offset))
		}
		return append(buffer, '}')
	case kindSlice:
		buffer = append(buffer, '[')
		slice := reflect.NewAt(s.goType, source).Elem()
		for index := range slice.Len() {
			if index > 0 {
				buffer = append(buffer, ',')
			}
			buffer = s.element.appendValue(buffer, slice.Index(index).Addr().UnsafePointer())
		}
		return append(buffer, ']')
	default:
		if element := *(*unsafe.Pointer)(source); element != nil {
			return s.element.appendValue(buffer, element)
		}
		return append(buffer, "null"...)
	}
}

// appendString appends text as a JSON string. Each invalid UTF-8 byte becomes U+FFFD.
func appendString(buffer []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	for {
		count := countPlainBytes(text)
		buffer, text = append(buffer, text[:count]...), text[count:]
		if text == "" {
			return append(buffer, '"')
		}
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case character < ' ':
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		case character < utf8.RuneSelf:
			buffer = append(buffer, '\\', text[0])
		default:
			buffer = utf8.AppendRune(buffer, character)
		}
		text = text[size:]
	}
}

// countPlainBytes returns the number of leading ASCII bytes that need no escape in a JSON string.
func countPlainBytes(text string) (count int) {
	const ones = 0x0101010101010101
	for ; count+8 <= len(text); count += 8 {
		b := text[count : count+8]
		word := uint64(b[0]) | uint64(b[1])<<8 | uint64(b[2])<<16 | uint64(b[3])<<24 |
			uint64(b[4])<<32 | uint64(b[5])<<40 | uint64(b[6])<<48 | uint64(b[7])<<56
		// A high bit is set if a byte is not ASCII, is below a space, or is a quote or a backslash.
		if (word|(word-' '*ones)|((word^'"'*ones)-ones)|((word^'\\'*ones)-ones))&(0x80*ones) != 0 {
			break
		}
	}
	for ; count < len(text); count++ {
		if b := text[count]; b-' ' >= utf8.RuneSelf-' ' || b == '"' || b == '\\' {
			break
		}
	}
	return count
}
