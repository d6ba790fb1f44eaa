package schema

import (
	"cmp"
	"reflect"

	"github.com/maren-ledger/maren/protocol"
)

// findCompetitor returns the index of a type that the SDK prefers to the one at expectedIndex for some row of
// a shape, and that reads this row differently. The expected type must fit the whole shape.
func (t *Table) findCompetitor(shape *Type, expectedIndex int) (index int, found bool) {
	for index, other := range t.Types {
		if index == expectedIndex {
			continue
		}
		lowest, mayFit := computeLowestMargin(shape, t.Types[expectedIndex], other)
		if index > expectedIndex {
			lowest.equivalence = 0 // The lower index wins a tie.
		}
		if mayFit && lowest.isBelow(margin{}) {
			return index, true
		}
	}
	return 0, false
}

// margin is by how much a row matches the expected type better than another. Margins are ordered
// lexicographically, as matches are, so the lowest margin of an object is the sum of those of its fields.
// The numbers are floats because nested arrays multiply them.
type margin struct {
	unknownCount, missingCount float64
	// equivalence is 0 if both types read the same fields with the same meaning, and otherwise negative.
	// They do if they differ only inside a null or an empty array, and then either may read the row.
	equivalence float64
}

func (m *margin) addMultiple(other margin, factor float64) {
	m.unknownCount += factor * other.unknownCount
	m.missingCount += factor * other.missingCount
	m.equivalence += factor * other.equivalence
}

func (m margin) isBelow(other margin) bool {
	return cmp.Or(
		cmp.Compare(m.unknownCount, other.unknownCount),
		cmp.Compare(m.missingCount, other.missingCount),
		cmp.Compare(m.equivalence, other.equivalence),
	) < 0
}

// computeLowestMargin considers the values of a shape that fit other, and reports whether there is one.
// A type is nil inside a field that it lacks.
func computeLowestMargin(shape, expected, other *Type) (lowest margin, mayFit bool) {
	switch shape.Kind {
	case kindUnion, kindNullable:
		for _, alternative := range shape.listAlternatives() {
			if candidate, fits := computeLowestMargin(alternative, expected, other); fits && (!mayFit || candidate.isBelow(lowest)) {
				lowest, mayFit = candidate, true
			}
		}
		return lowest, mayFit
	case kindObject:
		return computeObjectMargin(shape, expected, other)
	case kindArray:
		// The lowest margin is that of an empty array, or of a longest one.
		if element, fits := computeLowestMargin(shape.Element, expected.getElement(), other.getElement()); fits && element.isBelow(margin{}) {
			lowest.addMultiple(element, protocol.MaxValueBytes)
		}
		return lowest, other == nil || other.hasKind(kindArray)
	case kindTuple:
		for _, member := range shape.members {
			element, fits := computeLowestMargin(member, expected.getElement(), other.getElement())
			if !fits {
				return margin{}, false
			}
			lowest.addMultiple(element, 1)
		}
		return lowest, other == nil || other.hasKind(kindArray)
	default:
		if shape.literal.Kind() != 'n' && expected.hasKind(kindBytes) != other.hasKind(kindBytes) {
			lowest.equivalence--
		}
		return lowest, other == nil || other.fitsNode(shape) || shape.Kind != kindLiteral && matchType(shape, other).isExact()
	}
}

func computeObjectMargin(shape, expected, other *Type) (lowest margin, mayFit bool) {
	if other != nil && !other.hasKind(kindObject) {
		return margin{}, false
	}
	for name, field := range shape.Fields {
		nested, fits := computeLowestMargin(field, expected.getField(name), other.getField(name))
		if !fits {
			return margin{}, false
		}
		lowest.addMultiple(nested, 1)
	}
	addCounts := func(t, opposite *Type, sign float64) {
		if t == nil {
			return
		}
		for name := range shape.Fields {
			if t.getField(name) == nil {
				lowest.unknownCount += sign
			} else if opposite.getField(name) == nil {
				lowest.equivalence--
			}
		}
		for name, field := range t.unwrapNullable().Fields {
			if shape.Fields[name] == nil {
				lowest.missingCount += sign
				if !reflect.DeepEqual(field, opposite.getField(name)) {
					lowest.equivalence--
				}
			}
		}
	}
	addCounts(other, expected, 1)
	addCounts(expected, other, -1)
	return lowest, true
}
