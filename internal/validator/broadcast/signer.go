package broadcast

import (
	"errors"
	"runtime"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// The wait for consensus to expose the block that it has just proposed spins at first. It normally ends
// with the round at the latest; the timeout covers a consensus that has stopped.
const (
	proposalSpinDuration = 200 * time.Millisecond
	proposalPollInterval = time.Millisecond
	proposalTimeout      = time.Minute
)

// pushingSigner sends what it has signed to every validator.
type pushingSigner struct {
	types.PrivValidator
	path *Path
}

func (s pushingSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	if vote.Type == cmtproto.PrevoteType {
		s.path.steps.endStep("proposal")
	} else {
		s.path.steps.endStep("prevotes")
	}
	if err := s.PrivValidator.SignVote(chainID, vote); err != nil {
		return err
	}
	s.path.steps.endStep("sign")
	if vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 {
		s.path.precommitted.Store(&position{vote.Height, vote.Round})
	}
	encoded, err := vote.Marshal()
	s.path.peers.getIndex().self.height.Store(vote.Height)
	s.path.broadcastMessage(&pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Vote{Vote: encoded}})
	// Consensus signs under its lock, so its fields are readable here.
	if vote.Type == cmtproto.PrevoteType && len(vote.BlockID.Hash) == 0 && s.path.pacer.shouldSkipRound(&s.path.consensus.RoundState) {
		// A nil precommit is safe at any time, so a skipped round need not wait for the prevotes.
		s.path.pacer.scheduleTimeout(timeout{Height: vote.Height, Round: vote.Round, Step: cstypes.RoundStepPrevoteWait})
	}
	if vote.Type == cmtproto.PrevoteType && vote.Round == 0 {
		s.path.nextProposer.Store(s.path.predictProposer(s.path.consensus.Validators.Copy(), vote.Height))
	}
	return err
}

// predictProposer advances the rotation of validators to the next one that will not be skipped.
func (p *Path) predictProposer(validators *types.ValidatorSet, height int64) *peer {
	for range maxSkippedRounds {
		validators.IncrementProposerPriority(1)
		if candidate := p.peers.getIndex().byAddress[string(validators.Proposer.Address)]; candidate != nil && !candidate.isSilent(height) {
			return candidate
		}
	}
	return nil
}

func (s pushingSigner) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := s.PrivValidator.SignProposal(chainID, proposal); err != nil {
		return err
	}
	go func(signed cmtproto.Proposal) {
		if err := s.path.pushProposal(&signed); err != nil {
			s.path.Logger.Debug("proposal not pushed", "height", signed.Height, "error", err)
		}
	}(*proposal)
	return nil
}

func (p *Path) pushProposal(proposal *cmtproto.Proposal) error {
	// Consensus releases its lock once between storing the block and validating it. A reader that is
	// waiting by then gets the block several milliseconds sooner, hence no sleep.
	for start := time.Now(); time.Since(start) < proposalTimeout; runtime.Gosched() {
		state := p.consensus.GetRoundState()
		if block := state.ProposalBlock; block.HashesTo(proposal.BlockID.Hash) {
			compact, err := p.compactProposal(proposal, block)
			if err == nil {
				p.broadcastMessage(&pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Proposal{Proposal: compact}})
			}
			return err
		}
		if (position{state.Height, state.Round}).compare(position{proposal.Height, proposal.Round}) > 0 {
			break
		}
		if time.Since(start) > proposalSpinDuration {
			time.Sleep(proposalPollInterval)
		}
	}
	return errors.New("consensus did not store the block")
}
