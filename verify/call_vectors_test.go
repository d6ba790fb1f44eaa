package verify_test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const callVectorsPath = "testdata/calls.json"

// callVectorFile is specified in docs/verification.md.
type callVectorFile struct {
	Genesis message[*pb.Genesis] `json:"genesis"`
	Vectors []callVector         `json:"vectors"`
}

type callVector struct {
	Name    string               `json:"name"`
	Receipt message[*pb.Receipt] `json:"receipt"`
	Valid   bool                 `json:"valid"`
	Method  string               `json:"method,omitempty"`
	Args    []byte               `json:"args,omitempty"`
	Entry   *entryVector         `json:"entry,omitempty"`
	// Events holds the names in the report.
	Events []string `json:"events,omitempty"`
}

type entryVector struct {
	Key   []byte `json:"key"`
	Found bool   `json:"found"`
	Value []byte `json:"value,omitempty"`
}

func generateCallVectors(t *testing.T) callVectorFile {
	c := newTestChain(t, ledgertest.Config{EditDescriptor: protocol.SetLatestVersions})
	file := callVectorFile{Genesis: wrapMessage(c.Genesis)}
	addCall := func(name string, transaction *protocol.Transaction, entry *entryVector, events ...string) *pb.Receipt {
		receipt := c.buildReceipt(c.FinalizeRound("kv", transaction), 0)
		receipt.TransactionBody = transaction.Signed.Body
		file.Vectors = append(file.Vectors, callVector{name, wrapMessage(receipt), true, transaction.Body.Method, transaction.Body.Args, entry, events})
		return receipt
	}
	put := addCall("call", c.signPut("a"), nil)
	body := proto.CloneOf(c.signPut("b").Body)
	body.Predecessor = &pb.Predecessor{TransactionId: c.signPut("a").ID[:], ExpiryUnixMs: body.ExpiryUnixMs}
	extended, err := c.Chain.Chain.DecodeTransaction("kv", c.Chain.Chain.SignMessage(c.AdminKey, protocol.DomainExtendedTransaction, body))
	require.NoError(t, err)
	addCall("extended call", extended, nil)
	addCall("arguments that are not JSON", c.SignCall("kv", "put", "{\xff"), nil)
	value := addCall("value", c.SignCall("kv", protocol.GetEntryMethod, `{"key":"YQ=="}`),
		&entryVector{Key: []byte("a"), Found: true, Value: []byte(`"value of a"`)})
	addCall("absent key", c.SignCall("kv", protocol.GetEntryMethod, `{"key":"/wA="}`), &entryVector{Key: []byte("\xff\x00")})
	addCall("markup", c.SignCall("kv", "<img src=x>", "{\"a\":\"<script>alert(1)</script>\u202e\",\"a\":2}"), nil)
	addCall("grant", c.SignCall("kv", "grant_role", `{"role":"auditor"}`), nil, protocol.RoleGrantedEvent)
	addCall("rejected read", c.SignCall("kv", protocol.GetEntryMethod, `{}`), nil)

	addInvalid := func(name string, receipt *pb.Receipt, edit func(*pb.Receipt)) {
		file.Vectors = append(file.Vectors, callVector{Name: name, Receipt: wrapMessage(editCopy(receipt, edit))})
	}
	addInvalid("altered arguments", put, func(r *pb.Receipt) {
		r.TransactionBody = bytes.Replace(r.TransactionBody, []byte("value of a"), []byte("value of b"), 1)
	})
	addInvalid("call of another receipt", put, func(r *pb.Receipt) { r.TransactionBody = value.TransactionBody })
	addInvalid("altered value", value, func(r *pb.Receipt) {
		r.Outcome = bytes.Replace(r.Outcome, []byte("value of a"), []byte("value of b"), 1)
	})
	addInvalid("added entry", put, func(r *pb.Receipt) {
		r.Outcome = append(r.Outcome, protocol.Marshal(&pb.Outcome{Entry: &pb.OutcomeEntry{Key: []byte("a")}})...)
	})
	return file
}

func TestPublishedCallVectors(t *testing.T) {
	if *rewriteVectors {
		encoded := bytes.ReplaceAll(encodeJSON(t, generateCallVectors(t)), []byte(`{"name":`), []byte("\n"+`{"name":`))
		require.NoError(t, os.WriteFile(callVectorsPath, append(encoded, '\n'), 0o644))
	}
	encoded, err := os.ReadFile(callVectorsPath)
	require.NoError(t, err)
	var published callVectorFile
	require.NoError(t, json.Unmarshal(encoded, &published))
	require.NotEmpty(t, published.Vectors)
	for _, file := range []callVectorFile{published, generateCallVectors(t)} {
		lightClient, err := verify.NewLightClient(file.Genesis.Value)
		require.NoError(t, err)
		for _, v := range file.Vectors {
			execution, err := lightClient.CheckReceipt(v.Receipt.Value)
			if require.Equal(t, v.Valid, err == nil, "%s: %v", v.Name, err); v.Valid {
				require.Equal(t, v.Method, execution.Call.Method, v.Name)
				require.Equal(t, v.Args, execution.Call.Args, v.Name)
				var entry *entryVector
				if proven := execution.Outcome.Entry; proven != nil {
					entry = &entryVector{proven.Key, proven.Found, proven.Value}
				}
				require.Equal(t, v.Entry, entry, v.Name)
				var events []string
				for _, event := range verify.NewReport(execution).Events {
					events = append(events, event.Name)
				}
				require.Equal(t, v.Events, events, v.Name)
				require.Contains(t, string(encodeJSON(t, verify.NewReport(execution))), `"call":{"method":`)
			}
		}
	}
}

func TestEveryAlteredByteOfACallOrAnEntryFailsWithItsCause(t *testing.T) {
	file := generateCallVectors(t)
	lightClient, err := verify.NewLightClient(file.Genesis.Value)
	require.NoError(t, err)
	receipt := file.Vectors[slices.IndexFunc(file.Vectors, func(v callVector) bool { return v.Name == "value" })].Receipt.Value
	for cause, field := range map[string][]byte{"transaction_body is not that of": receipt.TransactionBody, "outcome": receipt.Outcome} {
		for index := range field {
			field[index] ^= 1
			_, err := lightClient.CheckReceipt(receipt)
			require.ErrorContains(t, err, cause, "index=%d", index)
			field[index] ^= 1
		}
	}
}
