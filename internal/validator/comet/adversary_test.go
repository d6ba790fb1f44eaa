package comet

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	consensuspb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// must panics, because the goroutines of a validator cannot end a test.
func must[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

// signVote returns a copy of template that n has signed, without its Signer.
func (n *node) signVote(template cometpb.Vote, validatorIndex int) *cometpb.Vote {
	key := convertPrivateKey(n.keys.Consensus)
	template.ValidatorAddress = key.PubKey().Address()
	template.ValidatorIndex = int32(validatorIndex)
	template.Signature = must(key.Sign(types.VoteSignBytes(testChainID, &template)))
	return &template
}

// signProposal returns a copy of template for the encoded block.
func (n *node) signProposal(template types.Proposal, encodedBlock []byte) (*types.Proposal, *types.PartSet) {
	return n.signParts(template, types.NewPartSetFromData(encodedBlock, types.BlockPartSizeBytes))
}

// signParts returns a copy of template for the block in parts.
func (n *node) signParts(template types.Proposal, parts *types.PartSet) (*types.Proposal, *types.PartSet) {
	encodedBlock := must(io.ReadAll(parts.GetReader()))
	template.BlockID = types.BlockID{Hash: must(decodeBlock(encodedBlock)).Hash(), PartSetHeader: parts.Header()}
	template.Signature = must(convertPrivateKey(n.keys.Consensus).Sign(types.ProposalSignBytes(testChainID, template.ToProto())))
	return &template, parts
}

// sendGossip drops the envelopes if the nodes have no link.
func sendGossip(from, to *node, envelopes ...p2p.Envelope) {
	sender := from.process.Load()
	if sender == nil {
		return
	}
	if peer := sender.findPeer(to); peer != nil {
		for _, envelope := range envelopes {
			peer.(*memoryPeer).sendCopy(envelope)
		}
	}
}

func wrapVote(vote *cometpb.Vote) p2p.Envelope {
	return p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &consensuspb.Vote{Vote: vote}}
}

func wrapMajorityClaim(vote *cometpb.Vote) p2p.Envelope {
	claim := &consensuspb.VoteSetMaj23{Height: vote.Height, Round: vote.Round, Type: vote.Type, BlockID: vote.BlockID}
	return p2p.Envelope{ChannelID: consensus.StateChannel, Message: claim}
}

// blockVariants return other bytes for a block, with the same hash. They may modify their argument.
var blockVariants = []struct {
	name   string
	encode func(*types.Block) []byte
}{
	{"last commit's round", func(block *types.Block) []byte {
		block.LastCommit.Round++
		return must(encodeBlock(block))
	}},
	{"last commit's block ID", func(block *types.Block) []byte {
		block.LastCommit.BlockID.PartSetHeader.Total++
		return must(encodeBlock(block))
	}},
	{"unknown field", func(block *types.Block) []byte {
		return append(protowire.AppendTag(must(encodeBlock(block)), 15, protowire.VarintType), 1)
	}},
	{"repeated empty field", func(block *types.Block) []byte {
		return append(protowire.AppendTag(must(encodeBlock(block)), 2, protowire.BytesType), 0)
	}},
}

// supportVote makes each Byzantine validator agree with an honest vote, toward its signer only. With a
// majority claim, that vote counts although it follows a conflicting one.
func (s *simulation) supportVote(voter *node, vote *cometpb.Vote) {
	for index, member := range s.listMembers(vote.Height) {
		if !member.isByzantine || !s.random.drawChance(s.supportPercent) {
			continue
		}
		if len(vote.BlockID.Hash) > 0 && s.random.drawChance(s.claimPercent) {
			decoy := *vote
			decoy.BlockID = cometpb.BlockID{}
			sendGossip(member, voter, wrapVote(member.signVote(decoy, index)), wrapMajorityClaim(vote))
		}
		matching := *vote
		if s.random.drawChance(10) {
			matching.Timestamp = matching.Timestamp.Add(24 * time.Hour)
		}
		sendGossip(member, voter, wrapVote(member.signVote(matching, index)))
	}
}

// alterByzantineBatch changes what the Engine of a Byzantine validator pushes, also as a hub.
func (s *simulation) alterByzantineBatch(from, to *node, batch *pb.ConsensusBatch) *pb.ConsensusBatch {
	if !from.isByzantine || to.isByzantine {
		return batch
	}
	altered := &pb.ConsensusBatch{Forward: batch.Forward}
	for _, message := range batch.Messages {
		switch {
		case message.GetProposal().GetProposer() == from.name:
			message = s.alterProposal(from, to, message)
		case s.random.drawChance(s.omissionPercent):
			message = nil
		case message.GetVote() != nil && s.random.drawChance(s.corruptionPercent):
			message = proto.CloneOf(message)
			message.GetVote()[s.random.drawIndex(len(message.GetVote()))] ^= 1 << s.random.drawIndex(8)
		}
		if message != nil {
			altered.Messages = append(altered.Messages, message)
		}
	}
	if s.random.drawChance(s.corruptionPercent) {
		slices.Reverse(altered.Messages)
	}
	return altered
}

// alterProposal returns nil if it withholds the proposal, or has sent one by gossip instead.
func (s *simulation) alterProposal(from, to *node, message *pb.ConsensusMessage) *pb.ConsensusMessage {
	sender := from.process.Load()
	if sender == nil || !s.random.drawChance(s.proposalFaultPercent) {
		return message
	}
	original := must(decodeProposal(message.GetProposal().Proposal))
	originalParts, err := sender.engine.pusher.expandBlock(sender.ctx, message.GetProposal(), original.BlockID)
	if err != nil || !s.random.drawChance(s.secondBlockPercent) {
		return nil
	}
	var buffer bytes.Buffer
	must(buffer.ReadFrom(originalParts.GetReader()))
	encoded := s.encodeSecondBlock(must(decodeBlock(buffer.Bytes())))
	proposal, parts := from.signProposal(*original, encoded)
	if s.random.drawChance(50) {
		return wrapProposal(must(sender.engine.pusher.compactProposal(proposal, encoded)))
	}
	sendGossip(from, to, p2p.Envelope{ChannelID: consensus.DataChannel, Message: &consensuspb.Proposal{Proposal: *proposal.ToProto()}})
	for index := range int(parts.Total()) {
		part := &consensuspb.BlockPart{Height: proposal.Height, Round: proposal.Round, Part: *must(parts.GetPart(index).ToProto())}
		sendGossip(from, to, p2p.Envelope{ChannelID: consensus.DataChannel, Message: part})
	}
	return nil
}

// encodeSecondBlock returns a variant of block, or a block with other transactions.
func (s *simulation) encodeSecondBlock(block *types.Block) []byte {
	if s.random.drawChance(50) {
		return blockVariants[s.random.drawIndex(len(blockVariants))].encode(block)
	}
	other := &types.Block{Header: block.Header, Data: types.Data{Txs: types.Txs{[]byte("equivocation")}}, LastCommit: block.LastCommit}
	other.DataHash = other.Data.Hash()
	return must(encodeBlock(other))
}
