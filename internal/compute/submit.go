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
	// isUrgent is set for an alert, which waits for no admission slot.
	isUrgent bool
	// alertSender names the peer that has sent an urgent submission.
	alertSender string

	transaction         *protocol.Transaction
	hasRole, executed   bool
	predecessorExecuted bool
	// isVerified is set once the signature has been checked and is valid.
	isVerified bool
	// wasAnonymous is set if the signature was checked first, because the caller had proved no role.
	wasAnonymous bool
	// isThrottled is set if the account has repeated too many transactions from the client's address.
	isThrottled bool
	// work is what the sender pays. A transaction that enters the pool counts against its account's quota instead.
	work workMeter
	err  error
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
	tip, settled := r.poolSubmissions(slices.Clone(submissions))
	for _, submitted := range submissions {
		if submitted.isFromClient() && submitted.work.cost > 0 {
			r.accounts.chargeRepetition(submitted)
		}
	}
	if tip == nil {
		return
	}
	defer tip.release()
	for _, submitted := range settled {
		if submitted.isFromClient() {
			r.sendAnswer(submitted.reply, r.answerRepetition(tip, submitted))
		}
	}
}

// poolSubmissions checks everything it can before it takes the replica's lock, once for all of the
// submissions. It returns those that are settled at current, which is nil if it has refused all.
func (r *replica) poolSubmissions(submissions []*submission) (current *snapshot, settled []*submission) {
	// The slots are a FIFO queue, in which callers without a role could delay all others.
	first := submissions[0]
	isTrusted := !first.isFromClient() || first.outbox.caller.isTrusted()
	if isTrusted && !first.isUrgent {
		r.admissionSlots <- struct{}{}
		defer func() { <-r.admissionSlots }()
	}
	tip, err := r.snapshots.acquireTip()
	if err != nil {
		return nil, r.refuseSubmissions(submissions, err)
	}
	defer tip.release()
	submissions = r.checkSubmissions(tip, submissions)
	if len(submissions) == 0 {
		return nil, nil
	}
	return r.admitSubmissions(tip, submissions)
}

// checkSubmissions returns the submissions that it has not refused.
func (r *replica) checkSubmissions(tip *snapshot, submissions []*submission) []*submission {
	var anonymous []*submission
	for _, submitted := range submissions {
		submitted.err = r.decodeSubmission(submitted)
		if submitted.err == nil && submitted.isFromClient() && !submitted.isThrottled && !submitted.outbox.caller.isTrusted() {
			submitted.wasAnonymous = true
			anonymous = append(anonymous, submitted)
		}
	}
	// A caller that has proved no role causes no read of the state before its signatures are checked.
	verifySubmissions(anonymous)
	submissions = r.refuseSubmissions(submissions, nil)
	for _, submitted := range submissions {
		submitted.err = r.checkSubmission(tip, submitted)
		if submitted.isFromClient() && (submitted.isVerified || !submitted.hasRole) {
			submitted.outbox.caller.recordRequest(submitted.hasRole)
		}
	}
	submissions = r.refuseSubmissions(submissions, nil)
	verifySubmissions(r.selectUnverified(submissions))
	return r.refuseSubmissions(submissions, nil)
}

