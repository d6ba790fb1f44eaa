package sdk

import (
	"strings"
	"unsafe"
)

// roleTemplate is literals[0], the argument at offsets[0], literals[1], and so on.
type roleTemplate struct {
	literals []string
	offsets  []uintptr
}

func compileRole(role string, args *schema) roleTemplate {
	literals, names := splitRole(role)
	template := roleTemplate{literals: literals}
	var alphabets []alphabet
	for _, name := range names {
		argument := args.findStringField(name)
		if argument == nil {
			panic("sdk: role " + role + ": {" + name + "} does not name a string argument")
		}
		template.offsets = append(template.offsets, argument.offset)
		alphabets = append(alphabets, argument.schema.class.mayContain)
	}
	checkUnambiguous(role, literals, alphabets)
	return template
}

// splitRole returns the names of a template's placeholders, and the texts around them.
func splitRole(role string) (literals, names []string) {
	for rest := role; ; {
		literal, placeholder, hasPlaceholder := strings.Cut(rest, "{")
		literals = append(literals, literal)
		if !hasPlaceholder {
			return literals, names
		}
		name, after, isClosed := strings.Cut(placeholder, "}")
		if !isClosed {
			panic("sdk: role " + role + " lacks a closing brace")
		}
		names = append(names, name)
		rest = after
	}
}

// alphabet reports whether a placeholder's value can hold a character.
type alphabet func(character byte) bool

// isDelimitedBy reports whether literal shows where an adjacent value ends.
func (a alphabet) isDelimitedBy(literal string) bool {
	for index := range len(literal) {
		if !a(literal[index]) {
			return true
		}
	}
	return false
}

// checkUnambiguous panics if two sets of values can give one role. They cannot if all placeholders but
// one can be read from the role's start or from its end.
func checkUnambiguous(role string, literals []string, alphabets []alphabet) {
	first, last := 0, len(alphabets)-1
	for first < last && alphabets[first].isDelimitedBy(literals[first+1]) {
		first++
	}
	for first < last && alphabets[last].isDelimitedBy(literals[last]) {
		last--
	}
	if first < last {
		panic("sdk: role " + role + " is ambiguous; separate its parts by a character that they cannot hold, such as / for id")
	}
}

func (t *roleTemplate) appendRole(buffer []byte, args unsafe.Pointer) []byte {
	for index, offset := range t.offsets {
		buffer = append(append(buffer, t.literals[index]...), *(*string)(unsafe.Add(args, offset))...)
	}
	return append(buffer, t.literals[len(t.offsets)]...)
}

func (tx *Transaction) hasAnyRole(templates []roleTemplate, args unsafe.Pointer) bool {
	for index := range templates {
		tx.key = templates[index].appendRole(tx.key[:0], args)
		if tx.Host.HasRole(tx.key) {
			return true
		}
	}
	return false
}
