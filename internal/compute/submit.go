package compute

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// submission is a transaction on its way into the pool. Each one is answered exactly once.
type submission struct {
	// reply is empty for a transaction that a peer forwarded.
	reply
	request *pb.SubmitRequest

	transaction         *protocol.Transaction
	hasRole, executed   bool
	predecessorExecuted bool
	err                 error
}

// maxChunkSubmissions bounds the time for which one message holds an admission slot. A peer's message
// can hold tens of thousands of invalid signatures.
const maxChunkSubmissions = 512

// submitTransactions takes the submissions of one caller or peer.
func (r *replica) submitTransactions(submissions []*submission) {
	for chunk := range slices.Chunk(submissions, maxChunkSubmissions) {
		r.submitChunk(chunk)
	}
}

func (r *replica) submitChunk(submissions []*submission) {
	tip, settled := r.poolSubmissions(submissions)
	if tip == nil {
		return
	}
	defer tip.release()
	for _, submitted := range settled {
		if submitted.isFromClient() {
			r.sendAnswer(submitted.reply, r.proveSettlement(tip, submitted))
		}
	}
}

// poolSubmissions checks everything it can before it takes the replica's lock, once for all of the
// submissions. It returns those that are settled at current, which is nil if it has refused all.
func (r *replica) poolSubmissions(submissions []*submission) (current *snapshot, settled []*submission) {
	// The slots are a FIFO queue, in which callers without a role could delay all others.
	if first := submissions[0]; !first.isFromClient() || first.outbox.caller.isTrusted() {
		r.admissionSlots <- struct{}{}
		defer func() { <-r.admissionSlots }()
	}
	tip, err := r.snapshots.acquireTip()
	if err != nil {
		return nil, r.refuseSubmissions(submissions, err)
	}
	defer tip.release()
	for _, submitted := range submissions {
		submitted.err = r.checkSubmission(tip, submitted)
	}
	submissions = r.refuseSubmissions(submissions, nil)
	verifySubmissions(r.selectUnverified(submissions))
	submissions = r.refuseSubmissions(submissions, nil)

	if !r.recordEvent(func(now time.Time) {
		current = r.tip.retain()
		submissions = slices.DeleteFunc(submissions, func(submitted *submission) bool {
			if current != tip && !submitted.executed {
				submitted.err = r.refreshSubmission(current, submitted)
			}
			return submitted.err == nil && !submitted.isSettledAt(current) && r.admitSubmission(now, submitted)
		})
	}) {
		return nil, r.refuseSubmissions(submissions, store.ErrClosed)
	}
	return current, r.refuseSubmissions(submissions, nil)
}

// refuseSubmissions answers those with an error, which defaults to commonErr, and returns the others.
func (r *replica) refuseSubmissions(submissions []*submission, commonErr error) []*submission {
	return slices.DeleteFunc(submissions, func(submitted *submission) bool {
		err := cmp.Or(submitted.err, commonErr)
		if err != nil && submitted.isFromClient() {
			r.sendAnswer(submitted.reply, r.buildRefusal(err))
		}
		return err != nil
	})
}

// checkSubmission checks all but the signature.
func (r *replica) checkSubmission(tip *snapshot, s *submission) (err error) {
	if s.transaction, err = r.node.chain.DecodeTransaction(r.runtime, s.request.GetTransaction()); err != nil {
		return err
	}
	if s.hasRole, err = tip.hasRole(s.transaction.Account); err != nil {
		return err
	}
	if s.executed, err = execution.IsExecuted(tip.version, s.transaction); err != nil || s.executed {
		return err
	}
	if err := s.readPredecessor(tip); err != nil {
		return err
	}
	expiry := s.transaction.Body.ExpiryUnixMs
	if !s.request.ProveExpiry {
		err = r.node.clock.checkUnexpired("transaction", expiry)
	}
	return cmp.Or(err, r.node.clock.checkLifetime("transaction", expiry, protocol.MaxTransactionLifetime), tip.overloads.findRefusal(s))
}

