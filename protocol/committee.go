package protocol

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// SeatSet is a set of committee seats, encoded as in Commitment.signer_seats.
type SeatSet uint64

// Has reports whether the set contains seat.
func (s SeatSet) Has(seat uint32) bool { return s>>seat&1 == 1 }

// With returns the set with seat added.
func (s SeatSet) With(seat uint32) SeatSet { return s | 1<<seat }

// Without returns the set with seat removed.
func (s SeatSet) Without(seat uint32) SeatSet { return s &^ (1 << seat) }

// Len returns the number of seats.
func (s SeatSet) Len() int { return bits.OnesCount64(uint64(s)) }

// All yields the seats in ascending order.
func (s SeatSet) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(uint32(bits.TrailingZeros64(rest))) {
				return
			}
		}
	}
}

// FindCommittee returns the current or previous committee if it belongs to epoch, or nil.
func FindCommittee(committees *pb.RuntimeCommittees, epoch uint64) *pb.Committee {
	for _, committee := range []*pb.Committee{committees.GetCurrent(), committees.GetPrevious()} {
		if committee != nil && committee.Epoch == epoch {
			return committee
		}
	}
	return nil
}

// IsConvicted reports whether a node of the operator is convicted in the runtime.
func IsConvicted(committees *pb.RuntimeCommittees, operator string) bool {
	return slices.ContainsFunc(committees.GetConvictions(), func(conviction *pb.Conviction) bool {
		return conviction.Operator == operator
	})
}

// CanConvict reports whether evidence about the operator's vote in round would add a conviction. A
// reinstatement covers the rounds finalized before it, which end MaxPooledRounds below its through_round.
func CanConvict(committees *pb.RuntimeCommittees, operator string, round uint64) bool {
	return !IsConvicted(committees, operator) && !slices.ContainsFunc(committees.GetReinstatements(), func(reinstatement *pb.Reinstatement) bool {
		return reinstatement.Operator == operator && round+MaxPooledRounds <= reinstatement.ThroughRound
	})
}

// CountSeats returns the number of primaries, backups and reserve seats.
func CountSeats(committee *pb.Committee) uint32 {
	return uint32(len(committee.GetMembers()) + len(committee.GetReserveMembers()))
}

// GetSeat returns the holder of a seat below CountSeats.
func GetSeat(committee *pb.Committee, seat uint32) *pb.Member {
	if memberCount := uint32(len(committee.Members)); seat >= memberCount {
		return committee.ReserveMembers[seat-memberCount]
	}
	return committee.Members[seat]
}

// GetMemberSeats returns the seats of the primaries and backups. Only they may propose.
func GetMemberSeats(committee *pb.Committee) SeatSet { return 1<<len(committee.GetMembers()) - 1 }

// FindActiveSeats returns the seats of committee that may vote, including reserve seats.
func FindActiveSeats(committees *pb.RuntimeCommittees, committee *pb.Committee) SeatSet {
	var seats SeatSet
	for seat := range CountSeats(committee) {
		if !IsConvicted(committees, GetSeat(committee, seat).Operator) {
			seats = seats.With(seat)
		}
	}
	return seats &^ SeatSet(committee.GetRevokedSeats())
}

// FindActiveMembers returns the seats of committee that may propose.
func FindActiveMembers(committees *pb.RuntimeCommittees, committee *pb.Committee) SeatSet {
	return FindActiveSeats(committees, committee) & GetMemberSeats(committee)
}

// FindProposerSeat returns the current committee's proposer, given the latest finalized header
// (nil before round 1): the proposer of the epoch's last finalized round, at first seat 0, or
// the next active seat in cyclic order if that one is convicted or revoked.
func FindProposerSeat(committees *pb.RuntimeCommittees, tip *pb.RoundHeader) (seat uint32, found bool) {
	current := committees.GetCurrent()
	if input := tip.GetInput(); input.GetEpoch() == current.GetEpoch() {
		seat = input.GetProposerSeat()
	}
	active := FindActiveMembers(committees, current)
	seatCount := uint32(len(current.GetMembers()))
	for offset := range seatCount {
		if candidate := (seat + offset) % seatCount; active.Has(candidate) {
			return candidate, true
		}
	}
	return 0, false
}

