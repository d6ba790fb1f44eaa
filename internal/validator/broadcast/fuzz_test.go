package broadcast

import (
	"context"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// FuzzPushedMessage checks that a message is either refused or held, and never panics the receiver.
func FuzzPushedMessage(f *testing.F) {
	encodeMessage := func(message interface{ Marshal() ([]byte, error) }) []byte {
		encoded, err := message.Marshal()
		require.NoError(f, err)
		return encoded
	}
	block, signature := encodeMessage(&cmtproto.Block{}), make([]byte, 64)
	blockID := types.BlockID{Hash: make([]byte, 32), PartSetHeader: types.NewPartSetFromData(block, types.BlockPartSizeBytes).Header()}
	f.Add(encodeMessage(&cmtproto.Proposal{Type: cmtproto.ProposalType, Height: 1, PolRound: -1, BlockID: blockID.ToProto(), Signature: signature}), block, []byte{})
	f.Add(encodeMessage(&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1, ValidatorAddress: make([]byte, 20), Signature: signature}), block, []byte{1})
	f.Fuzz(func(t *testing.T, signed, block, transactionIDs []byte) {
		path, sender := New(Options{GetRegistry: func() *protocol.Registry { return &protocol.Registry{} }}), &peer{}
		ctx, cancel := context.WithTimeout(t.Context(), 2*pollsBeforeFetch*transactionPollInterval)
		defer cancel()
		vote, voteErr := decodeVote(signed)
		if voteErr == nil {
			path.receiveVotes(sender, []*types.Vote{vote})
			require.NotEmpty(t, types.VoteSignBytes("test", vote.ToProto()))
		}
		proposalErr := path.receiveProposal(ctx, sender, &pb.CompactProposal{Proposal: signed, Block: block, TransactionIds: transactionIDs})
		require.Equal(t, voteErr == nil || proposalErr == nil, len(sender.backlog.messages) > 0)
	})
}
