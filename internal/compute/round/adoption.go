package round

import "github.com/maren-ledger/maren/internal/compute/round/liveness"

// adoptionTimeout is how long a leader tries to complete other leaders' rounds of one number. It leaves
// time for a round of its own before the excluded seats get their turns.
const adoptionTimeout = liveness.ProgressTimeout / 2

// checkAdoptionTimer runs while the first round without a quorum on a leader's branch is another leader's.
// The timer belongs to the round number, because a faulty leader can always supply a further proposal
// that the other members reject.
func (m *Machine) checkAdoptionTimer(number uint64) {
	round := m.window.rounds[number]
	if round.adoptionEndsAt.IsZero() {
		round.adoptionEndsAt = m.now.Add(m.extendTimeout(adoptionTimeout))
	}
	m.scheduleWakeup(round.adoptionEndsAt)
	if !m.mayAdoptRound(number) {
		m.recordMark(MarkRoundRefused)
		m.selectBranch()
	}
}

// mayAdoptRound reports whether another leader's round without a quorum may be on the branch.
func (m *Machine) mayAdoptRound(number uint64) bool {
	endsAt := m.window.rounds[number].adoptionEndsAt
	return endsAt.IsZero() || !m.hasPassed(endsAt) || !m.isLeading()
}
