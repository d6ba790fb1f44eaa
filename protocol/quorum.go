package protocol

import (
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// ListSeats returns the member of each seat: the primaries, the backups, and then the reserve seats.
func ListSeats(committee *pb.Committee) []*pb.Member {
	return slices.Concat(committee.GetMembers(), committee.GetReserveMembers())
}

// IsQuorum reports whether the signatures of seats, which must be active, suffice. They do if as many are
// primaries or backups as there are primaries, or if they are the same share of all seats.
func IsQuorum(committee *pb.Committee, seats SeatSet) bool {
	memberCount, quorum := len(committee.GetMembers()), int(committee.GetQuorum())
	if memberCount == 0 {
		return false
	}
	seatCount := memberCount + len(committee.ReserveMembers)
	return (seats&(1<<memberCount-1)).Len() >= quorum || seats.Len()*memberCount >= seatCount*quorum
}
