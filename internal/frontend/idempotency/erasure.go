package idempotency

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// A record holds an application's data in its transaction, and later in its outcome's result and events. Erasure
// removes those, and keeps all that stops a second execution. The hosts give the outcome again within the retention.

// erasureTimeKey holds the start of the latest complete EraseOldCalls, in Unix milliseconds.
const erasureTimeKey = "erasure"

// passesPerRetention also gives the age from which a pass erases, so that nothing outlasts the retention until the next one.
const passesPerRetention = 2

// EraseOldCalls makes a pass over the records if one is due under minRetention, the shortest of any runtime. Calls must
// not overlap, with each other or with Close.
func (e *Executor) EraseOldCalls(ctx context.Context, minRetention time.Duration) error {
	startTime := time.Now()
	stored, err := e.records.readValue([]byte(erasureTimeKey))
	if err != nil {
		return err
	}
	// A time in the future stems from a wrong clock.
	if len(stored) == 8 && startTime.Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(stored)))).Abs() < minRetention/passesPerRetention {
		return nil
	}
	err = e.eraseCalls(ctx, 1, func(age, retention time.Duration) bool { return age >= retention/passesPerRetention })
	if err != nil {
		return err
	}
	return e.records.Set([]byte(erasureTimeKey), binary.BigEndian.AppendUint64(nil, uint64(startTime.UnixMilli())), pebble.NoSync)
}

// EraseAllCalls is for a process that will not be running at the deadline. It must not overlap with Close.
func (e *Executor) EraseAllCalls(ctx context.Context) error {
	return e.eraseCalls(ctx, runtime.GOMAXPROCS(0), func(_, _ time.Duration) bool { return true })
}

// erasure is one goroutine's part of a pass over the records.
type erasure struct {
	*Executor
	isDue    func(age, retention time.Duration) bool
	runtimes map[string]client.RuntimeInfo
}

// rangesPerPrefix divides the records among the goroutines of a pass.
const rangesPerPrefix = 16

func (e *Executor) eraseCalls(ctx context.Context, goroutineCount int, isDue func(age, retention time.Duration) bool) error {
	e.outcomes.drainQueue()
	tasks, tasksCtx := errgroup.WithContext(ctx)
	tasks.SetLimit(goroutineCount)
	for _, prefix := range recordPrefixes {
		for index := range rangesPerPrefix {
			getBound := func(index int) []byte {
				return binary.BigEndian.AppendUint16(nil, uint16(int(prefix)<<8+index*256/rangesPerPrefix))
			}
			part := erasure{Executor: e, isDue: isDue, runtimes: map[string]client.RuntimeInfo{}}
			tasks.Go(func() error {
				return e.records.visitRange(getBound(index), getBound(index+1), func(key, value []byte) error {
					if err := tasksCtx.Err(); err != nil {
						return err
					}
					return part.eraseRecord(tasksCtx, recordID(key), value)
				})
			})
		}
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	return e.records.removeObsoleteValues(ctx)
}

// eraseRecord skips a record that a call owns or has changed. Its data is then as new as that call.
func (p erasure) eraseRecord(ctx context.Context, id recordID, encoded []byte) error {
	record := &pb.IdempotencyRecord{}
	if err := proto.Unmarshal(encoded, record); err != nil || record.IsErased || getState(record) == Unsigned {
		return err
	}
	runtime, err := p.findRuntime(ctx, record)
	if err != nil || runtime.Retention == 0 {
		return err
	}
	age := time.Since(time.UnixMilli(record.CreationUnixMs))
	if !p.isDue(age, runtime.Retention) {
		return nil
	}
	isChanged := false
	if getState(record) == Finished {
		isChanged, err = eraseOutcome(record)
	} else {
		isChanged, err = eraseTransaction(record, runtime)
	}
	if err != nil || !isChanged {
		return err
	}
	release, _ := p.lockRecord(id)
	if release == nil {
		return nil
	}
	defer release()
	return p.records.replaceValue(id[:], encoded, protocol.Marshal(record))
}

// findRuntime returns the zero value for a runtime that no host serves, whose outcomes may have no other copy.
func (p erasure) findRuntime(ctx context.Context, record *pb.IdempotencyRecord) (_ client.RuntimeInfo, err error) {
	name := record.Runtime
	if name == "" {
		if name, err = decodeRuntime(record); err != nil {
			return client.RuntimeInfo{}, err
		}
	}
	runtime, found := p.runtimes[name]
	if !found {
		if runtime, err = p.client.GetRuntimeInfo(ctx, name); err != nil && !isRuntimeGone(err) {
			return client.RuntimeInfo{}, err
		}
		p.runtimes[name] = runtime
	}
	return runtime, nil
}

func isRuntimeGone(err error) bool {
	_, isReplaced := errors.AsType[*client.ReplacedError](err)
	return isReplaced || errors.Is(err, client.ErrNoHost)
}

func eraseOutcome(record *pb.IdempotencyRecord) (isChanged bool, err error) {
	var report verify.Report
	if err := json.Unmarshal(record.Report, &report); err != nil || report.Result == nil && report.Events == nil {
		return false, err
	}
	report.Result, report.Events, report.Entry, record.IsErased = nil, nil, nil, true
	record.Report, err = json.Marshal(report)
	return true, err
}

// eraseTransaction drops an expired transaction once only the runtime's key is needed to tell whether it has executed.
// A key that expires cannot, so that transaction stays until the hosts have erased the rounds in which it may have.
func eraseTransaction(record *pb.IdempotencyRecord, runtime client.RuntimeInfo) (isChanged bool, _ error) {
	body := &pb.TransactionBody{}
	if err := proto.Unmarshal(record.Transaction.Body, body); err != nil || body.IdempotencyKey == nil {
		return false, err
	}
	lastUseTime := time.UnixMilli(body.ExpiryUnixMs)
	if !record.IsKeyPermanent {
		lastUseTime = lastUseTime.Add(runtime.Retention)
	}
	if !runtime.BlockTime.After(lastUseTime) || !time.Now().After(lastUseTime) {
		return false, nil
	}
	record.Transaction, record.HasUnresolvedAttempt, record.Runtime = nil, true, body.Runtime
	return true, nil
}

// restoreOutcome fetches the erased parts of an outcome, or sets its IsErased if the hosts no longer give them.
func (e *Executor) restoreOutcome(ctx context.Context, outcome *Outcome) error {
	transactionID, idErr := protocol.ParseHexadecimal("transaction_id", outcome.TransactionID)
	runtime, err := e.client.GetRuntimeInfo(ctx, outcome.Runtime)
	if err = errors.Join(idErr, err); err == nil && runtime.BlockTime.Sub(outcome.Time) <= runtime.Retention {
		var result *client.Result
		if result, err = e.client.FetchReceipt(ctx, e.key, outcome.Runtime, transactionID); err == nil {
			outcome.Report = verify.NewReport(&result.Execution)
			return nil
		}
	}
	isPruned := client.IsHistoryMissing(err) && !errors.Is(err, client.ErrHostUnavailable)
	if err != nil && !isPruned && !isRuntimeGone(err) && !client.HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN) {
		return err
	}
	outcome.IsErased = true
	return nil
}
