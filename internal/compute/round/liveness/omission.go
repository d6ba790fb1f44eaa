package liveness

import (
	"iter"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round/txpool"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// MaxShareDeficit is how much less than another an account with an overdue alert may receive. An
	// honest proposer learns a transaction's fuel only afterwards, so an account can be two rounds
	// ahead when the count begins, and two behind when it ends.
	MaxShareDeficit = 4 * protocol.RoundCost
	// ShareWindowCost is what the best-served account receives before the count begins again, now also
	// for the alerts that have become overdue since.
	ShareWindowCost = 2 * MaxShareDeficit
)

// AppliedRound is a finalized round whose transactions have left the pool.
type AppliedRound struct {
	Header *pb.RoundHeader
	// CertifiedAt is when the node learned of its quorum.
	CertifiedAt time.Time
	// Allowance extends ProgressTimeout.
	Allowance time.Duration
	// Costs yields the account and the cost of each outcome.
	Costs iter.Seq2[txpool.AccountID, uint64]
	// Alerts yields the account and the time of each alert that is still pending, oldest first.
	Alerts iter.Seq2[txpool.AccountID, time.Time]
}

// HandleAppliedRound excludes the proposer if the round omits an overdue alert without being full and fair.
func (d *Detector) HandleAppliedRound(now time.Time, applied AppliedRound) {
	// Alerts from before the cutoff are overdue.
	cutoff := applied.CertifiedAt.Add(-ProgressTimeout - applied.Allowance)
	if !d.term.StartedAt.Before(cutoff) || !d.isAccountable(applied.Header.Input) || !applied.hasAlertBefore(cutoff) {
		d.shares = shareWindow{}
		return
	}
	if !applied.Header.Output.Full {
		d.exclusions.add(d.term.Seat, now)
		return
	}
	d.shares.addRound(applied, cutoff)
	if !d.shares.isFair(applied.Alerts) {
		d.exclusions.add(d.term.Seat, now)
	}
}

// isAccountable is false for a round that another seat may have had certified before the term.
func (d *Detector) isAccountable(input *pb.RoundInput) bool {
	isOwn := input.Epoch == d.term.Epoch && input.ProposerSeat == d.term.Seat
	return isOwn || input.Round > d.term.FirstRound+MaxVoteLead
}

func (r AppliedRound) hasAlertBefore(cutoff time.Time) bool {
	for _, alertedAt := range r.Alerts {
		return alertedAt.Before(cutoff)
	}
	return false
}

// shareWindow sums the costs of consecutive full rounds by account.
type shareWindow struct {
	// cutoff is that of the window's first round. Later alerts are judged by the next window.
	cutoff  time.Time
	costs   map[txpool.AccountID]uint64
	maxCost uint64
}

func (w *shareWindow) addRound(applied AppliedRound, cutoff time.Time) {
	if w.maxCost >= ShareWindowCost || !applied.hasAlertBefore(w.cutoff) {
		*w = shareWindow{cutoff: cutoff, costs: map[txpool.AccountID]uint64{}}
	}
	for account, cost := range applied.Costs {
		w.costs[account] += cost
		w.maxCost = max(w.maxCost, w.costs[account])
	}
}

func (w *shareWindow) isFair(alerts iter.Seq2[txpool.AccountID, time.Time]) bool {
	for account, alertedAt := range alerts {
		if !alertedAt.Before(w.cutoff) {
			break
		}
		if w.costs[account]+MaxShareDeficit < w.maxCost {
			return false
		}
	}
	return true
}
