package idempotency

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// ErrClockSkew reports that nothing was signed, because the transaction would already have expired.
var ErrClockSkew = errors.New("the local clock is behind the network's (clock skew)")

// ErrOtherCallPending reports that nothing was signed, because another call under the key has no outcome yet.
var ErrOtherCallPending = errors.New("another call with the idempotency key has no outcome yet")

// State is the progress of a call.
type State int

const (
	// Unsigned means that no transaction from this Executor can execute the call.
	Unsigned State = iota
	// Pending means that the key has a stored transaction without a known outcome. It may be another call's.
	Pending
	// Finished means that the call's outcome is stored.
	Finished
)

func getState(record *pb.IdempotencyRecord) State {
	switch {
	case record.Report != nil:
		return Finished
	case record.Transaction != nil:
		return Pending
	}
	return Unsigned
}

// Attempt holds the steps of ExecuteOnce, for a caller that signs calls in order. It owns its key's
// record until Finish or Abort.
type Attempt struct {
	executor      *Executor
	request       Request
	record        *pb.IdempotencyRecord
	releaseRecord func()
	// transaction is set by BuildTransaction, and signed by SignTransaction.
	transaction *protocol.Transaction
	// isWriteDeferred means that transaction is stored only if it ends without an outcome.
	isWriteDeferred bool
}

// BeginAttempt waits for other uses of the request's key. Its error may be client.ErrKeyConflict.
func (e *Executor) BeginAttempt(ctx context.Context, request Request) (*Attempt, error) {
	e.closeMutex.RLock()
	if e.closed {
		e.closeMutex.RUnlock()
		return nil, client.ErrClosed
	}
	record, release, err := e.acquireRecord(ctx, &request)
	if err != nil {
		e.closeMutex.RUnlock()
		return nil, err
	}
	return &Attempt{executor: e, request: request, record: record, releaseRecord: release}, nil
}

// GetState returns the progress of the call.
func (a *Attempt) GetState() State { return getState(a.record) }

// HasOtherCall reports whether the stored transaction of a Pending call is another call's. Finish sends it.
func (a *Attempt) HasOtherCall() bool { return !a.request.matches(a.record) }

// Abort ends an attempt that is not to be finished.
func (a *Attempt) Abort() {
	a.releaseRecord()
	a.executor.closeMutex.RUnlock()
}

// BuildTransaction returns the transaction of an Unsigned call, still without its signature.
// predecessor may be nil.
func (a *Attempt) BuildTransaction(ctx context.Context, predecessor *protocol.Transaction) (*protocol.Transaction, error) {
	e := a.executor
	call := a.request.Call
	runtime, err := a.fetchRuntimeInfo(ctx)
	if err != nil {
		return nil, err
	}
	if err := e.client.CheckCall(ctx, e.key, runtime, call, predecessor != nil); err != nil {
		return nil, err
	}
	signedAfterRound, err := e.client.GetHighestRound(ctx, call.Runtime)
	if err != nil {
		return nil, err
	}
	if runtime.EngineVersion == 1 {
		call.IdempotencyKey = ""
		runtime.KeyWindow = 0
	}
	call.FirstAttempt = a.selectFirstAttempt()
	transaction, err := e.client.BuildSuccessor(e.key, call, predecessor)
	if err != nil {
		return nil, err
	}
	if transaction.Body.ExpiryUnixMs < runtime.BlockTime.UnixMilli() {
		return nil, fmt.Errorf("%w: block_time=%s", ErrClockSkew, runtime.BlockTime.UTC().Format(time.RFC3339))
	}
	a.transaction = transaction
	a.record.CreationUnixMs = max(time.Now().UnixMilli(), runtime.BlockTime.UnixMilli())
	a.record.CallHash = a.request.CallHash[:]
	a.record.Runtime = call.Runtime
	a.record.SignedAfterRound = signedAfterRound
	a.record.FirstAttemptUnixMs = transaction.Body.GetIdempotencyKey().GetFirstAttemptUnixMs()
	a.record.KeyWindowMs = runtime.KeyWindow.Milliseconds()
	a.record.IsKeyPermanent = runtime.EngineVersion >= 3 && !call.IsKeyTransient && call.KeyTime.IsZero()
	return transaction, nil
}

