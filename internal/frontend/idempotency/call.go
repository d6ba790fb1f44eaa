package idempotency

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/protocol"
)

// CallFields is the JSON form of a call, without its runtime.
type CallFields struct {
	Method string         `json:"method"`
	Args   jsontext.Value `json:"args"`
	// Target is a public key in hexadecimal.
	Target string `json:"target"`
}

// DecodeObject decodes into a struct. It refuses unknown and duplicate names, so that a misspelled
// field is not ignored.
func DecodeObject(encoded []byte, into any) error {
	return json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), into, json.RejectUnknownMembers(true))
}

// BuildCall removes the whitespace from args, so that it does not distinguish two calls.
func (f CallFields) BuildCall(runtime string) (client.Call, error) {
	if f.Method == "" || f.Args.Kind() != '{' {
		return client.Call{}, errors.New(`expected the string "method" and the object "args"`)
	}
	err := errors.Join(protocol.ValidateName("runtime", runtime), f.Args.Compact())
	call := client.Call{Runtime: runtime, Method: f.Method, Args: []byte(f.Args)}
	if f.Target != "" {
		target, targetErr := protocol.ParseHexadecimal("target", f.Target)
		call.Target, err = target[:], errors.Join(err, targetErr)
	}
	return call, errors.Join(err, protocol.CheckSize("args", len(call.Args), protocol.MaxTransactionBytes))
}

// HashCall identifies the content of a call.
func HashCall(call client.Call) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%x %x %x %s", call.Runtime, call.Method, call.Target, []byte(call.Args)))
}
