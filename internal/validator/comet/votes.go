package comet

import (
	"fmt"
	"sync"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/p2p"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/maren-ledger/maren/internal/validator/broadcast"
	"github.com/maren-ledger/maren/protocol"
)

const maxVerifiedSignatures = 8 * protocol.MaxValidators

func (p *pusher) ReceiveVotes(sender *broadcast.Peer, encodedVotes [][]byte) {
	height, precommitted := p.GetPosition().Height, *p.precommitted.Load()
	var votes []*types.Vote
	for _, encoded := range encodedVotes {
		vote, err := decodeVote(encoded)
		if err != nil {
			p.logger.Warn("pushed vote is malformed", "sender", sender.GetName(), "error", err)
			continue
		}
		if voter, _ := p.path.FindPeer(vote.ValidatorAddress); voter != nil {
			p.path.RecordVote(sender, voter, vote.Height)
		}
		// After a quorum, the remaining third would only cost signature checks.
		position := broadcast.Position{Height: vote.Height, Round: vote.Round}
		isRedundant := vote.Type == cometpb.PrevoteType && position == precommitted
		if vote.Height >= height && !isRedundant {
			votes = append(votes, vote)
		}
	}
	p.verifyVotes(votes)
	for _, vote := range votes {
		// Consensus keeps the votes of later rounds itself.
		p.path.DeliverAt(sender, broadcast.Position{Height: vote.Height}, 0, func() {
			_, _ = p.machine.AddVote(vote, p2p.ID(sender.GetName())) // It only queues.
		})
	}
}

// verifyVotes checks in one batch what consensus would soon check one by one on its own goroutine.
func (p *pusher) verifyVotes(votes []*types.Vote) {
	var (
		batch      protocol.SignatureBatch
		signatures []signedMessage
	)
	height := p.GetPosition().Height
	for _, vote := range votes {
		if _, key := p.path.FindPeer(vote.ValidatorAddress); key != nil && vote.Height <= height+1 {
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
func (p *pusher) installVerifiedSignatures() {
	validators := p.machine.Validators.Copy()
	for _, validator := range validators.Validators {
		validator.PubKey = cachingKey{validator.PubKey, &p.verified}
	}
	p.machine.Votes = cstypes.NewHeightVoteSet(p.chainID, p.machine.Height, validators)
}

// cachingKey gives the verdicts of its PubKey, since batch and single verification both follow ZIP-215.
type cachingKey struct {
	crypto.PubKey
	verified *signatureSet
}

func (k cachingKey) VerifySignature(message, signature []byte) bool {
	return k.verified.contains(signedMessage{string(k.Bytes()), string(message), string(signature)}) || k.PubKey.VerifySignature(message, signature)
}

// String keeps CometBFT's error for an invalid signature from printing the cache by reflection. That
// would iterate over its map without the lock, which ends the process if a vote is added meanwhile.
func (k cachingKey) String() string { return fmt.Sprint(k.PubKey) }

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
