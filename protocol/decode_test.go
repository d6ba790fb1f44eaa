package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestUnmarshalCountsElementsAtEveryDepth(t *testing.T) {
	// Each half has two messages besides its outcomes.
	half := &pb.StoredRound{Data: &pb.RoundData{Outcomes: slices.Repeat([][]byte{{1}}, protocol.MaxMessageElements/2-2)}}
	rounds, decoded := &pb.StoredRounds{Rounds: []*pb.StoredRound{half, half}}, &pb.StoredRounds{}
	require.NoError(t, protocol.Unmarshal(protocol.Marshal(rounds), decoded))
	require.True(t, proto.Equal(rounds, decoded))

	rounds.Rounds = append(rounds.Rounds, &pb.StoredRound{})
	require.ErrorContains(t, protocol.Unmarshal(protocol.Marshal(rounds), decoded), "exceeds max_message_elements=131072")
}

func FuzzUnmarshalBoundsElementsAfterAnyPrefix(f *testing.F) {
	excess := protocol.Marshal(&pb.Batch{Transactions: slices.Repeat([]*pb.Signed{{}}, protocol.MaxMessageElements+1)})
	// An unknown group, a known field of another wire type, and a truncated length.
	for _, prefix := range []string{"", "\x13\x14", "\x08\x01", "\x0a\xff"} {
		f.Add([]byte(prefix))
	}
	f.Fuzz(func(t *testing.T, prefix []byte) {
		batch := &pb.Batch{}
		_ = protocol.Unmarshal(slices.Concat(prefix, excess), batch)
		require.LessOrEqual(t, len(batch.Transactions), protocol.MaxMessageElements)
	})
}