// CheckInputCommittee checks that an input which passes ValidateInput names a known committee,
// its descriptor and an active proposer, and returns that committee.
func CheckInputCommittee(committees *pb.RuntimeCommittees, input *pb.RoundInput) (*pb.Committee, error) {
	committee := FindCommittee(committees, input.Epoch)
	switch {
	case committee == nil:
		return nil, fmt.Errorf("epoch=%d has no committee in current_epoch=%d", input.Epoch, committees.GetCurrent().GetEpoch())
	case !slices.Equal(input.DescriptorHash, committee.DescriptorHash):
		return nil, fmt.Errorf("descriptor_hash=%x, expected %x", input.DescriptorHash, committee.DescriptorHash)
	case !FindActiveMembers(committees, committee).Has(input.ProposerSeat):
		return nil, fmt.Errorf("proposer_seat=%d is out of range or convicted or revoked", input.ProposerSeat)
	}
	return committee, nil
}

// CheckCommitment checks everything about a commitment except its signatures and its position
// in the runtime's chain, and returns the committee that signed it.
func CheckCommitment(committees *pb.RuntimeCommittees, commitment *pb.Commitment) (*pb.Committee, error) {
	if err := ValidateHeader(commitment.GetHeader()); err != nil {
		return nil, err
	}
	committee, err := CheckInputCommittee(committees, commitment.Header.Input)
	if err != nil {
		return nil, err
	}
	signers := SeatSet(commitment.SignerSeats)
	if inactive := signers &^ FindActiveSeats(committees, committee); inactive != 0 {
		return nil, fmt.Errorf("signer seats %v are out of range or convicted or revoked", slices.Collect(inactive.All()))
	}
	if signers == 0 || signers != SelectQuorum(committee, signers) {
		return nil, explainWrongSigners(committee, signers)
	}
	return committee, CheckLength("signatures", commitment.Signatures, signers.Len()*SignatureSize)
}

func explainWrongSigners(committee *pb.Committee, signers SeatSet) error {
	switch {
	case HasMarginQuorum(committee):
		return fmt.Errorf("signer_count=%d with skipped_seat_count=%d, expected the first seats that reach margin=%d or reserve_quorum=%d",
			signers.Len(), FindSkippedSeats(signers).Len(), committee.Quorum, ComputeReserveQuorum(committee))
	case signers&^GetMemberSeats(committee) != 0:
		return fmt.Errorf("signer_count=%d includes reserve seats, expected reserve_quorum=%d with fewer than quorum=%d members",
			signers.Len(), ComputeReserveQuorum(committee), committee.Quorum)
	}
	return fmt.Errorf("signer_count=%d, expected quorum=%d", signers.Len(), committee.Quorum)
}

// AddCommitmentSignatures adds the votes of a commitment that passes CheckCommitment to batch.
func (c *Chain) AddCommitmentSignatures(batch *SignatureBatch, committee *pb.Committee, commitment *pb.Commitment) {
	voteHash := c.HashVote(committee, c.HashHeader(commitment.Header))
	signatures := commitment.Signatures
	for seat := range SeatSet(commitment.SignerSeats).All() {
		batch.Add(GetSeat(committee, seat).NodeKey, voteHash, signatures[:SignatureSize])
		signatures = signatures[SignatureSize:]
	}
}

// GetEpochEndTime returns the block time from which the epoch of a summary may end. Epoch 0 has no duration.
func GetEpochEndTime(summary *pb.LedgerSummary) time.Time {
	if summary.GetEpoch() == 0 {
		return time.UnixMilli(summary.GetEpochStartUnixMs())
	}
	durationMs, _ := GetEpochSchedule(summary)
	return time.UnixMilli(summary.GetEpochStartUnixMs() + durationMs)
}

// shortSealLeadMs is the time that a shortened epoch leaves the next committees to prepare their handovers.
const shortSealLeadMs = 3000

// GetEpochSchedule returns the duration and the seal lead of a summary's epoch.
func GetEpochSchedule(summary *pb.LedgerSummary) (durationMs, sealLeadMs int64) {
	durationMs, sealLeadMs = summary.GetParameters().GetEpochDurationMs(), summary.GetParameters().GetSealLeadMs()
	shortDurationMs := max(0, summary.GetShorteningUnixMs()-summary.GetEpochStartUnixMs()) + shortSealLeadMs
	if epoch := summary.GetEpoch(); epoch > 0 && epoch <= summary.LastShortEpoch && shortDurationMs < durationMs {
		return shortDurationMs, shortSealLeadMs
	}
	return durationMs, sealLeadMs
}
