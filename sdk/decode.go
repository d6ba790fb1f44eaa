package sdk

import (
	"encoding/base64"
	"math"
	"math/bits"
	"reflect"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
	"unsafe"
)

// decodeArguments parses one JSON document into the zero value at target, and reports whether it has
// exactly the type's fields and meets every limit.
func (s *schema) decodeArguments(encoded []byte, target unsafe.Pointer) bool {
	d := decoder{input: string(encoded), strict: true}
	return d.readDocument(s, target)
}

// decodeStored is like decodeArguments, but limits do not apply, and fields may be missing or unknown.
func (s *schema) decodeStored(encoded []byte, target unsafe.Pointer) match {
	d := decoder{input: string(encoded)}
	fits := d.readDocument(s, target)
	return match{fits: fits, unknownCount: d.unknownCount, missingCount: d.missingCount}
}

type decoder struct {
	// input is the only copy: decoded strings without escapes share it.
	input  string
	offset int
	strict bool

	unknownCount, missingCount int
}

func (d *decoder) readDocument(s *schema, target unsafe.Pointer) bool {
	ok := d.readValue(s, target)
	d.skipSpace()
	return ok && d.offset == len(d.input)
}

func (d *decoder) skipSpace() {
	for ; d.offset < len(d.input); d.offset++ {
		if b := d.input[d.offset]; b > ' ' || b != ' ' && b != '\n' && b != '\t' && b != '\r' {
			return
		}
	}
}

// acceptByte consumes the next token if it is the given delimiter.
func (d *decoder) acceptByte(delimiter byte) bool {
	d.skipSpace()
	if d.offset < len(d.input) && d.input[d.offset] == delimiter {
		d.offset++
		return true
	}
	return false
}

func (d *decoder) acceptLiteral(literal string) bool {
	if strings.HasPrefix(d.input[d.offset:], literal) {
		d.offset += len(literal)
		return true
	}
	return false
}

func (d *decoder) readValue(s *schema, target unsafe.Pointer) bool {
	d.skipSpace()
	switch s.kind {
	case kindBool:
		*(*bool)(target) = d.acceptLiteral("true")
		return *(*bool)(target) || d.acceptLiteral("false")
	case kindInt:
		return d.readInt(s, (*int64)(target))
	case kindString:
		return d.readText(s, (*string)(target))
	case kindScalar:
		scalar := (*Scalar)(target)
		if scalar.IsText = strings.HasPrefix(d.input[d.offset:], `"`); scalar.IsText {
			return d.readText(s, &scalar.Text)
		}
		return d.readInt(s, &scalar.Int)
	case kindBytes:
		data, ok := d.readBytes()
		*(*[]byte)(target) = data
		return ok && (!d.strict || len(data) <= s.maxBytes)
	case kindByteArray:
		data, ok := d.readBytes()
		copy(unsafe.Slice((*byte)(target), s.goType.Len()), data)
		return ok && len(data) == s.goType.Len()
	case kindStruct:
		return d.readObject(s, target)
	case kindSlice:
		return d.readArray(s, reflect.NewAt(s.goType, target).Elem())
	default:
		if d.acceptLiteral("null") {
			return true
		}
		element := s.element.allocateValue()
		*(*unsafe.Pointer)(target) = element
		return d.readValue(s.element, element)
	}
}

func (d *decoder) readObject(s *schema, target unsafe.Pointer) bool {
	if !d.acceptByte('{') {
		return false
	}
	count, ok := d.readCompactFields(s, target)
	if !ok {
		return false
	}
	seen := uint64(1)<<count - 1
	for ; !d.acceptByte('}'); count++ {
		if count > 0 && !d.acceptByte(',') {
			return false
		}
		name, ok := d.readString()
		if !ok || !d.acceptByte(':') {
			return false
		}
		index := s.findField(name)
		if index < 0 {
			if d.strict || !d.skipValue() {
				return false
			}
			d.unknownCount++
			continue
		}
		f := &s.fields[index]
		if seen&(1<<index) != 0 || !d.readValue(f.schema, unsafe.Add(target, f.offset)) {
			return false
		}
		seen |= 1 << index
	}
	d.missingCount += len(s.fields) - bits.OnesCount64(seen)
	return !d.strict || count == len(s.fields)
}

// readCompactFields reads an object's first fields for as long as they have the encoder's order and spacing.
func (d *decoder) readCompactFields(s *schema, target unsafe.Pointer) (count int, ok bool) {
	for ok = true; ok && count < len(s.fields); count++ {
		f := &s.fields[count]
		if !f.label.isAt(d.input, d.offset) {
			break
		}
		d.offset += f.label.sizeBytes
		switch value := unsafe.Add(target, f.offset); {
		case f.schema.kind == kindString:
			ok = d.readText(f.schema, (*string)(value))
		case f.schema.kind == kindInt && d.input[d.offset] > ' ':
			ok = d.readInt(f.schema, (*int64)(value))
		default:
			ok = d.readValue(f.schema, value)
		}
	}
	return count, ok
}

