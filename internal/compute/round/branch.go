package round

import (
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// preference orders the results that compete for one position in the branch.
type preference uint8

const (
	preferNever preference = iota
	// preferAdopted is another leader's round that the node has executed. A new leader completes
	// it instead of competing with it, which keeps the work and the evidence against its wrong voters.
	preferAdopted
	preferOwn
	preferCertified
)

// selectBranch recomputes the branch: finalized results, then certified ones, then those that
// the node has executed and that may still reach a quorum.
func (m *Machine) selectBranch() {
	clear(m.branch)
	m.branch = m.branch[:0]
	for child := m.selectChild(m.applied); child != nil; child = m.selectChild(child) {
		m.branch = append(m.branch, child)
	}
}

func (m *Machine) selectChild(parent *result) *result {
	number := parent.getRound() + 1
	round := m.window.rounds[number]
	if round == nil {
		return nil
	}
	if number <= m.finalizedRound {
		return round.finalized
	}
	var best *result
	bestPreference := preferNever
	for _, child := range round.results {
		if !parent.hash.Equal(child.header.Input.ParentHash) {
			continue
		}
		childPreference := m.rankChild(parent, child)
		areBothCertified := childPreference == preferCertified && bestPreference == preferCertified
		isEarlier := areBothCertified && child.certifiedAt.Before(best.certifiedAt)
		if childPreference > bestPreference || isEarlier {
			best = child
			bestPreference = childPreference
		}
	}
	return best
}

func (m *Machine) rankChild(parent, child *result) preference {
	input := child.header.Input
	switch {
	case input.Epoch < parent.header.GetInput().GetEpoch() || m.findFinalizingCommittee(input) == nil:
		return preferNever
	case child.isCertified():
		return preferCertified
	case !m.membership.isCurrent(input) || child.executed == nil:
		return preferNever
	case child.executed.refused || m.isOlderThan(input, staleRoundAge):
		return preferNever
	case m.membership.self.Has(input.ProposerSeat):
		return preferOwn
	case m.leadership.leaders.Has(input.ProposerSeat) && m.mayAdoptRound(input.Round):
		return preferAdopted
	default:
		return preferNever
	}
}

// findFinalizingCommittee returns the committee whose votes can still finalize an input, or nil.
func (m *Machine) findFinalizingCommittee(input *pb.RoundInput) *pb.Committee {
	committee, err := protocol.CheckInputCommittee(m.view.Committees, input)
	if err != nil {
		return nil
	}
	if !m.membership.isCurrent(input) && m.view.Height > m.view.Committees.HandoverEndHeight {
		return nil
	}
	return committee
}

// hasQuorum reports whether a result has the votes for a commitment that validators would accept.
func (m *Machine) hasQuorum(voted *result) bool {
	committee := m.findFinalizingCommittee(voted.header.Input)
	if committee == nil {
		return false
	}
	return protocol.IsQuorum(committee, voted.signers&protocol.FindActiveSeats(m.view.Committees, committee))
}

// certifyResults updates certifiedAt in all unfinalized rounds. A conviction can take a quorum away.
func (m *Machine) certifyResults() {
	for round := range m.listUnfinalizedRounds {
		for _, voted := range round.results {
			switch hasQuorum := m.hasQuorum(voted); {
			case hasQuorum && !voted.isCertified():
				m.markCertified(voted)
				m.recordSkippedSeats(voted)
			case !hasQuorum && voted.isCertified():
				voted.certifiedAt = time.Time{}
				m.recordMark(MarkQuorumLost)
			}
		}
	}
}

func (m *Machine) markCertified(certified *result) {
	certified.certifiedAt = m.now
	certified.pipelineFullAt = m.leadership.pipelineFullAt
}

// splitBranch returns the branch's certified prefix, which validators can finalize, and the rest.
func (m *Machine) splitBranch() (certified, pending []*result) {
	length := 0
	for length < len(m.branch) && m.branch[length].isCertified() {
		length++
	}
	return m.branch[:length], m.branch[length:]
}

// findCertifiedHead returns the last result of the branch's certified prefix.
func (m *Machine) findCertifiedHead() *result {
	certified, _ := m.splitBranch()
	return m.findHead(certified)
}

// findHead returns the last result of a prefix of the branch.
func (m *Machine) findHead(prefix []*result) *result {
	if len(prefix) == 0 {
		return m.applied
	}
	return prefix[len(prefix)-1]
}
