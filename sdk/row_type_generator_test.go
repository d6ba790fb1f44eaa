package sdk_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// rowType describes a generated Go type. Its values are those of encoding/json.
type rowType struct {
	// kind is Int64, String, Struct, Pointer or Slice.
	kind    reflect.Kind
	element *rowType
	fields  map[string]*rowType
	// identity stays the same through renames and conversions, and differs for each added field.
	identity uint64
	// mayBeAbsent reports that older rows lack the value. It does not become a pointer, whose zero is another.
	mayBeAbsent bool
}

// fieldNames is short, so that later versions reuse names.
var fieldNames = []string{"a", "b", "c", "d", "e", "f"}

func generateType(random *rand.Rand, depth int) *rowType {
	t := &rowType{kind: reflect.Int64, identity: random.Uint64()}
	switch choice := random.IntN(10); {
	case depth == 0 || choice < 3 && depth < 3:
		t.kind, t.fields = reflect.Struct, map[string]*rowType{}
		for range 1 + random.IntN(3) {
			t.fields[fieldNames[random.IntN(len(fieldNames))]] = generateType(random, depth+1)
		}
		if depth > 0 && choice > 0 {
			return &rowType{kind: []reflect.Kind{reflect.Pointer, reflect.Slice}[choice-1], element: t, identity: t.identity}
		}
	case choice == 3:
		t.kind = reflect.String
	}
	return t
}

func (t *rowType) markAbsent() {
	t.mayBeAbsent = true
	for _, field := range t.fields {
		field.markAbsent()
	}
}

func (t *rowType) listNames() []string { return slices.Sorted(maps.Keys(t.fields)) }

func (t *rowType) buildGoType() reflect.Type {
	switch t.kind {
	case reflect.Int64:
		return reflect.TypeFor[int64]()
	case reflect.String:
		return reflect.TypeFor[string]()
	case reflect.Pointer:
		return reflect.PointerTo(t.element.buildGoType())
	case reflect.Slice:
		return reflect.SliceOf(t.element.buildGoType())
	default:
		var fields []reflect.StructField
		for _, name := range t.listNames() {
			tag := reflect.StructTag(fmt.Sprintf("sdk:%q", name))
			fields = append(fields, reflect.StructField{Name: strings.ToUpper(name), Type: t.fields[name].buildGoType(), Tag: tag})
		}
		return reflect.StructOf(fields)
	}
}

func (t *rowType) String() string {
	switch t.kind {
	case reflect.Pointer:
		return "*" + t.element.String()
	case reflect.Slice:
		return "[]" + t.element.String()
	case reflect.Struct:
		var fields []string
		for _, name := range t.listNames() {
			fields = append(fields, name+" "+t.fields[name].String())
		}
		return "{" + strings.Join(fields, ", ") + "}"
	default:
		return t.kind.String()
	}
}

// generateValue returns the zero value if random is nil, and otherwise one without a zero leaf.
func (t *rowType) generateValue(random *rand.Rand) any {
	switch {
	case t.kind == reflect.Struct:
		fields := map[string]any{}
		for _, name := range t.listNames() {
			fields[name] = t.fields[name].generateValue(random)
		}
		return fields
	case random == nil:
		return map[reflect.Kind]any{reflect.Int64: 0.0, reflect.String: "", reflect.Slice: []any{}}[t.kind]
	case t.kind == reflect.Int64:
		return float64(1 + random.IntN(1e6))
	case t.kind == reflect.String:
		return strconv.Itoa(1 + random.IntN(1e6))
	case t.kind == reflect.Slice:
		elements := make([]any, random.IntN(4))
		for index := range elements {
			elements[index] = t.element.generateValue(random)
		}
		return elements
	case random.IntN(3) == 0:
		return nil
	default:
		return t.element.generateValue(random)
	}
}

// typeChange is the step from one version's type to the next.
type typeChange struct {
	changed *rowType
	convert func(value any) any
	// needsMigration is false for an addition or a removal, which the SDK applies by itself.
	needsMigration bool
}

// generateChange changes one field of t at any depth.
func (t *rowType) generateChange(random *rand.Rand) typeChange {
	changed := *t
	if t.element != nil {
		inner := t.element.generateChange(random)
		changed.element = inner.changed
		return typeChange{&changed, func(value any) any {
			if elements, isSlice := value.([]any); isSlice {
				converted := make([]any, len(elements))
				for index, element := range elements {
					converted[index] = inner.convert(element)
				}
				return converted
			} else if value == nil {
				return nil
			}
			return inner.convert(value)
		}, inner.needsMigration}
	}
	changed.fields = maps.Clone(t.fields)
	update, needsMigration := changed.changeField(random)
	return typeChange{&changed, func(value any) any {
		fields := maps.Clone(value.(map[string]any))
		update(fields)
		return fields
	}, needsMigration}
}

// changeField modifies a struct type, and returns the same modification for its values.
func (t *rowType) changeField(random *rand.Rand) (update func(fields map[string]any), needsMigration bool) {
	for {
		name, newName := t.listNames()[random.IntN(len(t.fields))], fieldNames[random.IntN(len(fieldNames))]
		field, isUnused := t.fields[name], t.fields[newName] == nil
		switch choice := random.IntN(16); {
		case choice < 4 && isUnused:
			added, isComputed := generateType(random, 2), choice == 0
			t.fields[newName] = added
			value := added.generateValue(nil)
			if isComputed {
				value = added.generateValue(random)
			} else {
				added.markAbsent()
			}
			return func(fields map[string]any) { fields[newName] = value }, isComputed
		case choice >= 4 && choice < 8 && len(t.fields) > 1:
			delete(t.fields, name)
			return func(fields map[string]any) { delete(fields, name) }, false
		case choice >= 8 && choice < 10 && isUnused:
			t.fields[newName] = field
			delete(t.fields, name)
			return func(fields map[string]any) {
				fields[newName] = fields[name]
				delete(fields, name)
			}, true
		case choice == 10 && field.kind == reflect.Int64:
			t.fields[name] = &rowType{kind: reflect.String, identity: field.identity}
			return func(fields map[string]any) { fields[name] = strconv.Itoa(int(fields[name].(float64))) }, true
		case choice == 11 && field.kind == reflect.Struct && !field.mayBeAbsent:
			t.fields[name] = &rowType{kind: reflect.Pointer, element: field, identity: field.identity}
			return func(map[string]any) {}, false
		case choice > 11 && (field.fields != nil || field.element != nil):
			inner := field.generateChange(random)
			t.fields[name] = inner.changed
			return func(fields map[string]any) { fields[name] = inner.convert(fields[name]) }, inner.needsMigration
		}
	}
}

// compareNames reports whether one row can fit both types exactly, and whether a field of that row then has
// two meanings. docs/sdk.md forbids such a pair, and no schema can show it.
func compareNames(left, right *rowType) (mayShareRow, changesMeaning bool) {
	changesMeaning = left.identity != right.identity
	switch {
	case left.kind == right.kind && left.element != nil:
		mayShareElement, changesElement := compareNames(left.element, right.element)
		return true, changesMeaning || mayShareElement && changesElement
	case left.kind == reflect.Pointer:
		return compareNames(left.element, right)
	case right.kind == reflect.Pointer:
		return compareNames(left, right.element)
	case left.kind != right.kind || !slices.Equal(left.listNames(), right.listNames()):
		return false, false
	}
	for name, field := range left.fields {
		mayShareField, changesField := compareNames(field, right.fields[name])
		if !mayShareField {
			return false, false
		}
		changesMeaning = changesMeaning || changesField
	}
	return true, changesMeaning
}
