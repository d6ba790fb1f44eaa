package txpool

import pb "github.com/maren-ledger/maren/proto/maren/v1"

// MarkCertified takes the outcomes of a round that has a quorum, and returns the entries that it has marked.
// They count as scheduled, whoever proposed the round, until their removal or UnmarkCertified.
func (p *Pool) MarkCertified(outcomes []*pb.Outcome) (marked []*Entry) {
	for _, entry := range p.findEntries(outcomes) {
		if entry == nil || entry.isCertified {
			continue
		}
		entry.isCertified = true
		p.setState(entry, stateScheduled)
		marked = append(marked, entry)
		for successor := range p.listSuccessors(entry.Transaction.ID) {
			if successor.state == stateBlocked {
				p.Reschedule(successor)
			}
		}
	}
	return marked
}

// UnmarkCertified makes an entry available to later batches, because its round will not be finalized.
func (p *Pool) UnmarkCertified(entry *Entry) {
	entry.isCertified = false
	entry.hasLostCertifiedRound = true
	p.Reschedule(entry)
}

// IsCertified reports whether the entry is in a certified round.
func (e *Entry) IsCertified() bool { return e.isCertified }

// AwaitsFinalization reports whether a certified round exempts the entry from alerts. Only its first one does,
// because a proposer can get a quorum for a sibling of each round, and submit that instead.
func (e *Entry) AwaitsFinalization() bool { return e.isCertified && !e.hasLostCertifiedRound }
