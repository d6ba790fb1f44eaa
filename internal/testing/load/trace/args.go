package trace

import (
	"bytes"
	"crypto/sha3"
	"encoding/base64"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/protocol"
)

// Field is a member of a JSON object.
type Field struct {
	Name string
	// Value is the member's text, a subslice of the object that starts at Offset.
	Value  []byte
	Offset int
}

// fieldList collects the members of an object through the JSON library's pooled decoders.
type fieldList struct {
	object []byte
	fields []Field
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (l *fieldList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return fmt.Errorf("value=%.80q, expected a JSON object", l.object)
	}
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		name := token.String()
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		end := int(decoder.InputOffset())
		l.fields = append(l.fields, Field{Name: name, Value: l.object[end-len(value) : end], Offset: end - len(value)})
	}
	_, err := decoder.ReadToken()
	return err
}

// ListFields returns the members of a JSON object in order, including duplicates.
func ListFields(object []byte) ([]Field, error) {
	list := fieldList{object: object, fields: make([]Field, 0, 8)}
	err := json.Unmarshal(object, &list, permissive)
	return list.fields, err
}

// Text is the argument {"$text": [Seed, Length]}, which stands for a pseudorandom string.
type Text struct {
	Seed   string
	Length int
}

// ParseText reports whether value has exactly the form of a Text. Any other value, however
// similar, is an ordinary argument.
func ParseText(value []byte) (Text, bool) {
	if !bytes.HasPrefix(value, []byte("{")) {
		return Text{}, false
	}
	var encoded struct {
		Pair [2]jsontext.Value `json:"$text"`
	}
	var seed *string
	var length *uint32
	if json.Unmarshal(value, &encoded, json.RejectUnknownMembers(true)) != nil ||
		json.Unmarshal(encoded.Pair[0], &seed) != nil || seed == nil ||
		json.Unmarshal(encoded.Pair[1], &length) != nil || length == nil {
		return Text{}, false
	}
	return Text{Seed: *seed, Length: int(*length)}, true
}

// AppendExpansion appends the first Length characters of the base64 encoding of SHAKE128(Seed).
func (t Text) AppendExpansion(text []byte) []byte {
	random := sha3.SumSHAKE128([]byte(t.Seed), (t.Length+3)/4*3)
	return base64.StdEncoding.AppendEncode(text, random)[:len(text)+t.Length]
}

// ExpandArgs replaces each argument that is a Text by its string and keeps every other byte.
// It refuses an expansion that no transaction could carry before allocating it.
func ExpandArgs(args []byte) ([]byte, error) {
	if bytes.LastIndexByte(args, '{') <= 0 {
		return args, nil
	}
	fields, err := ListFields(args)
	if err != nil {
		return nil, err
	}
	var expanded []byte
	copiedBytes := 0
	for _, field := range fields {
		text, ok := ParseText(field.Value)
		if !ok {
			continue
		}
		if err := protocol.CheckSize("expanded args", len(expanded)+text.Length, protocol.MaxTransactionBytes); err != nil {
			return nil, err
		}
		expanded = append(expanded, args[copiedBytes:field.Offset]...)
		expanded = append(text.AppendExpansion(append(expanded, '"')), '"')
		copiedBytes = field.Offset + len(field.Value)
	}
	return append(expanded, args[copiedBytes:]...), nil
}