// admitSubmissions adds submissions, which were checked at a tip, to the pool. If a round has been
// finalized since, it repeats their lookups outside the lock.
func (r *replica) admitSubmissions(checked *snapshot, submissions []*submission) (current *snapshot, settled []*submission) {
	// The last attempt reads under the lock, so that fast rounds cannot starve the pool.
	const maxAttempts = 3
	for attempt := 1; ; attempt++ {
		isAdmitted := false
		isOpen := r.recordEvent(func(now time.Time) {
			current = r.tip.retain()
			if current != checked && attempt < maxAttempts {
				return
			}
			if current != checked {
				refreshSubmissions(current, submissions)
			}
			submissions = slices.DeleteFunc(submissions, func(submitted *submission) bool {
				return submitted.err == nil && !submitted.isSettledAt(current) && r.admitSubmission(now, submitted)
			})
			isAdmitted = true
		})
		if !isOpen {
			return nil, r.refuseSubmissions(submissions, store.ErrClosed)
		}
		if isAdmitted {
			return current, r.refuseSubmissions(submissions, nil)
		}
		refreshSubmissions(current, submissions)
		checked = current
		current.release()
	}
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

func (r *replica) decodeSubmission(s *submission) (err error) {
	s.work.addWork(1, protocol.SeekCost)
	s.work.addWork(len(s.request.GetTransaction().GetBody()), protocol.ByteCost)
	s.transaction, err = r.node.chain.DecodeTransaction(r.runtime, s.request.GetTransaction())
	if err != nil {
		s.recordInvalid()
		return err
	}
	s.isThrottled = s.isFromClient() && r.accounts.exceedsRepetitions(s)
	return nil
}

func (s *submission) recordInvalid() {
	if s.isFromClient() {
		s.outbox.caller.recordRequest(false)
	} else {
		s.work.addWork(1, protocol.InvalidMessageCost/maxChunkSubmissions)
	}
}

// checkSubmission checks all but the signature.
func (r *replica) checkSubmission(tip *snapshot, s *submission) (err error) {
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
	if s.isThrottled && s.isSettledAt(tip) {
		return s.refuseRepetition()
	}
	if !s.request.ProveExpiry {
		err = r.node.clock.checkUnexpired("transaction", expiry)
	}
	return cmp.Or(err, r.node.clock.checkLifetime("transaction", expiry, protocol.MaxTransactionLifetime), tip.overloads.findRefusal(s))
}

// refreshSubmissions repeats the lookups of checkSubmission at a later tip.
func refreshSubmissions(tip *snapshot, submissions []*submission) {
	for _, s := range submissions {
		if s.err != nil || s.executed {
			continue
		}
		s.executed, s.err = execution.IsExecuted(tip.version, s.transaction)
		if s.err == nil {
			s.err = s.readPredecessor(tip)
		}
	}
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
// transactions, and a node that verified every copy would not recover from overload. It refuses the
// repetitions of a throttled account.
func (r *replica) selectUnverified(submissions []*submission) (unverified []*submission) {
	skipsRepetitions := func(s *submission) bool { return !s.isFromClient() || s.isThrottled }
	if slices.ContainsFunc(submissions, skipsRepetitions) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
	}
	for _, submitted := range submissions {
		var pooled *protocol.Transaction
		if skipsRepetitions(submitted) {
			pooled = r.machine.FindTransaction(submitted.transaction.ID)
		}
		switch {
		case submitted.isThrottled && (pooled != nil || submitted.executed):
			submitted.err = submitted.refuseRepetition()
		case pooled != nil:
			// The ID does not cover the signature, so the peer's copy must not enter the pool.
			submitted.transaction = pooled
		case submitted.isVerified, submitted.executed && !submitted.isFromClient():
		default:
			unverified = append(unverified, submitted)
		}
	}
	return unverified
}

func (s *submission) refuseRepetition() error {
	return s.outbox.caller.refuseAccount(s.transaction.Account, "max_repetition_work_per_second", protocol.MaxRepetitionWork)
}

func verifySubmissions(submissions []*submission) {
	if len(submissions) == 0 {
		return
	}
	transactions := make([]*protocol.Transaction, len(submissions))
	for index, submitted := range submissions {
		transactions[index] = submitted.transaction
	}
	_, valid := protocol.VerifyTransactions(transactions)
	for index, submitted := range submissions {
		submitted.work.addWork(1, protocol.SignatureCost)
		submitted.isVerified = valid[index]
		if !valid[index] {
			submitted.err = newSignatureError(submitted.transaction)
			submitted.recordInvalid()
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
	isNew := r.machine.FindTransaction(s.transaction.ID) == nil
	s.err = r.machine.AddTransaction(now, round.Admission{
		Transaction: s.transaction, HasRole: s.hasRole, FromClient: s.isFromClient(), Overdue: s.request.Overdue,
		PredecessorExecuted: s.predecessorExecuted, Sender: s.alertSender,
	})
	// The overloadCache refuses the successors of a refused transaction before they cost anything.
	if isNew && (s.err == nil || s.isCoveredByOverloadCache() && !s.wasAnonymous) {
		s.work = workMeter{}
	}
	if s.err == nil && s.isFromClient() {
		r.addWaiter(s.transaction.ID, s.reply)
	} else if s.isFromClient() {
		r.tip.overloads.recordRefusal(now, s)
	}
	return s.err == nil
}

// answerRepetition proves the fate of a client's settled transaction, within its account's budget.
func (r *replica) answerRepetition(tip *snapshot, settled *submission) *pb.Response {
	switch {
	case settled.hasRole && r.accounts.exceedsRepetitions(settled):
		return r.buildRefusal(settled.refuseRepetition())
	case !settled.hasRole && !r.accounts.withoutRole.TryBeginTask():
		return r.buildRefusal(errNoRoleBudget)
	}
	settled.work = workMeter{}
	response := r.proveSettlement(tip, settled)
	settled.work.addResponse(response)
	if settled.hasRole {
		r.accounts.chargeRepetition(settled)
	} else {
		r.accounts.withoutRole.EndTask(settled.work.cost)
	}
	return response
}

func (r *replica) proveSettlement(tip *snapshot, settled *submission) *pb.Response {
	if !settled.executed {
		return r.proveNonExecution(tip, settled.transaction)
	}
	response, _, err := r.proveOutcome(tip, settled.transaction.ID, &settled.work)
	if response == nil {
		return r.buildRefusal(cmp.Or(err, protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_PRUNED,
			"transaction_id=%s has executed, but node=%s does not hold its round", settled.transaction.ID, r.node.name)))
	}
	return response
}

func countAdmissionSlots() int { return 1 + runtime.GOMAXPROCS(0)/3 }