// isAt reports whether the label and a further byte follow offset. It may miss one in the input's last word.
func (l *label) isAt(input string, offset int) bool {
	if offset+len(l.words)*wordBytes >= len(input) {
		return false
	}
	var difference uint64
	for _, word := range l.words {
		if difference != 0 {
			return false
		}
		difference, offset = loadWord(input, offset)^word, offset+wordBytes
	}
	return difference&l.lastMask == 0
}

func (d *decoder) readArray(s *schema, slice reflect.Value) bool {
	if !d.acceptByte('[') {
		return false
	}
	for count := 0; !d.acceptByte(']'); count++ {
		slice.Grow(1)
		slice.SetLen(count + 1)
		if count > 0 && !d.acceptByte(',') || !d.readValue(s.element, slice.Index(count).Addr().UnsafePointer()) {
			return false
		}
	}
	return true
}

// skipValue advances to the end of a stored field or element. Stored values are well-formed.
func (d *decoder) skipValue() bool {
	for depth := 0; d.offset < len(d.input); {
		switch b := d.input[d.offset]; {
		case b == '"':
			if _, ok := d.readString(); !ok {
				return false
			}
			continue
		case depth == 0 && (b == ',' || b == '}' || b == ']'):
			return true
		case b == '{' || b == '[':
			depth++
		case b == '}' || b == ']':
			depth--
		}
		d.offset++
	}
	return false
}

// readInt leaves a fraction or exponent unread, where the caller rejects it.
func (d *decoder) readInt(s *schema, target *int64) bool {
	input, first := d.input, d.offset
	isNegative := first < len(input) && input[first] == '-'
	limit := uint64(math.MaxInt64)
	if isNegative {
		first, limit = first+1, limit+1
	}
	end, magnitude := first, uint64(0)
	for ; end < len(input) && input[end]-'0' <= 9; end++ {
		magnitude = 10*magnitude + uint64(input[end]-'0')
	}
	const maxDigits = 19 // No magnitude of this length wraps.
	if count := end - first; count == 0 || count > maxDigits || magnitude > limit || count > 1 && input[first] == '0' {
		return false
	}
	value := int64(magnitude)
	if isNegative {
		value = -value
	}
	d.offset = end
	*target = value
	return !d.strict || value >= s.minimum && value <= s.maximum
}

func (d *decoder) readText(s *schema, target *string) (ok bool) {
	// Most strings have no escape. One pass without a call finds their end and checks their class.
	if input, start := d.input, d.offset+1; start < len(input) && input[start-1] == '"' {
		end, classes := start, ^characterClass(0)
		if s.class == 0 || !d.strict {
			end = skipPlainBytes(input, start)
		} else {
			for ; end < len(input) && isPlainByte(input[end]); end++ {
				classes &= characterClasses[input[end]]
			}
		}
		if end < len(input) && input[end] == '"' {
			*target, d.offset = input[start:end], end+1
			return !d.strict || end-start <= s.maxBytes && (s.class == 0 || end > start && classes&s.class != 0)
		}
	}
	if *target, ok = d.readString(); !ok || !d.strict {
		return ok
	}
	if s.class != 0 {
		return matchesClass(*target, s.class, s.maxBytes)
	}
	return len(*target) <= s.maxBytes
}

// readBytes accepts only the base64 that appendBytes writes.
func (d *decoder) readBytes() (data []byte, ok bool) {
	text, ok := d.readString()
	data, err := base64.StdEncoding.Strict().AppendDecode(nil, []byte(text))
	return data, ok && err == nil && len(text) == base64.StdEncoding.EncodedLen(len(data))
}

// readString rejects invalid UTF-8 and unpaired surrogates, which have no UTF-8 length.
func (d *decoder) readString() (text string, ok bool) {
	if !d.acceptByte('"') {
		return "", false
	}
	var unescaped []byte
	for start := d.offset; ; {
		d.offset = skipPlainBytes(d.input, d.offset)
		if d.offset == len(d.input) {
			return "", false
		}
		switch pending := d.input[start:d.offset]; d.input[d.offset] {
		case '"':
			d.offset++
			if unescaped == nil {
				return pending, true
			}
			return string(append(unescaped, pending...)), true
		case '\\':
			character := d.readEscape()
			if utf16.IsSurrogate(character) {
				if character = utf16.DecodeRune(character, d.readEscape()); character == utf8.RuneError {
					return "", false
				}
			}
			if character < 0 {
				return "", false
			}
			unescaped, start = utf8.AppendRune(append(unescaped, pending...), character), d.offset
		default:
			_, size := utf8.DecodeRuneInString(d.input[d.offset:])
			if size == 1 { // A control character or an invalid byte.
				return "", false
			}
			d.offset += size
		}
	}
}

// readEscape returns the UTF-16 code unit of the next escape sequence, or -1.
func (d *decoder) readEscape() rune {
	rest := d.input[d.offset:]
	if len(rest) < 2 || rest[0] != '\\' {
		return -1
	}
	if index := strings.IndexByte(`"\/bfnrt`, rest[1]); index >= 0 {
		d.offset += 2
		return rune("\"\\/\b\f\n\r\t"[index])
	}
	if len(rest) < 6 || rest[1] != 'u' {
		return -1
	}
	unit, err := strconv.ParseUint(rest[2:6], 16, 16)
	if err != nil {
		return -1
	}
	d.offset += 6
	return rune(unit)
}
