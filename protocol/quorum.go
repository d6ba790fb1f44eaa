package protocol

import (
	"math/bits"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// MinMarginQuorumVersion is the first protocol version, and the first engine version, with the margin quorum.
const MinMarginQuorumVersion = 4

// ListSeats returns the member of each seat: the primaries, the backups, and then the reserve seats.
func ListSeats(committee *pb.Committee) []*pb.Member {
	return slices.Concat(committee.GetMembers(), committee.GetReserveMembers())
}

// SelectQuorumRule returns the rule of a committee whose election was sealed under protocolVersion. Earlier protocols
// accept any engine version in a descriptor, so that alone does not determine it. Without reserve seats both rules
// have the same quorums, and no seat needs to be called in rank order.
func SelectQuorumRule(committee *pb.Committee, protocolVersion uint32) pb.QuorumRule {
	if min(protocolVersion, committee.EngineVersion) < MinMarginQuorumVersion || len(committee.ReserveMembers) == 0 {
		return pb.QuorumRule_QUORUM_RULE_UNSPECIFIED
	}
	return pb.QuorumRule_QUORUM_RULE_MARGIN
}

// ComputeSafePrimarySize returns the fewest primaries with which less than a third of the hosts are never a quorum.
func ComputeSafePrimarySize(hostCount int) int { return (hostCount + 2) / 3 }

// HasMarginQuorum reports whether each seat that a quorum of the committee skips costs it one more vote.
func HasMarginQuorum(committee *pb.Committee) bool {
	return committee.GetQuorumRule() == pb.QuorumRule_QUORUM_RULE_MARGIN
}

// IsQuorum reports whether the signatures of seats, which must be active, suffice under the committee's
// pb.QuorumRule. Every superset of a quorum is one, and no quorum has fewer seats than there are primaries.
func IsQuorum(committee *pb.Committee, seats SeatSet) bool {
	memberCount, quorum := len(committee.GetMembers()), int(committee.GetQuorum())
	if memberCount == 0 {
		return false
	}
	hasReserveQuorum := seats.Len()*memberCount >= int(CountSeats(committee))*quorum
	hasEnoughMembers := (seats & GetMemberSeats(committee)).Len() >= quorum
	switch committee.QuorumRule {
	case pb.QuorumRule_QUORUM_RULE_UNSPECIFIED:
		return hasReserveQuorum || hasEnoughMembers
	case pb.QuorumRule_QUORUM_RULE_MARGIN:
		// With many reserve seats, the margin alone would admit coalitions that the earlier rule refuses.
		return hasReserveQuorum || hasEnoughMembers && reachesMargin(seats, quorum)
	}
	return false
}

// reachesMargin reports whether, up to one of seats, they exceed the skipped seats by margin.
func reachesMargin(seats SeatSet, margin int) bool {
	signerCount := 0
	for seat := range seats.All() {
		signerCount++
		if skippedCount := int(seat) + 1 - signerCount; signerCount >= margin+skippedCount {
			return true
		}
	}
	return false
}

// FindSkippedSeats returns the other seats that rank before the last of signers.
func FindSkippedSeats(signers SeatSet) SeatSet {
	return (1<<bits.Len64(uint64(signers)) - 1) &^ signers
}

// CanCertifyRounds reports whether seats are a quorum, and include one that may propose.
func CanCertifyRounds(committee *pb.Committee, seats SeatSet) bool {
	return seats&GetMemberSeats(committee) != 0 && IsQuorum(committee, seats)
}

// CountSpareSeats returns how many of seats may fail, whichever they are, so that the others still pass
// CanCertifyRounds. It returns -1 if seats do not pass it.
func CountSpareSeats(committee *pb.Committee, seats SeatSet) int {
	spareCount := -1
	// Under every rule, the loss of the best-ranked seat costs the most.
	for ; CanCertifyRounds(committee, seats); seats &= seats - 1 {
		spareCount++
	}
	return spareCount
}

// SelectQuorum returns the fewest best-ranked of seats that pass IsQuorum, or the empty set. Those are
// the signers of a commitment.
func SelectQuorum(committee *pb.Committee, seats SeatSet) (selected SeatSet) {
	for seat := range seats.All() {
		selected = selected.With(seat)
		if IsQuorum(committee, selected) {
			return selected
		}
	}
	return 0
}

// ComputeReserveQuorum returns how many seats pass IsQuorum whichever they are, or 0 if there are no seats.
func ComputeReserveQuorum(committee *pb.Committee) int {
	// The worst-ranked seats hold the fewest members.
	var seats SeatSet
	for seat := CountSeats(committee); seat > 0 && !IsQuorum(committee, seats); seat-- {
		seats = seats.With(seat - 1)
	}
	return seats.Len()
}
