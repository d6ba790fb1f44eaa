package protocol

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func buildConsensusBatch(voteCount, voteBytes, transactionCount, transactionBytes int) *pb.ConsensusBatch {
	vote := &pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Vote{Vote: bytes.Repeat([]byte{1}, voteBytes)}}
	transaction := &pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Transaction{Transaction: bytes.Repeat([]byte{2}, transactionBytes)}}
	return &pb.ConsensusBatch{Messages: slices.Concat(
		slices.Repeat([]*pb.ConsensusMessage{vote}, voteCount), slices.Repeat([]*pb.ConsensusMessage{transaction}, transactionCount),
	)}
}

func FuzzConsensusBatchDecodesAsWithTheGeneralDecoder(f *testing.F) {
	batch := buildConsensusBatch(2, 3, 2, 3)
	batch.Messages = append(batch.Messages,
		&pb.ConsensusMessage{}, &pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Vote{}},
		&pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Proposal{Proposal: &pb.CompactProposal{Block: []byte{3}, Proposer: "a"}}})
	batch.Forward, batch.BlockIntervalUs = true, 70_000
	valid := Marshal(batch)
	require.True(f, readConsensusBatch(valid, &pb.ConsensusBatch{}))
	f.Add(slices.Concat(valid, valid))
	for index := range valid {
		for _, mask := range []byte{0x01, 0x10, 0x48} {
			altered := bytes.Clone(valid)
			altered[index] ^= mask
			f.Add(altered)
		}
		f.Add(valid[:index+1])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := &pb.ConsensusBatch{}
		expectedErr := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, expected)
		decoded := &pb.ConsensusBatch{}
		buffer := bytes.Clone(encoded)
		err := Unmarshal(buffer, decoded)
		clear(buffer)
		require.Equal(t, expectedErr == nil, err == nil)
		require.True(t, err != nil || proto.Equal(expected, decoded))
	})
}

func BenchmarkDecodeConsensusBatch(b *testing.B) {
	encoded := Marshal(buildConsensusBatch(30, 180, 7, 900))
	b.ReportAllocs()
	for b.Loop() {
		if err := Unmarshal(encoded, &pb.ConsensusBatch{}); err != nil {
			b.Fatal(err)
		}
	}
}
