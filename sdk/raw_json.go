package sdk

// member is a field of a JSON object, with its value still encoded.
type member struct{ name, value string }

// splitObject returns nil if the well-formed JSON is no object.
func splitObject(encoded string) (members []member) {
	d := decoder{input: encoded}
	for hasNext := d.acceptByte('{') && !d.acceptByte('}'); hasNext; hasNext = d.acceptByte(',') {
		name, _ := d.readString()
		d.acceptByte(':')
		members = append(members, member{name, d.readRawValue()})
	}
	return members
}

// splitArray returns nil if the well-formed JSON is no array.
func splitArray(encoded string) (elements []string) {
	d := decoder{input: encoded}
	for hasNext := d.acceptByte('[') && !d.acceptByte(']'); hasNext; hasNext = d.acceptByte(',') {
		elements = append(elements, d.readRawValue())
	}
	return elements
}

func (d *decoder) readRawValue() string {
	d.skipSpace()
	start := d.offset
	d.skipValue()
	return d.input[start:d.offset]
}

func appendObject(buffer []byte, members []member) []byte {
	buffer = append(buffer, '{')
	for index, m := range members {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = append(appendString(buffer, m.name), ':')
		buffer = append(buffer, m.value...)
	}
	return append(buffer, '}')
}

func appendArray[Element any](buffer []byte, elements []Element, appendElement func([]byte, Element) []byte) []byte {
	buffer = append(buffer, '[')
	for index, element := range elements {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendElement(buffer, element)
	}
	return append(buffer, ']')
}
