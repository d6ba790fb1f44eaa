package verify_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const vectorsPath = "testdata/vectors.json"

var rewriteVectors = flag.Bool("rewrite-vectors", false, "regenerate "+vectorsPath)

// message gives a protobuf message its protobuf JSON form inside an encoding/json document.
type message[Pointer proto.Message] struct{ Value Pointer }

func wrapMessage[Pointer proto.Message](value Pointer) message[Pointer] {
	return message[Pointer]{value}
}

func (m message[Pointer]) MarshalJSON() ([]byte, error) { return protocol.EncodeJSON(m.Value) }

func (m *message[Pointer]) UnmarshalJSON(encoded []byte) error {
	m.Value = m.Value.ProtoReflect().Type().New().Interface().(Pointer)
	return protocol.DecodeJSON(encoded, m.Value)
}

// vectorFile and vector are specified in docs/verification.md.
type vectorFile struct {
	Genesis message[*pb.Genesis]              `json:"genesis"`
	Changes []message[*pb.ValidatorSetChange] `json:"validator_set_changes"`
	Vectors []vector                          `json:"vectors"`
}

type vector struct {
	Kind        string                       `json:"kind"`
	Name        string                       `json:"name"`
	Valid       bool                         `json:"valid"`
	Domain      string                       `json:"domain,omitzero"`
	Message     []byte                       `json:"message,omitzero"`
	PublicKey   []byte                       `json:"public_key,omitzero"`
	Signature   []byte                       `json:"signature,omitzero"`
	Seed        []byte                       `json:"seed,omitzero"`
	Body        message[*pb.TransactionBody] `json:"transaction_body,omitzero"`
	Credential  message[*pb.Credential]      `json:"credential,omitzero"`
	Receipt     message[*pb.Receipt]         `json:"receipt,omitzero"`
	Request     message[*pb.Request]         `json:"request,omitzero"`
	Response    message[*pb.Response]        `json:"response,omitzero"`
	NowUnixMs   int64                        `json:"now_unix_ms,omitzero"`
	Expected    json.RawMessage              `json:"expected,omitzero"`
	GoErrorText string                       `json:"go_error,omitzero"`
}

type object = map[string]any

func readVectors(t testing.TB) (*vectorFile, *verify.LightClient) {
	encoded, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	file := &vectorFile{}
	require.NoError(t, json.Unmarshal(encoded, file))
	return file, file.newLightClient(t)
}

func (f *vectorFile) newLightClient(t testing.TB) *verify.LightClient {
	lightClient := newLightClient(t, f.Genesis.Value)
	for _, change := range f.Changes {
		require.NoError(t, lightClient.AddValidatorSetChange(change.Value))
	}
	return lightClient
}

func newLightClient(t testing.TB, genesis *pb.Genesis) *verify.LightClient {
	lightClient, err := verify.NewLightClient(genesis)
	require.NoError(t, err)
	return lightClient
}

func (v vector) evaluateVector(lightClient *verify.LightClient) (object, error) {
	chain := lightClient.Chain()
	signBody := func(domain protocol.Domain, body proto.Message) (object, error) {
		signed := chain.SignMessage(protocol.NewPrivateKey([protocol.SeedSize]byte(v.Seed)), domain, body)
		hash := chain.Hash(domain, signed.Body)
		return object{"signed": wrapMessage(signed), "hash": hash[:]}, nil
	}
	switch v.Kind {
	case "hash":
		tag := sha256.Sum256([]byte("maren/v1/" + v.Domain + "\x00" + chain.ID()))
		hash := sha256.Sum256(slices.Concat(tag[:], v.Message))
		return object{"hash": hash[:]}, nil
	case "signature":
		if !protocol.VerifySignature(v.PublicKey, protocol.Hash(v.Message), v.Signature) {
			return nil, errors.New("invalid signature")
		}
		return object{}, nil
	case "transaction":
		return signBody(protocol.DomainTransaction, v.Body.Value)
	case "credential":
		return signBody(protocol.DomainCredential, v.Credential.Value)
	case "receipt":
		execution, err := lightClient.CheckReceipt(v.Receipt.Value)
		if err != nil {
			return nil, err
		}
		return object{
			"runtime": execution.Runtime, "round": execution.Round, "index": execution.Index, "height": execution.Height,
			"state_root": execution.StateRoot[:], "outcome": wrapMessage(execution.Outcome),
		}, nil
	}
	return v.evaluateResponse(lightClient)
}

func (v vector) evaluateResponse(lightClient *verify.LightClient) (object, error) {
	request, response := v.Request.Value, v.Response.Value
	round, err := lightClient.ResolveRound(response.RoundProof)
	if err != nil {
		return nil, err
	}
	switch v.Kind {
	case "read":
		result, keys := response.GetRead(), protocol.KeyRange{Start: request.GetRead().Start, End: request.GetRead().End}
		complete, err := round.CheckRead(verify.ReadQuery{Runtime: request.Runtime, Keys: keys, MinRound: request.MinRound}, result.GetProof())
		if err := cmp.Or(err, round.CheckFreshness(result.GetFreshness(), time.UnixMilli(v.NowUnixMs), protocol.DefaultMaxStaleness)); err != nil {
			return nil, err
		}
		entries := []object{}
		for _, row := range result.GetProof().GetRows() {
			entries = append(entries, object{"key": string(row.Key[1:]), "value": json.RawMessage(row.Value)})
		}
		return object{"entries": entries, "complete": complete}, nil
	case "non_execution":
		body := &pb.TransactionBody{}
		signed := request.GetSubmit().Transaction
		err := proto.Unmarshal(signed.Body, body)
		transaction := &protocol.Transaction{ID: lightClient.Chain().Hash(protocol.DomainTransaction, signed.Body), Body: body}
		return object{}, cmp.Or(err, round.CheckNonExecution(transaction, response.GetNonExecution()))
	case "outcome_page":
		page := response.GetOutcomes()
		return object{"outcomes": append([][]byte{}, page.GetOutcomes()...)}, lightClient.Chain().CheckOutcomePage(round.Header.Output, request.GetOutcomes().FirstIndex, page)
	}
	panic(fmt.Sprintf("unknown vector kind=%q", v.Kind))
}

func TestPublishedVectors(t *testing.T) {
	if *rewriteVectors {
		writeVectors(t)
	}
	file, sharedClient := readVectors(t)
	require.Greater(t, len(file.Vectors), 60)
	for _, v := range file.Vectors {
		t.Run(v.Kind+"/"+v.Name, func(t *testing.T) {
			// The verdict must not depend on which blocks are cached.
			for _, lightClient := range []*verify.LightClient{file.newLightClient(t), sharedClient} {
				actual, err := v.evaluateVector(lightClient)
				if !v.Valid {
					require.ErrorContains(t, err, v.GoErrorText)
					continue
				}
				require.NoError(t, err)
				require.JSONEq(t, string(v.Expected), string(encodeJSON(t, actual)))
			}
		})
	}
}

func encodeJSON(t testing.TB, value any) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}

// writeVectors puts each vector on its own line.
func writeVectors(t *testing.T) {
	file := generateVectors(t)
	for index, v := range file.Vectors {
		if v.Valid {
			expected, err := v.evaluateVector(file.newLightClient(t))
			require.NoError(t, err, v.Name)
			file.Vectors[index].Expected = encodeJSON(t, expected)
		}
	}
	encoded := bytes.ReplaceAll(encodeJSON(t, file), []byte(`{"kind":`), []byte("\n"+`{"kind":`))
	require.NoError(t, os.WriteFile(vectorsPath, append(encoded, '\n'), 0o644))
}
