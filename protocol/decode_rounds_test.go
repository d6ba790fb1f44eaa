package protocol

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestStoredRoundsDecodeAsWithTheLibraryAfterAnyChangeOfOneBit(t *testing.T) {
	round := &pb.StoredRound{
		Data: &pb.RoundData{
			Header: &pb.RoundHeader{Input: &pb.RoundInput{Round: 7}}, WriteLog: []byte("log"),
			Outcomes: [][]byte{[]byte("first"), {}, []byte("third")}, ApplicationWrites: &pb.ApplicationWrites{Encoded: []byte("writes")},
		},
		Proof: &pb.RoundProof{Block: &pb.SignedBlock{PartCount: 1}},
	}
	valid := Marshal(&pb.StoredRounds{Rounds: []*pb.StoredRound{round, {}, round}})
	for bit := range 8*len(valid) + 1 {
		encoded, expected, actual := slices.Clone(valid), &pb.StoredRounds{}, &pb.StoredRounds{Rounds: []*pb.StoredRound{round}}
		if bit < 8*len(valid) {
			encoded[bit/8] ^= 1 << (bit % 8)
		}
		expectedErr, err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, expected), Unmarshal(encoded, actual)
		// The transport reuses its buffer.
		clear(encoded)
		require.Equal(t, expectedErr == nil, err == nil, "bit=%d", bit)
		require.True(t, err != nil || proto.Equal(expected, actual), "bit=%d", bit)
	}
}
