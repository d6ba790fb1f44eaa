package round

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// findFinalizingCommittee returns the committee whose votes can still finalize an input, or nil.
func (m *membership) findFinalizingCommittee(input *pb.RoundInput) *pb.Committee {
	committee, err := protocol.CheckInputCommittee(m.view.Committees, input)
	if err != nil {
		return nil
	}
	if !m.isCurrent(input) && m.view.Height > m.view.Committees.HandoverEndHeight {
		return nil
	}
	return committee
}

// hasQuorum reports whether a result has the votes for a commitment that validators would accept.
func (m *membership) hasQuorum(voted *result) bool {
	committee := m.findFinalizingCommittee(voted.header.Input)
	if committee == nil {
		return false
	}
	return protocol.IsQuorum(committee, voted.signers&protocol.FindActiveSeats(m.view.Committees, committee))
}

// findCollector returns the member that a proposal of the current epoch names as its collector, if any.
func (m *membership) findCollector(proposal *pb.Proposal) protocol.SeatSet {
	if proposal.CollectorSeat == nil || !m.isCurrent(proposal.Input) {
		return 0
	}
	return protocol.SeatSet(0).With(proposal.GetCollectorSeat()) & m.members
}

func (m *membership) isCollector(voted *result) bool {
	return voted.executed != nil && m.findCollector(voted.executed.proposal)&m.self != 0
}

// buildCommitment takes the votes of the best-ranked active signers of a certified result. It avoids
// faultySeats if it can, because they are about to be convicted.
func (m *membership) buildCommitment(certified *result, committee *pb.Committee) *pb.Commitment {
	available := certified.signers & protocol.FindActiveSeats(m.view.Committees, committee)
	signers := protocol.SelectQuorum(committee, available&^m.faultySeats)
	if signers == 0 {
		signers = protocol.SelectQuorum(committee, available)
	}
	signatures := make([]byte, 0, signers.Len()*protocol.SignatureSize)
	for seat := range signers.All() {
		signatures = append(signatures, certified.signatures[seat]...)
	}
	return &pb.Commitment{Header: certified.header, SignerSeats: uint64(signers), Signatures: signatures}
}

// findParticipants returns the active members, and the reserve seats too if the result's round involves any.
func (m *membership) findParticipants(voted *result, committee *pb.Committee) protocol.SeatSet {
	involved := voted.signers
	if voted.executed != nil {
		involved |= voted.executed.requestedSeats
	}
	if involved&^protocol.GetMemberSeats(committee) != 0 {
		return protocol.FindActiveSeats(m.view.Committees, committee)
	}
	return protocol.FindActiveMembers(m.view.Committees, committee)
}

// authenticateProposal returns the name of the node that signed the proposal.
func (m *membership) authenticateProposal(proposal *pb.Proposal, inputHash protocol.Hash) (string, error) {
	if err := m.checkInputScope(proposal.Input); err != nil {
		return "", err
	}
	committee, err := protocol.CheckInputCommittee(m.view.Committees, proposal.Input)
	if err != nil {
		return "", err
	}
	if err := m.verification.checkProposer(committee, proposal, inputHash); err != nil {
		return "", err
	}
	return committee.Members[proposal.Input.ProposerSeat].Node, nil
}

// listSenders returns the seats that share the sending of a round's data. The proposer's link is the
// busiest, so it sends only if it is alone.
func listSenders(seats protocol.SeatSet, input *pb.RoundInput) []uint32 {
	return slices.Collect(cmp.Or(seats.Without(input.ProposerSeat), seats).All())
}

func getPrimarySeats(committee *pb.Committee) protocol.SeatSet { return 1<<committee.Quorum - 1 }

// findAssignedBackups returns the backups to which a seat sends a result's data before its vote.
func (m *membership) findAssignedBackups(voted *result, committee *pb.Committee, sender uint32) (assigned protocol.SeatSet) {
	input := voted.header.Input
	senders := listSenders(getPrimarySeats(committee), input)
	backups := protocol.FindActiveMembers(m.view.Committees, committee) &^ getPrimarySeats(committee)
	for backup := range backups.Without(input.ProposerSeat).All() {
		if senders[int(backup)%len(senders)] == sender {
			assigned = assigned.With(backup)
		}
	}
	return assigned
}

// checkInputScope checks that a valid input belongs to this runtime and to no future epoch.
func (m *membership) checkInputScope(input *pb.RoundInput) error {
	if input.GetRuntime() != m.Runtime {
		return fmt.Errorf("round input has runtime=%q, expected %q", input.GetRuntime(), m.Runtime)
	}
	if input.Epoch > m.committee.GetEpoch() {
		return errFutureEpoch
	}
	return nil
}
