package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func listWireSamples() [][]byte {
	signed := &pb.Signed{Body: []byte("body"), Signature: []byte("signature")}
	return [][]byte{
		Marshal(&pb.TransactionBody{
			Runtime: "kv", Account: []byte("a"), Nonce: []byte("n"), ExpiryUnixMs: -300, Method: "put",
			Args: []byte("{}"), Target: []byte("t"),
			IdempotencyKey: &pb.IdempotencyKey{KeyHash: []byte("k"), CallHash: []byte("c"), FirstAttemptUnixMs: 1},
			Predecessor:    &pb.Predecessor{TransactionId: []byte("p"), ExpiryUnixMs: 2},
		}),
		Marshal(&pb.Batch{Transactions: []*pb.Signed{signed, {}, signed}, Entropy: []byte("entropy")}),
		Marshal(&pb.Outcome{
			TransactionId: []byte("i"), Account: []byte("a"), Result: []byte("1"), Error: "e", Salt: []byte("s"), Cost: 300,
			Events: []*pb.Event{{Name: "first"}, {Name: "second", Data: []byte("2")}}, Repetition: &pb.Repetition{},
		}),
	}
}

func compareDecoders(t *testing.T, encoded []byte) {
	var body, expectedBody pb.TransactionBody
	err := unmarshalBody(encoded, "kv", &body)
	require.Equal(t, proto.Unmarshal(encoded, &expectedBody), err, "encoded=%x", encoded)
	require.True(t, err != nil || proto.Equal(&expectedBody, &body), "encoded=%x", encoded)

	var expectedBatch pb.Batch
	batch, err := unmarshalBatch(encoded)
	require.Equal(t, Unmarshal(encoded, &expectedBatch), err, "encoded=%x", encoded)
	require.True(t, err != nil || proto.Equal(&expectedBatch, batch), "encoded=%x", encoded)

	var summary, outcome pb.Outcome
	err = unmarshalOutcomeSummary(encoded, &summary)
	if proto.Unmarshal(encoded, &outcome) == nil {
		require.NoError(t, err)
		require.Equal(t, outcome.TransactionId, summary.TransactionId)
		require.Equal(t, outcome.Account, summary.Account)
		require.Equal(t, outcome.Cost, summary.Cost)

		var decoded pb.Outcome
		require.NoError(t, new(eventDecoder).unmarshalOutcome(encoded, &decoded))
		selectFields := func(o *pb.Outcome) *pb.Outcome {
			return &pb.Outcome{TransactionId: o.TransactionId, Account: o.Account, Result: o.Result, Events: o.Events}
		}
		require.True(t, proto.Equal(selectFields(&outcome), selectFields(&decoded)), "encoded=%x", encoded)
	}
}

func TestOrderedDecodersAgreeWithTheGeneralOne(t *testing.T) {
	for _, sample := range listWireSamples() {
		for index := range sample {
			compareDecoders(t, sample[:index])
			compareDecoders(t, slices.Concat(sample[index:], sample))
			for value := range 256 {
				changed := slices.Clone(sample)
				changed[index] = byte(value)
				compareDecoders(t, changed)
			}
		}
	}
}

func FuzzOrderedDecoders(f *testing.F) {
	for _, sample := range listWireSamples() {
		f.Add(sample)
	}
	f.Fuzz(compareDecoders)
}
