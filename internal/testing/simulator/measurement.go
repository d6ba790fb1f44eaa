package simulator

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
)

// QuorumDelay is the time from a round's first proposal to its first commitment.
type QuorumDelay struct {
	Round, Epoch uint64
	// ProposedAt is a time as in a Scenario.
	ProposedAt, Delay time.Duration
}

// measureAction takes each action of each host.
func (s *simulation) measureAction(action round.Action) {
	lastRound := uint64(0)
	if count := len(s.QuorumDelays); count > 0 {
		lastRound = s.QuorumDelays[count-1].Round
	}
	switch action := action.(type) {
	case round.Send:
		if action.Message.GetTransactions() == nil {
			s.MessageCount += len(action.To)
		}
		if number := action.Message.GetProposal().GetInput().GetRound(); number > lastRound && s.proposedAt[number] == 0 {
			s.proposedAt[number] = s.now
		}
	case round.Submit:
		input := action.Transaction.GetCommitment().GetHeader().GetInput()
		if proposedAt, found := s.proposedAt[input.GetRound()]; found {
			delete(s.proposedAt, input.Round)
			s.QuorumDelays = append(s.QuorumDelays, QuorumDelay{
				Round: input.Round, Epoch: input.Epoch, ProposedAt: proposedAt - s.loadStartsAt + s.LoadStart, Delay: s.now - proposedAt,
			})
		}
	}
}
