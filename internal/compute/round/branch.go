package round

import (
	"time"

	"github.com/maren-ledger/maren/protocol"
)

// preference orders the results that compete for one position in the branch.
type preference uint8

const (
	preferNever preference = iota
	// preferAdopted is another proposer's round that the node has executed. A new leader completes
	// it instead of competing with it, which keeps the work and the evidence against its faultySeats.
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
		isEarlier := childPreference == preferCertified && bestPreference == preferCertified && child.certifiedAt.Before(best.certifiedAt)
		if childPreference > bestPreference || isEarlier {
			best, bestPreference = child, childPreference
		}
	}
	return best
}

// rankChild also updates child.certifiedAt, since a conviction can take a quorum away.
func (m *Machine) rankChild(parent, child *result) preference {
	input, committees := child.header.Input, m.view.Committees
	committee, err := protocol.CheckInputCommittee(committees, input)
	isCurrent := m.membership.isCurrent(input)
	if err != nil || input.Epoch < parent.header.GetInput().GetEpoch() || !isCurrent && m.view.Height > committees.HandoverEndHeight {
		return preferNever
	}
	if (child.signers & protocol.FindActiveSeats(committees, committee)).Len() >= int(committee.Quorum) {
		if !child.isCertified() {
			child.certifiedAt = m.now
		}
		return preferCertified
	}
	if child.isCertified() {
		child.certifiedAt = time.Time{}
		m.recordMark(MarkQuorumLost)
	}
	switch {
	case !isCurrent || child.executed == nil || child.executed.refused || m.isOlderThan(input, staleRoundAge):
		return preferNever
	case m.membership.self.Has(input.ProposerSeat):
		return preferOwn
	default:
		return preferAdopted
	}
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
