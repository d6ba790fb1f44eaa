package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func newMarginFixture(t *testing.T, hostCount int, primarySize, backupSize uint32) *fixture {
	f := newFixture(t, ledgertest.Config{
		ComputeNodeCount: hostCount, PrimarySize: primarySize, BackupSize: backupSize, EditDescriptor: protocol.SetLatestVersions,
	})
	require.True(t, protocol.HasMarginQuorum(f.getCommittee()))
	return f
}

func buildHostsChange(hosts []string) *pb.GovernanceAction {
	return &pb.GovernanceAction{Kind: &pb.GovernanceAction_SetHosts{SetHosts: &pb.RuntimeHosts{Runtime: "kv", Hosts: hosts}}}
}

// buildRemoval returns the action that removes the operators of seats from the hosts.
func (f *fixture) buildRemoval(committee *pb.Committee, seats protocol.SeatSet) *pb.GovernanceAction {
	hosts := f.readRegistry().Runtimes["kv"].Hosts
	for seat := range seats.All() {
		hosts = slices.DeleteFunc(hosts, func(operator string) bool { return operator == protocol.GetSeat(committee, seat).Operator })
	}
	return buildHostsChange(hosts)
}

func TestOnlyTheSmallestMarginQuorumsFinalize(t *testing.T) {
	f := newMarginFixture(t, 8, 3, 2)
	committee := f.getCommittee()
	header := f.BuildHeader("kv", committee, nil, f.Time, "round")
	for signers := protocol.SeatSet(1); signers < 1<<8; signers++ {
		commitment := f.SignCommitment(committee, header, slices.Collect(signers.All())...)
		// Those are the first three, else four of the first five, and else any five.
		isValid := signers == 0b111
		if signers&0b111 != 0b111 {
			firstCount := (signers & 0b11111).Len()
			isValid = firstCount == 4 && signers.Len() == 4 || firstCount < 4 && signers.Len() == 5
		}
		if isValid {
			require.Len(t, f.forkChain(t).commitBlock(commitment).Rounds, 1)
		} else {
			f.requireInvalidBlock("skipped_seat_count=", commitment)
		}
	}
}

func TestMarginQuorumNeedsAnElectionOfProtocol4AndEngine4(t *testing.T) {
	setEngine3 := func(descriptor *pb.RuntimeDescriptor) { descriptor.EngineVersion = 3 }
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 8, EditDescriptor: setEngine3})
	require.False(t, protocol.HasMarginQuorum(f.getCommittee()))

	f = newFixture(t, ledgertest.Config{ComputeNodeCount: 5, EditDescriptor: protocol.SetLatestVersions})
	require.False(t, protocol.HasMarginQuorum(f.getCommittee()), "without reserve seats")

	// Protocol 3 accepts engine 4, and its verdicts on such a runtime's commitments must not change.
	f = newFixture(t, ledgertest.Config{ComputeNodeCount: 8, ProtocolVersion: 3, EditDescriptor: protocol.SetLatestVersions})
	f.upgradeProtocol()
	committee := f.getCommittee()
	require.EqualValues(t, 4, committee.EngineVersion)
	header := f.BuildHeader("kv", committee, nil, f.Time, "round")
	require.Len(t, f.commitBlock(f.SignCommitment(committee, header, 2, 3, 4)).Rounds, 1)

	f.advanceEpoch()
	f.advanceEpoch()
	header = f.BuildHeader("kv", f.getCommittee(), header, f.Time, "round")
	f.requireInvalidBlock("skipped_seat_count=2", f.SignCommitment(f.getCommittee(), header, 2, 3, 4))
}

func TestUpgradeRaisesTheSizesAtOnceAndTheVersionsOnceAllButTheBackupsHaveThem(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 25, PrimarySize: 7, BackupSize: 5})
	for _, node := range f.ComputeNodes {
		f.commitBlock(f.signVersions(node, &pb.SupportedVersions{ProtocolVersion: 3, EngineVersion: 3, ApplicationVersion: 2}))
	}
	f.enactProposal(f.buildUpgrade(func(descriptor *pb.RuntimeDescriptor) {
		protocol.SetLatestVersions(descriptor)
		descriptor.PrimarySize, descriptor.BackupSize = 9, 6
	}))
	latest := protocol.GetSupportedVersions(f.ReadSummary())
	for _, node := range f.ComputeNodes[:18] {
		f.commitBlock(f.signVersions(node, latest))
	}
	f.advanceEpoch()
	require.Zero(t, f.getCommittee().EngineVersion)
	require.EqualValues(t, 9, f.getCommittee().Quorum)
	require.Len(t, f.getCommittee().Members, 15)

	f.commitBlock(f.signVersions(f.ComputeNodes[18], latest))
	f.advanceEpoch()
	require.True(t, protocol.HasMarginQuorum(f.getCommittee()))
}

func TestProtocol3KeepsTheSizesAndTheThresholdOfNewVersions(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ComputeNodeCount: 25, PrimarySize: 7, BackupSize: 5, ProtocolVersion: 3})
	f.enactProposal(f.buildUpgrade(func(descriptor *pb.RuntimeDescriptor) {
		descriptor.EngineVersion, descriptor.PrimarySize, descriptor.BackupSize = 3, 9, 6
	}))
	f.declareReady(f.ComputeNodes[:14]...)
	f.advanceEpoch()
	require.EqualValues(t, 7, f.getCommittee().Quorum)
	f.declareReady(f.ComputeNodes[14])
	f.advanceEpoch()
	require.EqualValues(t, 3, f.getCommittee().EngineVersion)
}

