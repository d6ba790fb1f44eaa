package comet

import (
	"fmt"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/merkle"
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
	if err := protocol.CheckSize("block", len(encoded), protocol.MaxBlockBytes); err != nil {
		return nil, err
	}
	if hasEmptyLastPart(encoded, blockID.PartSetHeader) {
		return splitWithEmptyLastPart(encoded, blockID.PartSetHeader)
	}
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	if !parts.HasHeader(blockID.PartSetHeader) {
		return nil, fmt.Errorf("block of size_bytes=%d does not match block_id=%v", len(encoded), blockID)
	}
	return parts, nil
}

func hasEmptyLastPart(encoded []byte, header types.PartSetHeader) bool {
	return len(encoded) == (int(header.Total)-1)*int(types.BlockPartSizeBytes)
}

// splitWithEmptyLastPart rebuilds a variant that validators of the first release can commit.
func splitWithEmptyLastPart(encoded []byte, header types.PartSetHeader) (*types.PartSet, error) {
	contents := append(slices.Collect(slices.Chunk(encoded, int(types.BlockPartSizeBytes))), nil)
	_, proofs := merkle.ProofsFromByteSlices(contents)
	parts := types.NewPartSetFromHeader(header)
	for index, content := range contents {
		if _, err := parts.AddPart(&types.Part{Index: uint32(index), Bytes: content, Proof: *proofs[index]}); err != nil {
			return nil, fmt.Errorf("part_index=%d does not match part_set_header=%v: %w", index, header, err)
		}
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
