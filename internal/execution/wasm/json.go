package wasm

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strings"
	"unicode/utf8"

	"github.com/maren-ledger/maren/protocol"
)

// isValidJSON reports whether data is one JSON value in UTF-8 within protocol.MaxJSONDepth. Its
// verdict decides outcomes, so unlike that of json.Valid it must not change with the Go version.
func isValidJSON(data []byte) bool {
	s := jsonScanner(data)
	return s.skipValue(0) && len(s) == 0 && utf8.Valid(data)
}

// jsonScanner is the unread input.
type jsonScanner []byte

func (s *jsonScanner) accept(expected byte) bool {
	if len(*s) > 0 && (*s)[0] == expected {
		*s = (*s)[1:]
		return true
	}
	return false
}

func (s *jsonScanner) acceptWord(word string) (found bool) {
	*s, found = bytes.CutPrefix(*s, []byte(word))
	return found
}

// skipSpace returns true, so that it chains.
func (s *jsonScanner) skipSpace() bool {
	for len(*s) > 0 && (*s)[0] <= ' ' && (s.accept(' ') || s.accept('\n') || s.accept('\t') || s.accept('\r')) {
		continue
	}
	return true
}

func (s *jsonScanner) skipValue(depth int) (valid bool) {
	switch s.skipSpace(); {
	case s.accept('"'):
		valid = s.skipString()
	case s.accept('{'):
		valid = s.skipEntries('}', depth+1)
	case s.accept('['):
		valid = s.skipEntries(']', depth+1)
	default:
		valid = s.acceptWord("true") || s.acceptWord("false") || s.acceptWord("null") || s.skipNumber()
	}
	return valid && s.skipSpace()
}

func (s *jsonScanner) skipEntries(closer byte, depth int) bool {
	if depth > protocol.MaxJSONDepth {
		return false
	}
	if s.skipSpace() && s.accept(closer) {
		return true
	}
	for {
		hasKey := closer == ']' || s.skipSpace() && s.accept('"') && s.skipString() && s.skipSpace() && s.accept(':')
		if !hasKey || !s.skipValue(depth) {
			return false
		}
		if !s.accept(',') {
			return s.accept(closer)
		}
	}
}

func (s *jsonScanner) skipNumber() bool {
	s.accept('-')
	if !s.accept('0') && !s.skipDigits() || s.accept('.') && !s.skipDigits() {
		return false
	}
	if s.accept('e') || s.accept('E') {
		_ = s.accept('+') || s.accept('-')
		return s.skipDigits()
	}
	return true
}

func (s *jsonScanner) skipDigits() (found bool) {
	for len(*s) > 0 && (*s)[0]-'0' <= 9 {
		*s, found = (*s)[1:], true
	}
	return found
}

// skipString starts after the opening quote.
func (s *jsonScanner) skipString() bool {
	const ones = 0x0101010101010101
	for rest := *s; len(rest) > 0; {
		if len(rest) >= 8 {
			// The lowest set high bit is that of the first control character, quote or backslash.
			word := binary.LittleEndian.Uint64(rest)
			special := ((word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)) &^ word & (0x80 * ones)
			if rest = rest[bits.TrailingZeros64(special)/8:]; special == 0 {
				continue
			}
		}
		switch character := rest[0]; {
		case character == '"':
			*s = rest[1:]
			return true
		case character >= ' ' && character != '\\':
			rest = rest[1:]
		case character < ' ' || len(rest) < 2:
			return false
		case strings.IndexByte(`"\/bfnrt`, rest[1]) >= 0:
			rest = rest[2:]
		case rest[1] == 'u' && len(rest) >= 6 && len(bytes.TrimLeft(rest[2:6], "0123456789abcdefABCDEF")) == 0:
			rest = rest[6:]
		default:
			return false
		}
	}
	return false
}