func TestRemovalOfHostsMustLeaveAMarginQuorum(t *testing.T) {
	f := newMarginFixture(t, 25, 9, 6)
	// Ten members would remain, which the earlier rule accepts.
	const firstFive, lastSix protocol.SeatSet = 0b11111, 0b111111 << 19
	refused := f.buildProposal(f.buildRemoval(f.getCommittee(), firstFive|lastSix>>1))
	f.requireInvalidBlock("active_seat_count=14 would be below quorum=15", f.SignBallot("operator-0", refused))
	f.forkChain(t).enactProposal(f.buildRemoval(f.getCommittee(), firstFive|lastSix))
	f.enactProposal(f.buildRemoval(f.getCommittee(), 1<<10-1))
}

func TestRemovalThatMayCostTheSealedMarginQuorumWaitsForTheElection(t *testing.T) {
	f := newMarginFixture(t, 25, 9, 6)
	for _, member := range protocol.ListSeats(f.getCommittee())[:17] {
		f.declareReady(member.Node)
	}
	f.runToPhase(phaseRevealing)
	buildBallots := func(seats protocol.SeatSet) [][]byte {
		return f.signBallots(f.buildProposal(f.buildRemoval(f.getCommittee(), seats)))
	}
	// Of 17 ready seats, 13 outnumber four skipped ones by the margin, but 12 do not outnumber five.
	f.forkChain(t).commitBlock(buildBallots(0b1111 << 12)...)
	f.requireInvalidBlock("election", buildBallots(0b11111<<12)...)
}

func TestMoreHostsMustNotOutgrowThePrimaries(t *testing.T) {
	hosts := slices.Sorted(slices.Values(ledgertest.GenerateNames("operator", 11)))
	newHostsFixture := func(protocolVersion uint32) *fixture {
		return newFixture(t, ledgertest.Config{
			ComputeNodeCount: len(hosts), ProtocolVersion: protocolVersion,
			EditDescriptor: func(descriptor *pb.RuntimeDescriptor) { descriptor.Hosts = hosts[:8] },
		})
	}
	newHostsFixture(3).enactProposal(buildHostsChange(hosts))

	f := newHostsFixture(4)
	f.enactProposal(buildHostsChange(hosts[:9]))
	f.requireInvalidBlock("primary_size=3, and host_count=10 needs 4", f.SignBallot("operator-0", f.buildProposal(buildHostsChange(hosts[:10]))))
	// An upgrade shows its voters both numbers, and later changes keep their choice.
	f.enactProposal(f.buildUpgrade(func(descriptor *pb.RuntimeDescriptor) { descriptor.Hosts = hosts[:10] }))
	f.enactProposal(buildHostsChange(hosts))
}

func TestNewPrimarySizeMustCoverHostsThatWereAddedDuringItsVote(t *testing.T) {
	hosts := slices.Sorted(slices.Values(ledgertest.GenerateNames("operator", 13)))
	voteAfterNewHosts := func(protocolVersion, primarySize uint32, hostCount int) (_ *fixture, decidingBallot []byte) {
		f := newFixture(t, ledgertest.Config{
			ComputeNodeCount: len(hosts), ProtocolVersion: protocolVersion,
			EditDescriptor: func(descriptor *pb.RuntimeDescriptor) { descriptor.Hosts = hosts[:10] },
		})
		decidingBallot = f.openProposal(f.buildRuntimeUpgrade(primarySize))
		f.enactProposal(buildHostsChange(hosts[:hostCount]))
		return f, decidingBallot
	}
	f, ballot := voteAfterNewHosts(4, 4, 13)
	f.requireInvalidBlock("primary_size=4, and host_count=13 needs 5", ballot)
	// The members may still choose that size once they know the hosts.
	f.enactProposal(f.buildRuntimeUpgrade(4))

	for _, test := range []struct {
		protocolVersion, primarySize uint32
		hostCount                    int
	}{{4, 4, 12}, {4, 3, 13}, {3, 4, 13}} {
		f, ballot := voteAfterNewHosts(test.protocolVersion, test.primarySize, test.hostCount)
		f.commitBlock(ballot)
		require.Equal(t, test.primarySize, f.readRegistry().Runtimes["kv"].PrimarySize)
	}
}

func TestRiskFollowsTheMarginQuorum(t *testing.T) {
	f := newMarginFixture(t, 25, 9, 6)
	ranges := ledger.GetSealRanges(1)
	risks, err := ledger.EstimateRisk(f.Chain, 1, slices.Concat(f.listRows(ranges[0]), f.listRows(ranges[1])), "kv")
	require.NoError(t, err)
	require.Zero(t, risks[8-1].WrongResult)
	// A uniform election gives 1.2%, and 47% without the margin.
	require.InDelta(t, 0.012, risks[14-1].WrongResult, 0.01)
	require.InDelta(t, 1, risks[15-1].WrongResult, 0)
	require.Zero(t, risks[10-1].Stall)
	require.Greater(t, risks[11-1].Stall, 0.95)
}
