package sdk

import (
	"slices"
	"strconv"
)

// recentKeys holds the latest keys whose rows are absent or have no unknown fields. Neither Set nor Delete
// adds such a field, so an entry stays true until its transaction ends.
type recentKeys struct {
	keys       [4][]byte
	addedCount int
}

func (r *recentKeys) addKey(key []byte) {
	slot := &r.keys[r.addedCount%len(r.keys)]
	*slot = append((*slot)[:0], key...)
	r.addedCount++
}

func (r *recentKeys) hasKey(key []byte) bool {
	for index := range min(r.addedCount, len(r.keys)) {
		if string(r.keys[index]) == string(key) {
			return true
		}
	}
	return false
}

// DiscardUnknownFields returns a copy of the application in which Set replaces whole rows, and so deletes
// the stored fields that a table's type lacks. Version 1 of the bundled applications is defined that way.
func (a Application) DiscardUnknownFields() Application {
	discarding := Application{}
	for name, method := range a {
		method.discardsUnknownFields = true
		discarding[name] = method
	}
	return discarding
}

// keepUnknownFields adds to a row's new JSON the fields that Get skips in its stored JSON. It panics if one of
// them cannot be kept, or if Get would take the result for the type of a migration.
func (d *declaration) keepUnknownFields(fullKey, updated, stored []byte) []byte {
	storedSchema := d.schema
	result := d.schema.decodeStored(stored, d.schema.allocateValue())
	if result.isExact() {
		return updated
	}
	if earlier, _ := d.selectMigration(stored, result); earlier != nil {
		storedSchema = earlier.schema
		storedSchema.visitUnknownFields(string(stored), d.schema, func(name string, parent *schema) {
			if parent == nil || parent.findField(name) >= 0 {
				panic(describeRow(fullKey) + " has the field " + strconv.Quote(name) + ", which the migration from " +
					storedSchema.goType.String() + " skips and Set cannot keep; add a migration that reads it, or call Delete first")
			}
		})
	} else if !result.fits {
		return updated
	}
	merged := []byte(storedSchema.mergeValue(string(updated), string(stored)))
	if len(d.migrations) > 0 {
		if earlier, _ := d.selectMigration(merged, d.schema.decodeStored(merged, d.schema.allocateValue())); earlier != nil {
			panic(describeRow(fullKey) + " would have the earlier type " + earlier.schema.goType.String() +
				" after Set, because of its unknown fields; add a migration that reads them, or call Delete first")
		}
	}
	return merged
}

// visitUnknownFields calls visit for each field of stored that s lacks, except inside arrays. parent is the
// struct that next has where the field is, or nil. It requires that stored fits s.
func (s *schema) visitUnknownFields(stored string, next *schema, visit func(name string, parent *schema)) {
	s, next = s.findStruct(), next.findStruct()
	if s == nil {
		return
	}
	for _, m := range splitObject(stored) {
		if known := s.findFieldSchema(m.name); known != nil {
			known.visitUnknownFields(m.value, next.findFieldSchema(m.name), visit)
		} else {
			visit(m.name, next)
		}
	}
}

// findStruct returns the struct that s is or points to, or nil. Like findFieldSchema, it accepts nil.
func (s *schema) findStruct() *schema {
	switch {
	case s == nil || s.kind == kindStruct:
		return s
	case s.kind == kindPointer:
		return s.element.findStruct()
	}
	return nil
}

func (s *schema) findFieldSchema(name string) *schema {
	if s != nil {
		if index := s.findField(name); index >= 0 {
			return s.fields[index].schema
		}
	}
	return nil
}

// mergeValue requires that stored fits s. After a migration, updated may have any other type.
func (s *schema) mergeValue(updated, stored string) string {
	switch {
	case s.kind == kindPointer:
		return s.element.mergeValue(updated, stored)
	case s.kind == kindStruct && updated[0] == '{':
		return s.mergeObject(updated, stored)
	case s.kind == kindSlice && updated[0] == '[' && s.containsStruct():
		return s.element.mergeElements(updated, stored)
	}
	return updated
}

func (s *schema) mergeObject(updated, stored string) string {
	members := splitObject(updated)
	updatedCount := len(members)
	for _, old := range splitObject(stored) {
		fieldIndex := s.findField(old.name)
		index := slices.IndexFunc(members[:updatedCount], func(m member) bool { return m.name == old.name })
		switch {
		case fieldIndex < 0 && index < 0:
			members = append(members, old)
		case fieldIndex >= 0 && index >= 0:
			members[index].value = s.fields[fieldIndex].schema.mergeValue(members[index].value, old.value)
		}
	}
	return string(appendObject(nil, members))
}

// mergeElements identifies an element by its known fields. Its index would attach the unknown ones to
// another element after an insertion.
func (s *schema) mergeElements(updated, stored string) string {
	storedByKnownFields := map[string][]string{}
	for _, element := range splitArray(stored) {
		known := s.selectKnownFields(element)
		storedByKnownFields[known] = append(storedByKnownFields[known], element)
	}
	return string(appendArray(nil, splitArray(updated), func(buffer []byte, element string) []byte {
		known := s.selectKnownFields(element)
		candidates := storedByKnownFields[known]
		if len(candidates) == 0 {
			return append(buffer, element...)
		}
		storedByKnownFields[known] = candidates[1:]
		return append(buffer, s.mergeValue(element, candidates[0])...)
	}))
}

// selectKnownFields returns the JSON of what s decodes from encoded, or "" if that does not fit.
func (s *schema) selectKnownFields(encoded string) string {
	value := s.allocateValue()
	if !s.decodeStored([]byte(encoded), value).fits {
		return ""
	}
	return string(s.appendValue(nil, value, ignoreConstraints))
}
