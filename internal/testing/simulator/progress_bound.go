package simulator

import (
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// fullRoundsPerAccount is how many full rounds a proposer can give to each other account before an alerted one.
const fullRoundsPerAccount = (liveness.ShareWindowCost+liveness.MaxShareDeficit)/protocol.RoundCost + 1

// accountWait is the time for which an account has had an admitted transaction, and none finalized.
type accountWait struct {
	// startedAt is zero while the account does not wait. The duration of each excused round is added to it.
	startedAt             time.Duration
	excusedFullRoundCount int
}

// countFaultyTerms returns how many proposers the Byzantine seats and the injected faults can make fail.
func (s *simulation) countFaultyTerms() int {
	if len(s.Faults) > 0 {
		return max(s.BackupSize, min(s.NodeCount-s.PrimarySize, s.PrimarySize+s.BackupSize-1))
	}
	return len(s.Byzantine)
}

// computeProgressBound returns the bound of docs/rounds.md, without its full rounds.
func (s *simulation) computeProgressBound() time.Duration {
	// A round waits for up to four others. If its proposer does not submit it, a member does three blocks later.
	roundLatency := 5*s.ExecutionTime + 2*s.RoundTrip + s.Tuning.RetryInterval + 5*s.BlockInterval
	turns := time.Duration(s.PrimarySize+s.BackupSize) * liveness.TurnInterval
	return time.Duration(s.countFaultyTerms()+1) * (2*liveness.ProgressTimeout + turns + roundLatency)
}

// watchProgress checks the bound for as long as the run lasts, also during the faults.
func (s *simulation) watchProgress() {
	s.schedule(settlePollInterval, s.watchProgress)
	hasHealthyQuorum := s.hasHealthyQuorum()
	for index, account := range accounts {
		wait := &s.waits[index]
		switch {
		case !hasHealthyQuorum || !s.hasAdmittedTransaction(account):
			*wait = accountWait{}
		case wait.startedAt == 0:
			wait.startedAt = s.now
		case s.now-wait.startedAt > s.computeProgressBound():
			s.failCheck(checkProgressBound, "account=%.2x has had no outcome for bound=%v and full_round_count=%d",
				account, s.computeProgressBound(), wait.excusedFullRoundCount)
		}
	}
}

// recordProgress takes each finalized round.
func (s *simulation) recordProgress(header *pb.RoundHeader, outcomes []*pb.Outcome) {
	maxExcusedCount := (s.countFaultyTerms() + 1) * len(accounts) * fullRoundsPerAccount
	for index, account := range accounts {
		wait := &s.waits[index]
		if slices.ContainsFunc(outcomes, func(outcome *pb.Outcome) bool { return slices.Equal(outcome.Account, account) }) {
			*wait = accountWait{}
		} else if wait.startedAt != 0 && header.Output.Full && wait.excusedFullRoundCount < maxExcusedCount {
			wait.excusedFullRoundCount++
			wait.startedAt = min(s.now, wait.startedAt+s.now-s.history.lastFinalizedAt)
		}
	}
	// All accounts without a role count as one.
	if slices.ContainsFunc(outcomes, func(outcome *pb.Outcome) bool { return !s.hasRole(outcome.Account) }) {
		s.waits[len(accounts)-1] = accountWait{}
	}
	s.history.lastFinalizedAt = s.now
}

func (h *host) isHealthy() bool {
	return h.isHonestInEpoch(h.consensus.latest.summary.Epoch) && len(h.faults) == 0 && h.process != nil && h.process.status.Synced
}

func (s *simulation) hasHealthyQuorum() bool {
	committees := s.consensus.latest.committees
	var healthy protocol.SeatSet
	for seat := range protocol.FindActiveSeats(committees, committees.Current).All() {
		if s.hostsByName[protocol.GetSeat(committees.Current, seat).Node][0].isHealthy() {
			healthy = healthy.With(seat)
		}
	}
	if !protocol.CanCertifyRounds(committees.Current, healthy) {
		return false
	}
	tip := s.consensus.latest.tip.GetInput()
	if tip != nil && !s.hasDurableCopy(tip.Round, s.chain.HashInput(tip), (*host).isHealthy) {
		return false
	}
	// A transaction that fails its batch is a local failure of every member.
	return s.consensus.faults[HaltConsensus] == 0 && s.PoisonRate == 0
}

// hasAdmittedTransaction reports whether a healthy host's pool holds a transaction of the account that can execute.
func (s *simulation) hasAdmittedTransaction(account []byte) bool {
	for _, holder := range s.hosts {
		if !holder.isHealthy() {
			continue
		}
		for _, waiter := range holder.process.waiters {
			pooled := holder.process.machine.FindTransaction(waiter.transaction.ID)
			if pooled != nil && slices.Equal(pooled.Body.Account, account) && s.canExecute(pooled.Body) {
				return true
			}
		}
	}
	return false
}

func (s *simulation) canExecute(body *pb.TransactionBody) bool {
	if body.Predecessor != nil && s.history.executedRounds[protocol.Hash(body.Predecessor.TransactionId)] == 0 {
		return false
	}
	return body.ExpiryUnixMs > s.getTime().Add(protocol.MaxRoundTimeLead).UnixMilli()
}

// checkTakeover takes a node that has become the proposer within an epoch. Before round 1, the nodes are still starting.
func (h *host) checkTakeover() {
	if len(h.Faults)+len(h.Byzantine) == 0 && h.PoisonRate == 0 && !h.hasContention && h.process.status.AppliedRound > 0 {
		h.failCheck(checkNoTakeover, "node=%s has replaced the proposer although nothing is faulty", h.name)
	}
}