// refreshSubmission repeats the lookups of checkSubmission at a later tip. It requires the lock.
func (r *replica) refreshSubmission(tip *snapshot, s *submission) (err error) {
	if s.executed, err = execution.IsExecuted(tip.version, s.transaction); err != nil {
		return err
	}
	// A pooled predecessor has not executed.
	if named := s.transaction.Body.Predecessor; named != nil && r.machine.FindTransaction(protocol.Hash(named.TransactionId)) == nil {
		return s.readPredecessor(tip)
	}
	return nil
}

// readPredecessor sets predecessorExecuted as of tip.
func (s *submission) readPredecessor(tip *snapshot) (err error) {
	named := s.transaction.Body.Predecessor
	if named == nil || s.predecessorExecuted {
		return nil
	}
	key := protocol.EncodeExecutedKey(named.ExpiryUnixMs, protocol.Hash(named.TransactionId))
	_, s.predecessorExecuted, err = tip.version.Get(key)
	return err
}

// selectUnverified returns the submissions that need a signature check. Peers repeat overdue
// transactions, and a node that verified every copy would not recover from overload.
func (r *replica) selectUnverified(submissions []*submission) []*submission {
	if slices.ContainsFunc(submissions, (*submission).isFromClient) {
		return submissions
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var unverified []*submission
	for _, submitted := range submissions {
		if pooled := r.machine.FindTransaction(submitted.transaction.ID); pooled != nil {
			// The ID does not cover the signature, so the peer's copy must not enter the pool.
			submitted.transaction = pooled
		} else if !submitted.executed {
			unverified = append(unverified, submitted)
		}
	}
	return unverified
}

func verifySubmissions(submissions []*submission) {
	transactions := make([]*protocol.Transaction, len(submissions))
	for index, submitted := range submissions {
		transactions[index] = submitted.transaction
	}
	_, valid := protocol.VerifyTransactions(transactions)
	for index, submitted := range submissions {
		if !valid[index] {
			submitted.err = newSignatureError(submitted.transaction)
		}
		if submitted.isFromClient() {
			submitted.outbox.caller.recordRequest(valid[index] && submitted.hasRole)
		}
	}
}

func newSignatureError(transaction *protocol.Transaction) error {
	return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE,
		"transaction_id=%s is not signed by account=%s for this chain", transaction.ID, transaction.Account)
}

// isSettledAt reports whether no round after tip can execute the transaction.
func (s *submission) isSettledAt(tip *snapshot) bool {
	return s.executed || s.transaction.Body.ExpiryUnixMs < tip.header.Input.TimeUnixMs
}

// admitSubmission requires the lock. If it reports false, it has set the submission's error.
func (r *replica) admitSubmission(now time.Time, s *submission) (admitted bool) {
	if s.err = r.checkRetirement(); s.err != nil {
		return false
	}
	s.err = r.machine.AddTransaction(now, round.Admission{
		Transaction: s.transaction, HasRole: s.hasRole, FromClient: s.isFromClient(), Overdue: s.request.Overdue,
		PredecessorExecuted: s.predecessorExecuted,
	})
	if s.err == nil && s.isFromClient() {
		r.addWaiter(s.transaction.ID, s.reply)
	} else if s.isFromClient() {
		r.tip.overloads.recordRefusal(now, s)
	}
	return s.err == nil
}

func (r *replica) proveSettlement(tip *snapshot, settled *submission) *pb.Response {
	if !settled.executed {
		return r.proveNonExecution(tip, settled.transaction)
	}
	response, _, err := r.proveOutcome(tip, settled.transaction.ID)
	if response == nil {
		return r.buildRefusal(cmp.Or(err, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_PRUNED,
			"transaction_id=%s has executed, but node=%s does not hold its round", settled.transaction.ID, r.node.name)))
	}
	return response
}

func countAdmissionSlots() int { return 1 + runtime.GOMAXPROCS(0)/3 }
