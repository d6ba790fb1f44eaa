package client

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/protocol"
)

// interfaceVectors holds the encodings that all clients must share. The TypeScript tests read the same file.
type interfaceVectors struct {
	ChainID       string                              `json:"chain_id"`
	AccountSeed   hexBytes                            `json:"account_seed"`
	AccountSecret hexBytes                            `json:"account_secret"`
	CanonicalJSON []struct{ Input, Canonical string } `json:"canonical_json"`
	InvalidJSON   []string                            `json:"invalid_json"`
	Calls         []struct {
		Runtime, Method, Args string
		Target                hexBytes
		IdempotencyKey        string    `json:"idempotency_key"`
		KeyTime               time.Time `json:"key_time"`
		KeyHash               hexBytes  `json:"key_hash"`
		CallHash              hexBytes  `json:"call_hash"`
	}
	Keys []struct {
		Bytes hexBytes
		Text  string
	}
	Entries []struct {
		Key, Value hexBytes
		JSON       string
	}
	Cursors []struct {
		Runtime, Text string
		Round         uint64
		Index         uint32
		EventIndex    uint32 `json:"event_index"`
	}
	InvalidCursors []string `json:"invalid_cursors"`
}

type hexBytes []byte

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.DecodeString(string(text))
	return err
}

func readInterfaceVectors(t *testing.T) (vectors interfaceVectors) {
	encoded, err := os.ReadFile("testdata/interface_vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &vectors))
	return vectors
}

func TestCanonicalJSONVectors(t *testing.T) {
	vectors := readInterfaceVectors(t)
	require.NotEmpty(t, vectors.CanonicalJSON)
	for _, vector := range vectors.CanonicalJSON {
		canonical, err := protocol.CanonicalizeJSON([]byte(vector.Input))
		require.NoError(t, err, vector.Input)
		require.Equal(t, vector.Canonical, string(canonical))
	}
	require.NotEmpty(t, vectors.InvalidJSON)
	for _, input := range vectors.InvalidJSON {
		_, err := protocol.CanonicalizeJSON([]byte(input))
		require.Error(t, err, input)
	}
}

func TestIdempotencyHashVectors(t *testing.T) {
	vectors := readInterfaceVectors(t)
	signer := &Client{chain: protocol.NewChain(vectors.ChainID)}
	key := protocol.NewPrivateKey([protocol.SeedSize]byte(vectors.AccountSeed))
	require.Equal(t, protocol.AccountSecret(vectors.AccountSecret), signer.chain.DeriveAccountSecret(key))
	require.NotEmpty(t, vectors.Calls)
	for _, vector := range vectors.Calls {
		transaction, err := signer.SignTransaction(key, Call{
			Runtime: vector.Runtime, Method: vector.Method, Args: []byte(vector.Args), Target: vector.Target,
			IdempotencyKey: vector.IdempotencyKey, KeyTime: vector.KeyTime,
		})
		require.NoError(t, err)
		require.EqualValues(t, vector.KeyHash, transaction.Body.IdempotencyKey.KeyHash)
		require.EqualValues(t, vector.CallHash, transaction.Body.IdempotencyKey.CallHash)
	}
}

func TestKeyAndEntryVectors(t *testing.T) {
	vectors := readInterfaceVectors(t)
	require.NotEmpty(t, vectors.Keys)
	for _, vector := range vectors.Keys {
		require.Equal(t, vector.Text, protocol.FormatKey(string(vector.Bytes)))
		require.Equal(t, string(vector.Bytes), protocol.ParseKey(vector.Text))
	}
	require.NotEmpty(t, vectors.Entries)
	for _, vector := range vectors.Entries {
		require.Equal(t, vector.JSON, string(protocol.AppendEntryJSON(nil, vector.Key, vector.Value)))
		var entry Entry
		require.NoError(t, json.Unmarshal([]byte(vector.JSON), &entry))
		require.Equal(t, Entry{Key: string(vector.Key), Value: []byte(vector.Value)}, entry)
	}
}

func TestEveryEntrySurvivesItsJSONForm(t *testing.T) {
	fragments := rapid.SampledFrom([]string{"\ufffd", "a", "F", "0", "\xff", "\xef\xbf", "\x00", "ü", `"`, " ", "1"})
	drawBytes := func(t *rapid.T, label string) (joined string) {
		for _, fragment := range rapid.SliceOf(fragments).Draw(t, label) {
			joined += fragment
		}
		return joined
	}
	rapid.Check(t, func(t *rapid.T) {
		key := drawBytes(t, "key")
		value := drawBytes(t, "value")
		encoded := protocol.AppendEntryJSON(nil, []byte(key), []byte(value))
		require.True(t, utf8.Valid(encoded))
		parsedKey, parsedValue, err := protocol.ParseEntryJSON(encoded)
		require.NoError(t, err)
		require.Equal(t, key, string(parsedKey))
		require.Equal(t, value, string(parsedValue))
	})
}

func TestCursorVectors(t *testing.T) {
	vectors := readInterfaceVectors(t)
	require.NotEmpty(t, vectors.Cursors)
	for _, vector := range vectors.Cursors {
		stream := computeStreamID(protocol.NewChain(vectors.ChainID), vector.Runtime)
		expected := Cursor{Round: vector.Round, Index: vector.Index, EventIndex: vector.EventIndex, Stream: stream}
		require.Equal(t, vector.Text, expected.String())
		var parsed Cursor
		require.NoError(t, parsed.UnmarshalText([]byte(vector.Text)))
		require.Equal(t, expected, parsed)
	}
	require.NotEmpty(t, vectors.InvalidCursors)
	for _, text := range vectors.InvalidCursors {
		require.Error(t, new(Cursor).UnmarshalText([]byte(text)), text)
	}
}
