package idempotency

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/jsonl"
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
	if err := jsonl.CheckEncoding(encoded, "JSON"); err != nil {
		return err
	}
	return json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), into, json.RejectUnknownMembers(true))
}

// BuildCall removes the whitespace from args, which would only use up the size limit.
func (f CallFields) BuildCall(runtime string) (client.Call, error) {
	if f.Method == "" || f.Args.Kind() != '{' {
		return client.Call{}, errors.New(`expected the string "method" and the object "args"`)
	}
	if err := protocol.ValidateName("runtime", runtime); err != nil {
		return client.Call{}, err
	}
	if err := f.Args.Compact(); err != nil {
		return client.Call{}, err
	}
	call := client.Call{Runtime: runtime, Method: f.Method, Args: []byte(f.Args)}
	if f.Target != "" {
		target, err := protocol.ParseHexadecimal("target", f.Target)
		if err != nil {
			return client.Call{}, err
		}
		call.Target = target[:]
	}
	if err := protocol.CheckSize("method", len(call.Method), protocol.MaxMethodBytes); err != nil {
		return client.Call{}, err
	}
	return call, protocol.CheckSize("args", len(call.Args), protocol.MaxTransactionBytes)
}

// ParseFirstAttempt reads the time at which a caller first used an idempotency key, or that of a timed key.
func ParseFirstAttempt(parameter, text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || parsed.UnixMilli() <= 0 {
		return time.Time{}, fmt.Errorf("%s=%.80q is not a time in RFC 3339, such as 2027-01-31T09:30:00Z", parameter, text)
	}
	if time.Until(parsed) > protocol.MaxKeyTimeLead {
		return time.Time{}, fmt.Errorf("%s=%s is more than %v ahead of the local clock (clock skew)", parameter, text, protocol.MaxKeyTimeLead)
	}
	return parsed, nil
}
