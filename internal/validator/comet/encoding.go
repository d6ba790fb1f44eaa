package comet

import (
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func convertPrivateKey(key *protocol.PrivateKey) ed25519.PrivKey {
	seed := key.Seed()
	return slices.Concat(seed[:], key.PublicBytes())
}

func deriveAddress(consensusKey []byte) string { return string(ed25519.PubKey(consensusKey).Address()) }

func encodeVote(vote *cometpb.Vote) (*pb.ConsensusMessage, error) {
	encoded, err := vote.Marshal()
	return &pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Vote{Vote: encoded}}, err
}

func decodeVote(encoded []byte) (*types.Vote, error) {
	var decoded cometpb.Vote
	if err := decoded.Unmarshal(encoded); err != nil {
		return nil, err
	}
	// Extensions are off, and without them a vote has a small size.
	decoded.Extension, decoded.ExtensionSignature = nil, nil
	vote, err := types.VoteFromProto(&decoded)
	if err != nil {
		return nil, err
	}
	return vote, vote.ValidateBasic()
}

func decodeBlock(encoded []byte) (*types.Block, error) {
	var message cometpb.Block
	if err := message.Unmarshal(encoded); err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	return types.BlockFromProto(&message)
}

func encodeBlock(block *types.Block) ([]byte, error) {
	message, err := block.ToProto()
	if err != nil {
		return nil, err
	}
	return message.Marshal()
}

func splitBlock(encoded []byte, blockID types.BlockID) (*types.PartSet, error) {
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	if len(encoded) > protocol.MaxBlockBytes || !parts.HasHeader(blockID.PartSetHeader) {
		return nil, fmt.Errorf("block of size_bytes=%d does not match block_id=%v", len(encoded), blockID)
	}
	return parts, nil
}

// committedBlock holds a block with the parts that its commit names.
type committedBlock struct {
	block  *types.Block
	parts  *types.PartSet
	commit *types.Commit
}

// decodeCommittedBlock verifies no signature.
func decodeCommittedBlock(encodedBlock, encodedCommit []byte) (decoded committedBlock, err error) {
	var message cometpb.Commit
	if err := message.Unmarshal(encodedCommit); err != nil {
		return decoded, fmt.Errorf("decode commit: %w", err)
	}
	if decoded.commit, err = types.CommitFromProto(&message); err != nil {
		return decoded, err
	}
	if decoded.parts, err = splitBlock(encodedBlock, decoded.commit.BlockID); err != nil {
		return decoded, err
	}
	decoded.block, err = decodeBlock(encodedBlock)
	return decoded, err
}