// fetchRuntimeInfo confirms engine version 1 before a call loses a key that another client may repeat. After an
// upgrade, the runtime refuses that repetition only if its first attempt precedes the last round of version 1.
func (a *Attempt) fetchRuntimeInfo(ctx context.Context) (client.RuntimeInfo, error) {
	call := a.request.Call
	runtime, err := a.executor.client.GetRuntimeInfo(ctx, call.Runtime)
	if err != nil || runtime.EngineVersion > 1 || a.request.hasDerivedKey() {
		return runtime, err
	}
	if err := wait.Sleep(ctx, time.Until(call.FirstAttempt)); err != nil && time.Now().Before(call.FirstAttempt) {
		return runtime, fmt.Errorf("first_attempt=%s is ahead of the local clock (clock skew): %w", call.FirstAttempt.Format(time.RFC3339), err)
	}
	return a.executor.client.FetchRuntimeInfo(ctx, call.Runtime)
}

// SignTransaction signs the result of BuildTransaction.
func (a *Attempt) SignTransaction() { a.transaction = a.transaction.WithSignature(a.executor.key) }

// StoreTransaction stores the signed transaction, which makes the call Pending.
func (a *Attempt) StoreTransaction() error {
	a.record.Transaction = a.transaction.Signed
	return a.executor.records.writeRecord(a.request.id, a.record)
}

// prepareTransaction makes an Unsigned call without a predecessor Pending.
func (a *Attempt) prepareTransaction(ctx context.Context) error {
	if _, err := a.BuildTransaction(ctx, nil); err != nil {
		return err
	}
	a.SignTransaction()
	// The runtime replays a timed key for as long as its record would exist, and refuses it afterwards.
	if a.request.id[0] == timedKeyPrefix && a.transaction.Body.GetIdempotencyKey().GetIsTimed() {
		a.record.Transaction, a.isWriteDeferred = a.transaction.Signed, true
		return nil
	}
	return a.StoreTransaction()
}

// selectFirstAttempt returns the earliest of the recorded time, the caller's time and the present.
func (a *Attempt) selectFirstAttempt() time.Time {
	unixMs := time.Now().UnixMilli()
	if a.record.FirstAttemptUnixMs != 0 {
		unixMs = min(unixMs, a.record.FirstAttemptUnixMs)
	}
	if stated := a.request.Call.FirstAttempt; !stated.IsZero() {
		unixMs = min(unixMs, stated.UnixMilli())
	}
	return time.UnixMilli(unixMs)
}

// Finish returns the outcome of a Pending or Finished call, and ends the attempt. After
// client.ErrAttemptExpired the call is Unsigned again. If the stored transaction is another call's, Finish
// resolves that, and returns client.ErrKeyConflict if that call owns the key.
func (a *Attempt) Finish(ctx context.Context) (*Outcome, error) {
	keyWindow := time.Duration(a.record.KeyWindowMs) * time.Millisecond
	if a.GetState() == Finished {
		defer a.Abort()
		outcome := &Outcome{Replayed: true, KeyWindow: keyWindow, IsKeyPermanent: a.record.IsKeyPermanent}
		if err := json.Unmarshal(a.record.Report, &outcome.Report); err != nil {
			return nil, err
		}
		// An earlier process may have verified the outcome, and no later read may be older.
		a.executor.client.RaiseHighestRound(outcome.Runtime, outcome.Round)
		if a.record.IsErased {
			if err := a.executor.restoreOutcome(ctx, outcome); err != nil {
				return nil, err
			}
		}
		return outcome, nil
	}
	isResumed := a.transaction == nil
	isOtherCall := a.HasOtherCall()
	result, err := a.submitTransaction(ctx)
	if err != nil {
		defer a.Abort()
		if isOtherCall {
			return nil, a.interpretOtherFailure(err)
		}
		return nil, err
	}
	if result.Replayed && a.record.IsKeyPermanent {
		a.record.IsKeyPermanent = a.executor.hasKeptKey(ctx, result)
	}
	isKeyPermanent := a.record.IsKeyPermanent
	report := verify.NewReport(&result.Execution)
	a.executor.outcomes.enqueueOutcome(a.request.id, a.record, report, a.releaseRecord)
	a.executor.closeMutex.RUnlock()
	if isOtherCall {
		return nil, client.ErrKeyConflict
	}
	outcome := &Outcome{Report: report, Replayed: isResumed || result.Replayed, KeyWindow: keyWindow, IsKeyPermanent: isKeyPermanent}
	if a.request.NeedsReceipt {
		outcome.Finalized = result
	}
	return outcome, nil
}

// hasKeptKey reports whether the first execution under a key provably had an engine version that never deletes keys.
// Its receipt names only the descriptor, so the result is false once that has been replaced.
func (e *Executor) hasKeptKey(ctx context.Context, first *client.Result) bool {
	runtime, err := e.client.GetRuntimeInfo(ctx, first.Runtime)
	return err == nil && runtime.EngineVersion >= 3 && runtime.DescriptorHash == first.DescriptorHash
}

