package compute

import (
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxWaitersPerTransaction bounds the requests that await one transaction.
const maxWaitersPerTransaction = 16

// waiterTable holds the requests that await transactions, by ID. Each is in the pool, which bounds it.
type waiterTable map[protocol.Hash][]reply

func (t waiterTable) takeWaiters(transactionID protocol.Hash) []reply {
	waiters := t[transactionID]
	delete(t, transactionID)
	return waiters
}

// addWaiter displaces the oldest request, whose client has most likely gone.
func (r *replica) addWaiter(transactionID protocol.Hash, waiter reply) {
	waiters := r.waiters[transactionID]
	if len(waiters) == maxWaitersPerTransaction {
		r.sendAnswer(waiters[0], r.buildRefusal(protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED,
			"transaction_id=%s has more than max_requests=%d waiting", transactionID, maxWaitersPerTransaction)))
		waiters = waiters[1:]
	}
	r.waiters[transactionID] = append(waiters, waiter)
}

// answerWaiters finds the requests that the new tip settles, and builds their proofs outside the lock.
func (r *replica) answerWaiters(action round.Finalize) {
	if len(r.waiters) == 0 {
		return
	}
	executed, expired := make([][]reply, len(action.Outcomes)), make([][]reply, len(action.Expired))
	for index, outcome := range action.Outcomes {
		executed[index] = r.waiters.takeWaiters(protocol.Hash(outcome.TransactionId))
	}
	for index, transaction := range action.Expired {
		expired[index] = r.waiters.takeWaiters(transaction.ID)
	}
	tip := r.tip.retain()
	r.tasks.Go(func() {
		defer tip.release()
		round := newProvableRound(r.node.chain, roundlog.Round{Data: action.Data, Proof: action.Proof})
		for index, waiters := range executed {
			for _, waiter := range waiters {
				r.sendAnswer(waiter, round.proveOutcome(index))
			}
		}
		r.metrics.timeline.RecordAnswers(time.Now(), tip.round)
		for index, waiters := range expired {
			for _, waiter := range waiters {
				r.sendAnswer(waiter, r.proveNonExecution(tip, action.Expired[index]))
			}
		}
	})
}

// stopServing refuses the waiting requests and all later ones. It requires the lock.
func (r *replica) stopServing(code pb.RefusalCode, reason string) {
	refusal := protocol.Refusef(code, "runtime=%s on node=%s %s", r.runtime, r.node.name, reason)
	r.snapshots.replaceTip(nil, refusal)
	r.refuseWaiters(refusal)
}

func (r *replica) refuseWaiters(refusal error) {
	for transactionID := range r.waiters {
		for _, waiter := range r.waiters.takeWaiters(transactionID) {
			r.sendAnswer(waiter, r.buildRefusal(refusal))
		}
	}
}
