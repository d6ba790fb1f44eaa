package sdk

import "slices"

// EncodeSchema returns the JSON schema of docs/abi.md. Builds and nodes call it. It panics if two
// declarations conflict.
func EncodeSchema(declarations []Declaration) []byte {
	checkDeclarations(declarations)
	var fullReaders []string
	for _, d := range selectDeclarations(declarations, declaresFullReaders) {
		fullReaders = append(fullReaders, d.readers...)
	}
	events := selectDeclarations(declarations, declaresEvent)
	events = slices.CompactFunc(events, func(a, b *declaration) bool { return a.name == b.name })

	buffer := appendArray([]byte(`{"version":1,"full_readers":`), fullReaders, appendString)
	buffer = appendArray(append(buffer, `,"tables":`...), selectDeclarations(declarations, declaresTable), appendTable)
	buffer = appendArray(append(buffer, `,"events":`...), events, appendEvent)
	// The newline states that no transaction declares a table. Earlier releases refuse a new member.
	return append(buffer, "}\n"...)
}

func appendTable(buffer []byte, table *declaration) []byte {
	buffer = appendBytes(append(buffer, `{"prefix_base64":`...), []byte(table.name))
	buffer = appendArray(append(buffer, `,"key":`...), table.keySegments, appendString)
	buffer = appendArray(append(buffer, `,"readers":`...), table.readers, appendString)
	buffer = appendArray(append(buffer, `,"types":`...), table.listSchemas(), appendType)
	return append(buffer, '}')
}

func appendEvent(buffer []byte, event *declaration) []byte {
	buffer = appendString(append(buffer, `{"name":`...), event.name)
	buffer = appendArray(append(buffer, `,"readers":`...), event.readers, appendString)
	return append(buffer, '}')
}

var kindNames = [...]string{
	kindBool: "boolean", kindInt: "integer", kindString: "string", kindScalar: "scalar", kindBytes: "bytes",
	kindByteArray: "bytes", kindStruct: "object", kindSlice: "array", kindPointer: "nullable",
}

func appendType(buffer []byte, s *schema) []byte {
	buffer = appendString(append(buffer, `{"kind":`...), kindNames[s.kind])
	switch {
	case s.kind == kindByteArray:
		buffer = appendInt(append(buffer, `,"size":`...), int64(s.goType.Len()))
	case s.element != nil:
		buffer = appendType(append(buffer, `,"element":`...), s.element)
	case s.kind == kindStruct:
		members := make([]member, len(s.fields))
		for index, f := range s.fields {
			members[index] = member{f.name, string(appendType(nil, f.schema))}
		}
		buffer = appendObject(append(buffer, `,"fields":`...), members)
	}
	return append(buffer, '}')
}
