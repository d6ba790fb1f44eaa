package broadcast

import (
	"slices"
	"sync"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/maren-ledger/maren/protocol"
)

const maxVerifiedSignatures = 8 * protocol.MaxValidators

func decodeVote(encoded []byte) (*types.Vote, error) {
	var decoded cmtproto.Vote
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

func (p *Path) receiveVotes(sender *peer, votes []*types.Vote) {
	for _, vote := range votes {
		p.recordVoteHeight(sender, vote)
	}
	// After a quorum, the remaining third would only cost signature checks.
	height, precommitted := p.pacer.getPosition().height, *p.precommitted.Load()
	votes = slices.DeleteFunc(votes, func(vote *types.Vote) bool {
		return vote.Height < height || vote.Type == cmtproto.PrevoteType && precommitted == position{vote.Height, vote.Round}
	})
	p.verifyVotes(votes)
	for _, vote := range votes {
		// Consensus keeps the votes of later rounds itself.
		p.deliverAt(sender, position{height: vote.Height}, 0, func() { p.deliverVote(sender, vote) })
	}
}

// recordVoteHeight lets a hub neither lower another validator's height nor raise it for long.
func (p *Path) recordVoteHeight(sender *peer, vote *types.Vote) {
	if voter := p.peers.getIndex().byAddress[string(vote.ValidatorAddress)]; voter == sender {
		voter.height.Store(vote.Height)
	} else if voter != nil {
		voter.height.Store(max(voter.height.Load(), min(vote.Height, p.pacer.getPosition().height+2)))
	}
}

func (p *Path) deliverVote(sender *peer, vote *types.Vote) {
	_, _ = p.consensus.AddVote(vote, p2p.ID(sender.name)) // It only queues.
}

// verifyVotes checks in one batch what consensus would soon check one by one on its own goroutine.
func (p *Path) verifyVotes(votes []*types.Vote) {
	var (
		batch      protocol.SignatureBatch
		signatures []signedMessage
	)
	keys, height := p.peers.getIndex().consensusKeys, p.pacer.getPosition().height
	for _, vote := range votes {
		if key := keys[string(vote.ValidatorAddress)]; key != nil && vote.Height <= height+1 {
			message := types.VoteSignBytes(p.chainID, vote.ToProto())
			batch.AddMessage(key, message, vote.Signature)
			signatures = append(signatures, signedMessage{string(key), string(message), string(vote.Signature)})
		}
	}
	_, valid := batch.Verify()
	for index, signature := range signatures {
		if valid[index] {
			p.verified.add(signature)
		}
	}
}

// installVerifiedSignatures replaces the empty vote sets of a new height with ones whose keys know the
// results of verifyVotes. It must run on the goroutine of consensus, before that adds a vote.
func (p *Path) installVerifiedSignatures() {
	validators := p.consensus.Validators.Copy()
	for _, validator := range validators.Validators {
		validator.PubKey = cachingKey{validator.PubKey, &p.verified}
	}
	p.consensus.Votes = cstypes.NewHeightVoteSet(p.chainID, p.consensus.Height, validators)
}

// cachingKey gives the verdicts of its PubKey, since batch and single verification both follow ZIP-215.
type cachingKey struct {
	crypto.PubKey
	verified *signatureSet
}

func (k cachingKey) VerifySignature(message, signature []byte) bool {
	return k.verified.contains(signedMessage{string(k.Bytes()), string(message), string(signature)}) || k.PubKey.VerifySignature(message, signature)
}

type signedMessage struct{ key, message, signature string }

// signatureSet holds recent valid signatures.
type signatureSet struct {
	mutex   sync.Mutex
	members map[signedMessage]bool
}

func (s *signatureSet) add(member signedMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.members == nil || len(s.members) == maxVerifiedSignatures {
		s.members = map[signedMessage]bool{}
	}
	s.members[member] = true
}

func (s *signatureSet) contains(member signedMessage) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.members[member]
}