// submitTransaction also restores a.transaction from the record.
func (a *Attempt) submitTransaction(ctx context.Context) (result *client.Result, err error) {
	e := a.executor
	isResumed := a.transaction == nil
	if isResumed {
		if a.transaction, err = a.DecodeStoredTransaction(); err != nil {
			return nil, err
		}
	}
	if !a.isWriteDeferred {
		if err := e.syncs.waitUntilDurable(); err != nil {
			return nil, err
		}
	}
	result, err = e.client.ResumeTransaction(ctx, e.key, a.transaction, a.record.SignedAfterRound)
	if err == nil {
		return result, nil
	}
	// A repetition then sends the transaction whose ID the error names, instead of adding another to an overload.
	if a.isWriteDeferred {
		if err := a.StoreTransaction(); err != nil {
			return nil, err
		}
	}
	return nil, a.recordFailure(err, isResumed)
}

// isRepetition reports whether failure shows that the call of a.transaction has executed as another transaction.
func (a *Attempt) isRepetition(failure error) bool {
	unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](failure)
	return isUnknown && unknown.TransactionID != a.transaction.ID
}

// interpretOtherFailure returns what the failure of another call's stored transaction means for the request.
func (a *Attempt) interpretOtherFailure(failure error) error {
	unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](failure)
	switch {
	case errors.Is(failure, client.ErrKeyConflict):
		return client.ErrAttemptExpired
	case errors.Is(failure, client.ErrKeyWindowExpired):
		a.record.HasUnresolvedAttempt = true
		return a.dropTransaction(client.ErrAttemptExpired)
	case client.HasRefusalCode(failure, pb.RefusalCode_REFUSAL_CODE_RETIRED) && a.transaction.Body.Runtime != a.request.Call.Runtime:
		// The other call may have executed, and never gets an outcome. The request's own runtime is not retired.
		return client.ErrKeyConflict
	case !isUnknown:
		return failure
	case a.isRepetition(failure), errors.Is(failure, ErrOutcomePruned):
		return client.ErrKeyConflict
	}
	// The caller must not get that transaction's ID, whose outcome it would take for its own.
	return fmt.Errorf("%w: %w", ErrOtherCallPending, unknown.Cause)
}

// recordFailure stores what failure shows about the call of a.transaction, and returns the error for its caller.
func (a *Attempt) recordFailure(failure error, isResumed bool) error {
	_, isNotExecuted := errors.AsType[*client.NotExecutedError](failure)
	isPruned := client.IsHistoryMissing(failure)
	lacksHistory := isPruned || client.HasRefusalCode(failure, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN)
	isRefused := errors.Is(failure, client.ErrKeyQuotaExceeded)
	switch {
	case isNotExecuted, isRefused, errors.Is(failure, client.ErrAttemptExpired):
		// Only this Executor sends a derived key, so the call is new again once all its attempts have provably
		// expired. Another client may have executed a caller-chosen key.
		if a.request.hasDerivedKey() && !a.record.HasUnresolvedAttempt {
			a.record.FirstAttemptUnixMs = 0
		}
		// The refusal of a resumed transaction may predate a larger quota, so that call is signed again.
		if isRefused && !isResumed {
			return a.dropTransaction(failure)
		}
		return a.dropTransaction(client.ErrAttemptExpired)
	case errors.Is(failure, client.ErrKeyConflict):
		// The key belongs to the call that another client made first, which must not be refused here.
		a.record.CallHash = nil
		a.record.HasUnresolvedAttempt = true
		return a.dropTransaction(failure)
	case errors.Is(failure, client.ErrHostUnavailable) && (a.isRepetition(failure) || !a.canKeyResolve()):
		// That host may hold the history, for which the stored transaction is needed.
		return failure
	case lacksHistory && a.transaction.Body.IdempotencyKey != nil && !a.isRepetition(failure):
		// The transaction has expired, and only the runtime's key can still tell whether it executed.
		a.record.HasUnresolvedAttempt = true
		return a.dropTransaction(client.ErrAttemptExpired)
	case isPruned:
		return fmt.Errorf("%w: %w", ErrOutcomePruned, failure)
	}
	return failure
}

// canKeyResolve reports whether the runtime knows the key of a.transaction for as long as a new transaction lives.
func (a *Attempt) canKeyResolve() bool {
	windowEnd := time.UnixMilli(a.record.FirstAttemptUnixMs + a.record.KeyWindowMs)
	return a.transaction.Body.IdempotencyKey != nil && (a.record.IsKeyPermanent || time.Until(windowEnd) > client.DefaultTransactionLifetime)
}

// dropTransaction returns cause unless the write fails.
func (a *Attempt) dropTransaction(cause error) error {
	a.record.Transaction = nil
	if err := a.executor.records.writeRecord(a.request.id, a.record); err != nil {
		return err
	}
	return cause
}
