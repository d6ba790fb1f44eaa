package verify

import (
	"encoding/hex"
	"encoding/json"
	"unicode/utf8"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// CallReport is the JSON form of what a transaction has asked for. ArgsBase64 replaces Args that are not JSON.
type CallReport struct {
	Method     string          `json:"method"`
	Args       json.RawMessage `json:"args,omitempty"`
	ArgsBase64 []byte          `json:"args_base64,omitempty"`
	Target     string          `json:"target,omitempty"`
}

// EntryReport is a row of the application at the transaction's position in its round. Key is in its text form.
// ValueBase64 replaces a Value that is not JSON.
type EntryReport struct {
	Key         string          `json:"key"`
	Found       bool            `json:"found"`
	Value       json.RawMessage `json:"value,omitempty"`
	ValueBase64 []byte          `json:"value_base64,omitempty"`
}

func newCallReport(body *pb.TransactionBody) *CallReport {
	if body == nil {
		return nil
	}
	report := &CallReport{Method: body.Method, Target: hex.EncodeToString(body.Target)}
	report.Args, report.ArgsBase64 = selectJSONForm(body.Args)
	return report
}

func newEntryReport(entry *pb.OutcomeEntry) *EntryReport {
	if entry == nil {
		return nil
	}
	report := &EntryReport{Key: protocol.FormatKey(string(entry.Key)), Found: entry.Found}
	report.Value, report.ValueBase64 = selectJSONForm(entry.Value)
	return report
}

func selectJSONForm(content []byte) (document json.RawMessage, otherBytes []byte) {
	if utf8.Valid(content) && json.Valid(content) {
		return content, nil
	}
	return nil, content
}
