package scopes

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

var (
	partPattern     = regexp.MustCompile(`[A-Za-z0-9._:/-]+|\{[^{}]+\}`)
	templatePattern = regexp.MustCompile(`^(?:` + partPattern.String() + `)*\*?$`)
)

// template is a role with placeholders, such as provider:{provider}.
type template struct {
	parts []part
	// hasWildcard admits every role that starts with the parts.
	hasWildcard bool
}

type partKind uint8

const (
	literalPart partKind = iota
	segmentPart
	lastSegmentPart
	fieldPart
)

type part struct {
	kind partKind
	// text is a literal, or a field's name.
	text         string
	segmentIndex int
}

type readers []template

func compileReaders(roles, keySegments []string) (compiled readers, _ error) {
	for _, role := range roles {
		if role == "" || !templatePattern.MatchString(role) {
			return nil, fmt.Errorf("schema: reader=%.200q is not a role template", role)
		}
		t := template{hasWildcard: strings.HasSuffix(role, "*")}
		for _, text := range partPattern.FindAllString(role, -1) {
			t.parts = append(t.parts, compilePart(text, keySegments))
		}
		compiled = append(compiled, t)
	}
	return compiled, nil
}

func compilePart(text string, keySegments []string) part {
	name := strings.Trim(text, "{}")
	index := slices.Index(keySegments, name)
	switch {
	case name == text:
		return part{kind: literalPart, text: text}
	case index < 0:
		return part{kind: fieldPart, text: name}
	case index == len(keySegments)-1:
		return part{kind: lastSegmentPart, segmentIndex: index}
	}
	return part{kind: segmentPart, segmentIndex: index}
}

func (r readers) admitRoles(roles []string, s *subject) bool {
	return slices.ContainsFunc(r, func(t template) bool { return t.mayMatch(roles) && t.matchRoles(roles, s) })
}

func (r readers) mayAdmitByValue(roles []string) bool {
	isField := func(p part) bool { return p.kind == fieldPart }
	return slices.ContainsFunc(r, func(t template) bool { return slices.ContainsFunc(t.parts, isField) && t.mayMatch(roles) })
}

// mayMatch compares only the template's leading literal, which needs no parsing of a value.
func (t template) mayMatch(roles []string) bool {
	if len(t.parts) == 0 || t.parts[0].kind != literalPart {
		return len(roles) > 0
	}
	return hasRoleWithPrefix(roles, t.parts[0].text)
}

func (t template) matchRoles(roles []string, s *subject) bool {
	expected, found := t.resolveRole(s)
	if t.hasWildcard {
		return found && hasRoleWithPrefix(roles, expected)
	}
	return found && slices.Contains(roles, expected)
}

// resolveRole returns the role that the template admits, or with a wildcard the prefix of those roles.
func (t template) resolveRole(s *subject) (role string, found bool) {
	for _, p := range t.parts {
		text, found := s.resolvePart(p)
		if !found {
			return "", false
		}
		role += text
	}
	return role, true
}

func hasRoleWithPrefix(roles []string, prefix string) bool {
	return slices.ContainsFunc(roles, func(role string) bool { return strings.HasPrefix(role, prefix) })
}

// subject is what is known about the data to be read.
type subject struct {
	// key lacks the table's prefix. With isPrefix, any bytes may follow it.
	key      []byte
	isPrefix bool
	// value is JSON, or nil if the decision must hold for every value.
	value []byte
}

func (s *subject) resolvePart(p part) (text string, found bool) {
	switch p.kind {
	case literalPart:
		return p.text, true
	case fieldPart:
		return findStringField(s.value, p.text)
	default:
		return s.findSegment(p)
	}
}

func (s *subject) findSegment(p part) (text string, found bool) {
	rest := s.key
	for range p.segmentIndex {
		if _, rest, found = bytes.Cut(rest, []byte("/")); !found {
			return "", false
		}
	}
	if p.kind == lastSegmentPart {
		return string(rest), !s.isPrefix
	}
	segment, _, isComplete := bytes.Cut(rest, []byte("/"))
	return string(segment), isComplete
}

// jsonReader costs more to allocate than a small object costs to parse.
type jsonReader struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
}

var jsonReaders = sync.Pool{New: func() any { return &jsonReader{} }}

// findStringField returns the first top-level field of that name, if it is a string.
func findStringField(object []byte, name string) (text string, found bool) {
	if jsontext.Value(object).Kind() != '{' {
		return "", false
	}
	reader := jsonReaders.Get().(*jsonReader)
	defer jsonReaders.Put(reader)
	reader.input = *bytes.NewBuffer(object)
	decoder := &reader.decoder
	decoder.Reset(&reader.input, jsontext.AllowDuplicateNames(true))
	if _, err := decoder.ReadToken(); err != nil {
		return "", false
	}
	for {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() != '"' {
			return "", false
		}
		if token.String() == name {
			break
		}
		if err := decoder.SkipValue(); err != nil {
			return "", false
		}
	}
	token, err := decoder.ReadToken()
	if err != nil || token.Kind() != '"' {
		return "", false
	}
	return token.String(), true
}
