package api

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// buildProof has the size of one from 100 validators.
func buildProof(height uint64) *pb.RoundProof {
	block := &pb.SignedBlock{Header: &pb.BlockHeader{Height: height}}
	for index := range uint32(67) {
		block.Precommits = append(block.Precommits, &pb.Precommit{ValidatorIndex: index, TimeUnixNs: 1 << 60, Signature: make([]byte, protocol.SignatureSize)})
	}
	return &pb.RoundProof{Block: block, Commitment: &pb.IncludedCommitment{LedgerTransaction: make([]byte, 800)}}
}

func buildReceipt(requestID uint64, proof *pb.RoundProof) *pb.Response {
	return &pb.Response{Id: requestID, RoundProof: proof, Kind: &pb.Response_Outcome{Outcome: &pb.ProvenOutcome{Outcome: make([]byte, 200)}}}
}

func encodeResponses(t testing.TB, proofs *proofEncodings, resetsProofs bool, responses ...*pb.Response) transport.EncodedMessage {
	encoder := responsesEncoder{proofs: proofs, resetsProofs: resetsProofs}
	for _, response := range responses {
		encoder.addResponse(response)
	}
	message, err := encoder.encodeMessage()
	require.NoError(t, err)
	return message
}

func TestEncodedResponsesDecodeUnchangedAndShareTheirProofs(t *testing.T) {
	proofs, first, second := newCache[*pb.RoundProof, []byte](cachedProofCount), buildProof(1), buildProof(2)
	for _, resetsProofs := range []bool{false, true} {
		responses := []*pb.Response{{}, buildReceipt(1, first), buildReceipt(2, second), buildReceipt(3, nil), buildReceipt(4, &pb.RoundProof{})}
		expected, actual := proto.Clone(&pb.Responses{Responses: responses, ResetsProofs: resetsProofs}), &pb.Responses{}
		require.NoError(t, proto.Unmarshal(bytes.Join(encodeResponses(t, proofs, resetsProofs, responses...), nil), actual))
		require.True(t, proto.Equal(expected, actual), "actual=%v", actual)
	}
	findProof := func() *byte { return &encodeResponses(t, proofs, false, buildReceipt(1, first))[1][0] }
	require.Same(t, findProof(), findProof())
}

// BenchmarkReceiptEncoding measures the message with one receipt of an occasional client:
//
//	go test -run '^$' -bench ReceiptEncoding -benchmem -cpu 1 ./internal/compute/api
func BenchmarkReceiptEncoding(b *testing.B) {
	proofs, proof := newCache[*pb.RoundProof, []byte](cachedProofCount), buildProof(1)
	b.Run("shared_proof", func(b *testing.B) {
		for b.Loop() {
			encodeResponses(b, proofs, false, buildReceipt(1, proof))
		}
	})
	b.Run("general_encoder", func(b *testing.B) {
		for b.Loop() {
			protocol.Marshal(&pb.Responses{Responses: []*pb.Response{buildReceipt(1, proof)}})
		}
	})
}
