package compute

import (
	"cmp"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A query may name a round that its client learned from a slightly faster node.
const (
	roundWaitTimeout  = time.Second
	maxWaitingQueries = 4096
)

// query is an authenticated request for rows, a receipt or outcomes.
type query struct {
	reply
	request  *pb.Request
	account  protocol.PublicKey
	minRound uint64
}

// handleQuery answers on the calling goroutine, unless the query has to wait for its round.
func (r *replica) handleQuery(request *pb.Request, credential *pb.Signed, to reply) {
	account, err := r.authenticateAccount(credential)
	if err != nil {
		to.outbox.caller.recordRequest(false)
	}
	if err := cmp.Or(err, validateQuery(request)); err != nil {
		r.sendAnswer(to, r.buildRefusal(err))
		return
	}
	pending := query{reply: to, request: request, account: account, minRound: max(request.MinRound, request.GetRead().GetRound())}
	awaitedRound := max(pending.minRound, request.GetOutcomes().GetRound())
	if r.snapshots.getServedRound() < awaitedRound && r.waitingQueries.TryAcquire(1) {
		go func() {
			defer r.waitingQueries.Release(1)
			r.snapshots.waitForRound(awaitedRound, time.After(roundWaitTimeout))
			r.answerQuery(pending)
		}()
		return
	}
	r.answerQuery(pending)
}

// validateQuery also bounds the memory of a query that waits.
func validateQuery(request *pb.Request) error {
	switch kind := request.Kind.(type) {
	case *pb.Request_Read:
		return validateRead(kind.Read)
	case *pb.Request_Receipt:
		return protocol.CheckLength("transaction_id", kind.Receipt.TransactionId, protocol.HashSize)
	}
	return nil
}

func (r *replica) answerQuery(pending query) {
	pending.outbox.runThrottled(func() {
		response, err := r.buildQueryResponse(pending)
		if err != nil {
			response = r.buildRefusal(err)
		}
		r.sendAnswer(pending.reply, response)
	})
}

func (r *replica) evaluateQuery(pending query) (*pb.Response, error) {
	tip, err := r.snapshots.acquireTip()
	if err != nil {
		return nil, err
	}
	defer tip.release()
	hasRole, err := tip.hasRole(pending.account)
	if err != nil {
		return nil, err
	}
	pending.outbox.caller.recordRequest(hasRole)
	if tip.round < pending.minRound {
		return nil, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_BEHIND, "node=%s has round=%d, below min_round=%d", r.node.name, tip.round, pending.minRound)
	}
	r.metrics.queries.Inc()
	if read := pending.request.GetRead(); read != nil {
		return r.readRange(tip, pending.account, read)
	}
	if outcomes := pending.request.GetOutcomes(); outcomes != nil {
		return r.readOutcomes(tip, pending.account, outcomes)
	}
	return r.fetchReceipt(tip, pending.account, pending.request.GetReceipt())
}
