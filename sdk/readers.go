package sdk

import (
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

// AnyRole is the reader that every account with a role matches.
const AnyRole = "*"

// ReadableBy lets the accounts with one of the roles read a table or an event. Without it, only the roles
// auditor and admin can.
//
// In a role, {name} stands for the segment of that name in the table's [Key], or else for the string field
// of that name in the row or the event's data. A final * stands for any text. A scan needs a prefix that
// holds every segment which the role names, so a role that names a field reads rows only by key.
func ReadableBy(roles ...string) Option {
	return func(d *declaration) { d.readers = append(d.readers, roles...) }
}

// AllowFullRead lets the accounts with one of the roles read every row and event. With [AnyRole], they
// also get proofs and each other's receipts, as auditor does. Declare it as
//
//	var _ = sdk.AllowFullRead("regulator")
func AllowFullRead(roles ...string) Declaration {
	d := &declaration{kind: declaresFullReaders, schema: &schema{}, readers: roles}
	d.checkReaders()
	recordDeclaration(d)
	return d
}

// Key names the segments of a table's keys for [ReadableBy], as in "{provider}/{claim}". A segment
// holds no slash, unless it is the last and has the form {name...}.
func Key(pattern string) Option {
	return func(d *declaration) {
		closed := pattern
		if start, isOpen := strings.CutSuffix(pattern, "...}"); isOpen {
			closed = start + "}"
			d.hasOpenKey = true
		}
		for segment := range strings.SplitSeq(closed, "/") {
			name := strings.Trim(segment, "{}")
			if segment != "{"+name+"}" || !matchesClass(name, errorClass, maxIDBytes) || slices.Contains(d.keySegments, name) {
				panic("sdk: key " + pattern + " must consist of distinct lowercase {name} segments between slashes")
			}
			d.keySegments = append(d.keySegments, name)
		}
	}
}

// checkKey rejects a slash inside a segment, which would move the row into another role's scope.
func (d *declaration) checkKey(fullKey []byte) {
	if d.keySegments == nil {
		return
	}
	count := 1 + countSlashes(fullKey[len(d.name):])
	if count < len(d.keySegments) || count > len(d.keySegments) && !d.hasOpenKey {
		panic("sdk: key " + strconv.Quote(string(fullKey)) + " does not have the segments " + strings.Join(d.keySegments, "/"))
	}
}

// countSlashes takes a word at a time, which bytes.Count does not in WebAssembly.
func countSlashes(key []byte) (count int) {
	const ones, lowBits = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	text, offset := unsafe.String(unsafe.SliceData(key), len(key)), 0
	for ; offset+wordBytes <= len(text); offset += wordBytes {
		word := loadWord(text, offset) ^ '/'*ones
		// Only the high bit of each zero byte remains.
		count += bits.OnesCount64(^(word&lowBits + lowBits | word | lowBits))
	}
	for ; offset < len(text); offset++ {
		if text[offset] == '/' {
			count++
		}
	}
	return count
}

func (d *declaration) checkReaders() {
	for _, role := range d.readers {
		template, hasWildcard := strings.CutSuffix(role, "*")
		literals, names := splitRole(template)
		if role == "" || !matchesClass("_"+strings.Join(literals, ""), pathClass, 1+maxPathBytes) {
			panic("sdk: reader " + strconv.Quote(role) + " matches no role; a role matches [A-Za-z0-9._:/-]{1,128}")
		}
		var alphabets []alphabet
		for _, name := range names {
			characters := d.findAlphabet(name)
			if characters == nil {
				panic("sdk: reader " + role + ": {" + name + "} names neither a segment of sdk.Key nor a string field")
			}
			alphabets = append(alphabets, characters)
		}
		if hasWildcard {
			alphabets = append(alphabets, characterClass(0).mayContain)
		}
		checkUnambiguous(role, literals, alphabets)
	}
}

// findAlphabet returns nil unless name is a key segment or a string field, of a migration's type too.
func (d *declaration) findAlphabet(name string) alphabet {
	if index := slices.Index(d.keySegments, name); index >= 0 {
		isOpen := d.hasOpenKey && index == len(d.keySegments)-1
		return func(character byte) bool { return isOpen || character != '/' }
	}
	for _, s := range d.listSchemas() {
		if f := s.findStringField(name); f != nil {
			return f.schema.class.mayContain
		}
	}
	return nil
}
