package schema

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// match is the measure by which the SDK selects the type that reads a row. Its counts are of values and
// fields at any depth, so the zero value is an exact match.
type match struct {
	mismatchCount, unknownCount, missingCount int
}

func (m *match) addCounts(other match) {
	m.mismatchCount += other.mismatchCount
	m.unknownCount += other.unknownCount
	m.missingCount += other.missingCount
}

func (m match) isExact() bool { return m == match{} }

func (m match) isBetterThan(other match) bool {
	switch {
	case m.mismatchCount > 0 || other.mismatchCount > 0:
		return m.mismatchCount == 0
	case m.unknownCount != other.unknownCount:
		return m.unknownCount < other.unknownCount
	}
	return m.missingCount < other.missingCount
}

func matchFields[Field any](stored map[string]Field, next *Type, matchField func(Field, *Type) match) (result match) {
	result.missingCount = len(next.Fields)
	for name, field := range stored {
		if nextType, found := next.Fields[name]; found {
			result.missingCount--
			result.addCounts(matchField(field, nextType))
		} else {
			result.unknownCount++
		}
	}
	return result
}

// matchType reports a mismatch only if no value of the type stored fits next.
func matchType(stored, next *Type) (result match) {
	isText := func(t *Type) bool { return t.Kind == kindString || t.Kind == kindBytes || t.Kind == kindScalar }
	isNumber := func(t *Type) bool { return t.Kind == kindInteger || t.Kind == kindScalar }
	switch {
	case stored.Kind == next.Kind && (next.Kind == kindNullable || next.Kind == kindArray):
		// A null or an empty array fits every type of element.
		if elements := matchType(stored.Element, next.Element); elements.mismatchCount == 0 {
			return elements
		}
	case stored.Kind == kindNullable:
		return matchType(stored.Element, next)
	case next.Kind == kindNullable:
		return matchType(stored, next.Element)
	case stored.Kind == kindObject && next.Kind == kindObject:
		return matchFields(stored.Fields, next, matchType)
	case stored.Kind == next.Kind, isText(stored) && isText(next), isNumber(stored) && isNumber(next):
	default:
		result.mismatchCount++
	}
	return result
}

func matchValue(stored jsontext.Value, next *Type) (result match) {
	var err error
	switch {
	case next.Kind == kindNullable && stored.Kind() == 'n':
	case next.Kind == kindNullable:
		return matchValue(stored, next.Element)
	case next.Kind == kindObject && stored.Kind() == '{':
		var fields map[string]jsontext.Value
		err = json.Unmarshal(stored, &fields)
		result = matchFields(fields, next, matchValue)
	case next.Kind == kindArray && stored.Kind() == '[':
		var elements []jsontext.Value
		err = json.Unmarshal(stored, &elements)
		for _, element := range elements {
			result.addCounts(matchValue(element, next.Element))
		}
	case !fitsLeaf(stored, next):
		result.mismatchCount++
	}
	if err != nil {
		result.mismatchCount++
	}
	return result
}

// selectTypeForValue returns the index of the type that reads a row. The table's own type wins a tie.
func (t *Table) selectTypeForValue(stored jsontext.Value) (selectedIndex int) {
	if len(t.Types) == 1 {
		return 0
	}
	best := matchValue(stored, t.Types[0])
	for index := 1; index < len(t.Types); index++ {
		if candidate := matchValue(stored, t.Types[index]); candidate.isBetterThan(best) {
			best = candidate
			selectedIndex = index
		}
	}
	return selectedIndex
}
