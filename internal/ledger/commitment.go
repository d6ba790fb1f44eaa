package ledger

import (
	"errors"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// commitment is the transaction that finalizes a round.
type commitment struct {
	hashedHeader
	message *pb.Commitment
	encoded []byte
}

func (d decoder) decodeCommitment(message *pb.Commitment, encoded []byte) (*commitment, error) {
	header := message.GetHeader()
	if err := protocol.ValidateHeader(header); err != nil {
		return nil, err
	}
	return &commitment{hashedHeader: hashedHeader{header, d.chain.HashHeader(header)}, message: message, encoded: encoded}, nil
}

// getPoolKey ignores the signers: any quorum finalizes the same round. It separates the epochs,
// so that a previous committee's expired forks cannot exclude the current committee's round.
func (c *commitment) getPoolKey() poolKey {
	input := c.header.Input
	return poolKey{
		group:   poolGroup{kind: kindCommitment, name: input.Runtime, epoch: input.Epoch, index: input.Round},
		variant: string(c.hash[:]),
	}
}

func (c *commitment) check(t *transition) (verificationTask, error) {
	committee, err := c.checkAgainstRuntime(t.loadRuntime(c.header.Input.Runtime))
	if err != nil {
		return verificationTask{}, c.wrapError(err)
	}
	voteHash := t.ledger.chain.HashVote(committee, c.hash)
	required := verificationTask{hash: voteHash, keys: make([][]byte, 0, committee.Quorum), signatures: c.message.Signatures}
	for seat := range protocol.SeatSet(c.message.SignerSeats).All() {
		required.keys = append(required.keys, protocol.GetSeat(committee, seat).NodeKey)
	}
	return required, nil
}

// checkAgainstRuntime accepts a commitment that is early: its parent may be unfinalized, and its
// committee not yet active. It returns that committee.
func (c *commitment) checkAgainstRuntime(runtime *runtimeState) (*pb.Committee, error) {
	if height := runtime.committees.RetiredHeight; height != 0 {
		return nil, fmt.Errorf("the runtime was retired at height=%d", height)
	}
	input, tip := c.header.Input, runtime.tip.header.GetInput()
	if err := protocol.CheckBounds("round", input.Round, tip.GetRound()+1, tip.GetRound()+protocol.MaxPooledRounds); err != nil {
		return nil, err
	}
	if err := c.checkAncestor(runtime.tip); err != nil {
		return nil, err
	}
	committees := runtime.committees
	if next := committees.Next; next != nil && next.Epoch == input.Epoch {
		committees = &pb.RuntimeCommittees{Current: next, Convictions: committees.Convictions}
	}
	return protocol.CheckCommitment(committees, c.message)
}

// checkAncestor checks that the round can descend from an earlier one.
func (c *commitment) checkAncestor(ancestor hashedHeader) error {
	input, earlier := c.header.Input, ancestor.header.GetInput()
	switch {
	case input.Epoch < earlier.GetEpoch():
		return fmt.Errorf("epoch=%d is below epoch=%d of round=%d", input.Epoch, earlier.GetEpoch(), earlier.GetRound())
	case input.TimeUnixMs < earlier.GetTimeUnixMs():
		return fmt.Errorf("time_unix_ms=%d is below time_unix_ms=%d of round=%d", input.TimeUnixMs, earlier.GetTimeUnixMs(), earlier.GetRound())
	case input.Round == earlier.GetRound()+1 && !ancestor.hash.Equal(input.ParentHash):
		return fmt.Errorf("parent_hash=%x, expected %s", input.ParentHash, ancestor.hash)
	}
	return nil
}

// checkPosition checks that the block can finalize the round directly after parent.
func (c *commitment) checkPosition(t *transition, parent hashedHeader) error {
	input := c.header.Input
	committees := t.loadRuntime(input.Runtime).committees
	expectedRound := parent.header.GetInput().GetRound() + 1
	switch {
	case input.Round != expectedRound:
		return fmt.Errorf("expected round=%d", expectedRound)
	case input.Epoch > t.summary.Epoch:
		return fmt.Errorf("epoch=%d is not active in current_epoch=%d", input.Epoch, t.summary.Epoch)
	case input.Epoch < t.summary.Epoch && t.height > committees.HandoverEndHeight:
		return fmt.Errorf("committee of epoch=%d expired at handover_end_height=%d", input.Epoch, committees.HandoverEndHeight)
	case input.TimeUnixMs > t.timeUnixMs+protocol.MaxRoundTimeLead.Milliseconds():
		return fmt.Errorf("time_unix_ms=%d is more than max_round_time_lead=%s ahead of block_time_unix_ms=%d", input.TimeUnixMs, protocol.MaxRoundTimeLead, t.timeUnixMs)
	}
	return c.checkAncestor(parent)
}

func (c *commitment) include(t *transition) error {
	runtime := t.loadRuntime(c.header.Input.Runtime)
	if t.transactionCount > len(t.result.Rounds) {
		return c.wrapError(errors.New("commitments must precede all other transactions"))
	}
	if runtime.roundCount >= protocol.MaxPipelineDepth {
		return c.wrapError(fmt.Errorf("block already has max_pipeline_depth=%d rounds of the runtime", protocol.MaxPipelineDepth))
	}
	if err := c.checkPosition(t, runtime.tip); err != nil {
		return c.wrapError(err)
	}
	t.finalizeRound(runtime, c)
	return nil
}

func (c *commitment) wrapError(cause error) error {
	return fmt.Errorf("commitment of runtime=%q round=%d: %w", c.header.Input.Runtime, c.header.Input.Round, cause)
}
