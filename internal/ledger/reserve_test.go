package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/protocol"
)

// newReserveFixture has 3+2 members and three reserve seats, so that any five seats are a quorum.
func newReserveFixture(t *testing.T) *fixture {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 8})
	require.Len(t, f.getCommittee().ReserveMembers, 3)
	return f
}

func TestExactlyThreeMembersOrFiveOfAllSeatsFinalize(t *testing.T) {
	f := newReserveFixture(t)
	committee := f.getCommittee()
	header := f.BuildHeader("kv", committee, nil, f.Time, "round")
	for signers := protocol.SeatSet(1); signers < 1<<8; signers++ {
		commitment := f.SignCommitment(committee, header, slices.Collect(signers.All())...)
		memberCount := (signers & 0b11111).Len()
		if memberCount == 3 && signers.Len() == 3 || memberCount < 3 && signers.Len() == 5 {
			require.Len(t, f.forkChain(t).commitBlock(commitment).Rounds, 1)
		} else {
			f.requireInvalidBlock("signer_count=", commitment)
		}
	}
}

func TestReserveSeatCannotPropose(t *testing.T) {
	f := newReserveFixture(t)
	header := f.BuildHeader("kv", f.getCommittee(), nil, f.Time, "round")
	header.Input.ProposerSeat = 5
	f.requireInvalidBlock("proposer_seat=5", f.SignCommitment(f.getCommittee(), header))
}

func TestReserveSeatsAreConvictedAndRevokedLikeMembers(t *testing.T) {
	f := newReserveFixture(t)
	committee := f.getCommittee()
	f.commitBlock(f.SignEvidence(committee, f.finalizeRound(), 5))
	f.commitBlock(f.signUpdate(committee.ReserveMembers[1].Node, ledger.NodeKeys{Node: f.DeriveKey("new")}))
	require.EqualValues(t, 0b10011111, protocol.FindActiveSeats(f.ReadCommittees("kv"), f.getCommittee()))
}

func TestRiskCountsBothQuorums(t *testing.T) {
	f := newReserveFixture(t)
	ranges := ledger.GetSealRanges(1)
	risks, err := ledger.EstimateRisk(f.Chain, 1, slices.Concat(f.listRows(ranges[0]), f.listRows(ranges[1])), "kv")
	require.NoError(t, err)
	require.Zero(t, risks[2].Stall)
	require.Positive(t, risks[3].Stall)
	require.Less(t, risks[3].WrongResult, 1.0)
	require.InDelta(t, 1, risks[4].WrongResult, 0)
}
