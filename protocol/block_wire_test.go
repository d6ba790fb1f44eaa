package protocol

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func buildBlockWithEveryField(t testing.TB) *pb.SignedBlock {
	precommit := &pb.Precommit{ValidatorIndex: 1, TimeUnixNs: -2, Signature: []byte("signature"), TimeOffsetS: 4}
	block := &pb.SignedBlock{
		Header: &pb.BlockHeader{Height: 7}, ConsensusRound: 2, PartCount: 3, PartsHash: []byte("hash"),
		Precommits: []*pb.Precommit{precommit, {}, {Signature: []byte("second")}},
		Recovery:   &pb.RecoveryCertificate{HasPrevotes: true, Signatures: [][]byte{[]byte("member"), {}}},
	}
	for _, message := range []protoreflect.Message{block.ProtoReflect(), precommit.ProtoReflect()} {
		fields := message.Descriptor().Fields()
		for index := range fields.Len() {
			require.True(t, message.Has(fields.Get(index)), "add %s here and to block_wire.go", fields.Get(index).Name())
		}
	}
	return block
}

func FuzzFeedBlockDecodesAsWithTheGeneralDecoder(f *testing.F) {
	block := buildBlockWithEveryField(f)
	encodedBlock := Marshal(&pb.FeedBlock{Block: block})
	require.NotNil(f, readBlockField(encodedBlock))
	commitments := Marshal(&pb.FeedBlock{Commitments: []*pb.IncludedCommitment{{LedgerTransaction: []byte{1}}}})
	f.Add(slices.Concat(encodedBlock, encodedBlock))
	valid := slices.Concat(commitments, encodedBlock, commitments)
	for index := range valid {
		altered := bytes.Clone(valid)
		altered[index] ^= 0x48
		f.Add(altered)
		f.Add(valid[:index+1])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := &pb.FeedBlock{}
		expectedErr := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, expected)
		decoded := &pb.FeedBlock{}
		buffer := bytes.Clone(encoded)
		err := Unmarshal(buffer, decoded)
		clear(buffer)
		require.Equal(t, expectedErr == nil, err == nil)
		require.True(t, err != nil || proto.Equal(expected, decoded))
		require.True(t, err != nil || bytes.Equal(Marshal(expected.Block), MarshalBlock(expected.Block)))
	})
}

func TestClonedBlockSharesNothingAndHasNoUnknownFields(t *testing.T) {
	block := buildBlockWithEveryField(t)
	for _, message := range []proto.Message{block, block.Header, block.Precommits[0], block.Recovery} {
		message.ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	}
	clone := CloneBlock(block)
	clear(block.PartsHash)
	clear(block.Recovery.Signatures[0])
	clear(block.Precommits[0].Signature)
	require.True(t, proto.Equal(buildBlockWithEveryField(t), clone))
}
