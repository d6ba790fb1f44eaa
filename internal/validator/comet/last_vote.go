package comet

import (
	"github.com/cometbft/cometbft/libs/protoio"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// restoreLastPrevote gives consensus the prevote that the previous process signed last. A crash can
// lose it from the log, and the replay cannot sign it again if it now rejects that vote's block.
func (e *Engine) restoreLastPrevote() {
	signer := e.options.Signer
	vote := signer.decodeLastVote()
	state := e.machine.GetRoundState()
	if vote == nil || vote.Type != cometpb.PrevoteType || vote.Height != state.Height {
		return
	}
	vote.ValidatorIndex, _ = state.Validators.GetByAddress(vote.ValidatorAddress)
	if vote.ValidatorIndex < 0 || state.Votes.Prevotes(vote.Round).GetByIndex(vote.ValidatorIndex) != nil {
		return
	}
	if err := e.addOwnVote(vote); err != nil {
		e.options.Logger.Debug("last prevote not restored", "error", err)
	}
}

func (e *Engine) addOwnVote(vote *cometpb.Vote) error {
	if err := e.options.Signer.SignVote(e.options.Genesis.ChainId, vote); err != nil {
		return err
	}
	signed, err := types.VoteFromProto(vote)
	if err != nil {
		return err
	}
	_, err = e.machine.AddVote(signed, "")
	return err
}

// decodeLastVote returns the last signed message without its index and signature, or nil if it is no vote.
func (s *Signer) decodeLastVote() *cometpb.Vote {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.state.hasPosition() || s.state.Step == stepProposal {
		return nil
	}
	var signed cometpb.CanonicalVote
	if err := protoio.UnmarshalDelimited(s.state.Message, &signed); err != nil {
		return nil
	}
	vote := &cometpb.Vote{
		Type: signed.Type, Height: signed.Height, Round: int32(signed.Round), Timestamp: signed.Timestamp, ValidatorAddress: s.address,
	}
	if id := signed.BlockID; id != nil {
		vote.BlockID = cometpb.BlockID{Hash: id.Hash, PartSetHeader: cometpb.PartSetHeader(id.PartSetHeader)}
	}
	return vote
}
