package idempotency

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// ErrKeyReused reports an idempotency key that belongs to a different call.
var ErrKeyReused = errors.New("the idempotency key was first used with another runtime, method, args or target")

// ErrOutcomePruned reports a call that was interrupted so long ago that the nodes no longer hold
// the rounds in which it may have executed. It is never signed again.
var ErrOutcomePruned = errors.New("the rounds of the interrupted call are pruned")

// Executor is safe for concurrent use.
type Executor struct {
	client  *client.Client
	key     *protocol.PrivateKey
	records recordTable
	// owners maps the recordID of each running call to a channel that closes when it ends.
	owners   sync.Map
	outcomes *outcomeWriter
	syncs    groupSync

	// closeMutex is held for reading by every operation on records.
	closeMutex sync.RWMutex
	closed     bool
}

// Outcome is the verified outcome of a call. Its Report must not be modified.
type Outcome struct {
	*verify.Report
	// Replayed means that the transaction stems from an earlier use of the key.
	Replayed bool `json:"replayed"`
}

// Open returns an Executor that signs with key and keeps its records in directory, which it locks.
func Open(directory string, networkClient *client.Client, key *protocol.PrivateKey) (*Executor, error) {
	records, err := openRecords(directory, fmt.Sprintf("chain_id=%s account=%s", networkClient.LightClient().Chain().ID(), key.Public()))
	if err != nil {
		return nil, fmt.Errorf("open state_directory=%s: %w", directory, err)
	}
	return newExecutor(records, networkClient, key), nil
}

func newExecutor(records recordTable, networkClient *client.Client, key *protocol.PrivateKey) *Executor {
	return &Executor{
		client: networkClient, key: key, records: records, outcomes: startOutcomeWriter(records),
		syncs: groupSync{syncLog: records.syncLog, running: make(chan struct{}, 1)},
	}
}

// Close waits for running calls; end their contexts first.
func (e *Executor) Close() error {
	e.closeMutex.Lock()
	defer e.closeMutex.Unlock()
	e.closed = true
	e.outcomes.close()
	return e.records.Close()
}

// ForgetKeys deletes the keys that were first used before the given time, and fsyncs the stored
// outcomes. Calls must not overlap, with each other or with Close.
func (e *Executor) ForgetKeys(ctx context.Context, usedBefore time.Time) error {
	e.outcomes.drainQueue()
	return errors.Join(e.records.deleteRecords(ctx, usedBefore), e.records.syncLog())
}

// ExecuteOnce returns the outcome of the one execution of call under idempotencyKey. After any
// error, calling it again is safe.
func (e *Executor) ExecuteOnce(ctx context.Context, idempotencyKey string, call client.Call) (*Outcome, error) {
	e.closeMutex.RLock()
	defer e.closeMutex.RUnlock()
	if e.closed {
		return nil, client.ErrClosed
	}
	id, callHash := recordID(sha256.Sum256([]byte(idempotencyKey))), HashCall(call)
	release, err := e.acquireRecord(ctx, id, callHash)
	if err != nil {
		return nil, err
	}
	var outcome *Outcome
	record, err := e.records.readRecord(id)
	if err == nil {
		outcome, err = e.resolveOutcome(ctx, id, record, call, callHash)
	}
	if err != nil || record.Report != nil {
		release()
		return outcome, err
	}
	e.outcomes.enqueueOutcome(id, record, outcome.Report, release)
	return outcome, nil
}

func (e *Executor) resolveOutcome(ctx context.Context, id recordID, record *pb.IdempotencyRecord, call client.Call, callHash [sha256.Size]byte) (*Outcome, error) {
	switch {
	case record.CallHash == nil:
		record.CreationUnixMs, record.CallHash = time.Now().UnixMilli(), callHash[:]
		return e.executeNew(ctx, id, record, call)
	case !bytes.Equal(record.CallHash, callHash[:]):
		return nil, ErrKeyReused
	case record.Report != nil:
		outcome := &Outcome{Replayed: true}
		return outcome, json.Unmarshal(record.Report, &outcome.Report)
	}
	transaction, err := e.client.LightClient().Chain().DecodeTransaction(call.Runtime, record.Transaction)
	if err != nil {
		return nil, err
	}
	result, err := e.client.ResumeTransaction(ctx, e.key, transaction, record.SignedAfterRound)
	if _, notExecuted := errors.AsType[*client.NotExecutedError](err); notExecuted {
		return e.executeNew(ctx, id, record, call)
	}
	if refusal, found := errors.AsType[*protocol.RefusalError](err); found && refusal.Code == pb.RefusalCode_REFUSAL_CODE_PRUNED && ctx.Err() == nil {
		return nil, fmt.Errorf("%w: %w", ErrOutcomePruned, err)
	} else if err != nil {
		return nil, err
	}
	return &Outcome{Report: verify.NewReport(&result.Execution), Replayed: true}, nil
}

// acquireRecord makes concurrent uses of one key take turns. A different call need not wait for its refusal.
func (e *Executor) acquireRecord(ctx context.Context, id recordID, callHash [sha256.Size]byte) (release func(), err error) {
	released := make(chan struct{})
	for {
		other, isOwned := e.owners.LoadOrStore(id, released)
		if !isOwned {
			return func() { e.owners.Delete(id); close(released) }, nil
		}
		if record, err := e.records.readRecord(id); err == nil && record.CallHash != nil && !bytes.Equal(record.CallHash, callHash[:]) {
			return nil, ErrKeyReused
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, fmt.Errorf("another request with the idempotency key is still running: %w", ctx.Err())
		}
	}
}

func (e *Executor) executeNew(ctx context.Context, id recordID, record *pb.IdempotencyRecord, call client.Call) (_ *Outcome, err error) {
	if record.SignedAfterRound, err = e.client.GetHighestRound(ctx, call.Runtime); err != nil {
		return nil, err
	}
	transaction, err := e.client.SignTransaction(e.key, call)
	if err != nil {
		return nil, err
	}
	record.Transaction = transaction.Signed
	if err := e.records.writeRecord(id, record); err != nil {
		return nil, err
	}
	if err := e.syncs.waitUntilDurable(); err != nil {
		return nil, err
	}
	result, err := e.client.SubmitTransaction(ctx, transaction)
	if err != nil {
		return nil, err
	}
	return &Outcome{Report: verify.NewReport(&result.Execution)}, nil
}
