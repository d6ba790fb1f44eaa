package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/frontend/idempotency"
	"github.com/maren-ledger/maren/protocol"
)

// maxPendingBytes keeps the running calls within the share of a node's pool that one account's
// waiting transactions may use.
const maxPendingBytes = 8 << 20

const expiryPollInterval = 250 * time.Millisecond

// pass submits lines until the file ends or a transaction expires. The successors of an expired
// transaction expire too, and the next pass signs them all again.
//
// Three goroutines handle the lines in order: one reads their records, one chains their transactions, and
// one reports their results. All else, including the signature, runs on a goroutine for each line.
type pass struct {
	*Run
	tasks               *errgroup.Group
	slots, pendingBytes *semaphore.Weighted
	opened, started     chan *runningLine

	// predecessors holds the line that this pass chained last for each runtime.
	predecessors map[string]*runningLine
	// chainEnds holds the ID of the transaction that each runtime's last running line has, if all earlier
	// lines precede that one.
	chainEnds map[string]protocol.Hash
	// readErr ends the pass after the running lines.
	readErr error
	// lastStored is the channel stored of the line that this pass chained last.
	lastStored <-chan struct{}
	// resumed counts the running lines whose transactions an earlier pass signed.
	resumed sync.WaitGroup
	// hasGap is set before a line without a result ends. No further line is signed then.
	hasGap atomic.Bool
}

// runningLine belongs to its goroutine until done is closed, except for the immutable transaction.
type runningLine struct {
	entry
	// attempt is nil if the line's key belongs to another call.
	attempt *idempotency.Attempt
	// transaction is nil unless this pass has built it.
	transaction *protocol.Transaction
	// Transactions are stored in order, so that a crash leaves none without its predecessor.
	previousStored <-chan struct{}
	stored         chan struct{}

	result Result
	err    error
	done   chan struct{}
}

// errGap ends the signing of a pass. The line that caused it reports its own error.
var errGap = errors.New("an earlier line has no result")

func (r *Run) runPass(ctx context.Context, firstLine int, report func(Result) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	noneStored := make(chan struct{})
	close(noneStored)
	p := &pass{
		Run: r, tasks: tasks, predecessors: map[string]*runningLine{}, chainEnds: map[string]protocol.Hash{}, lastStored: noneStored,
		opened: make(chan *runningLine, r.config.Concurrency), started: make(chan *runningLine, 2*r.config.Concurrency),
		slots: semaphore.NewWeighted(int64(r.config.Concurrency)), pendingBytes: semaphore.NewWeighted(maxPendingBytes),
	}
	opening, stopOpening := context.WithCancelCause(ctx)
	tasks.Go(func() error {
		defer close(p.opened)
		err := p.openLines(opening, firstLine)
		if errors.Is(context.Cause(opening), errGap) {
			return nil
		}
		return err
	})
	tasks.Go(func() error {
		defer close(p.started)
		err := p.startLines(ctx)
		stopOpening(errGap)
		for line := range p.opened {
			if line.attempt != nil {
				line.attempt.Abort()
			}
		}
		if errors.Is(err, errGap) {
			return nil
		}
		return err
	})
	var firstLineErr error
	tasks.Go(func() error {
		for line := range p.started {
			<-line.done
			if firstLineErr == nil {
				firstLineErr = line.err
			}
			if firstLineErr != nil {
				continue
			}
			if err := report(line.result); err != nil {
				return err
			}
		}
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	return cmp.Or(p.readErr, firstLineErr)
}

func (p *pass) openLines(ctx context.Context, firstLine int) error {
	for e, err := range p.file.readEntries() {
		if err != nil {
			p.readErr = err
			break
		}
		if e.line < firstLine {
			continue
		}
		line, err := p.openLine(ctx, e)
		if err != nil {
			return p.wrapLineError(e, err)
		}
		p.opened <- line
	}
	return nil
}

// openLine releases no semaphore after an error, which ends the pass.
func (p *pass) openLine(ctx context.Context, e entry) (*runningLine, error) {
	if err := p.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := p.pendingBytes.Acquire(ctx, int64(len(e.request.Call.Args))); err != nil {
		return nil, err
	}
	attempt, err := p.state.executor.BeginAttempt(ctx, e.buildRequest(p.record.ID))
	if err != nil && !errors.Is(err, client.ErrKeyConflict) {
		return nil, err
	}
	return &runningLine{entry: e, attempt: attempt, result: Result{Line: e.line}, done: make(chan struct{})}, nil
}

func (p *pass) endLine(line *runningLine) {
	sizeBytes := int64(len(line.request.Call.Args))
	// A line that waits for the reporter holds only its result.
	line.entry = entry{}
	line.attempt = nil
	close(line.done)
	p.slots.Release(1)
	p.pendingBytes.Release(sizeBytes)
}

func (p *pass) startLines(ctx context.Context) error {
	for line := range p.opened {
		if err := p.startLine(ctx, line); err != nil {
			return p.wrapLineError(line.entry, err)
		}
		select {
		case p.started <- line:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (p *pass) wrapLineError(e entry, err error) error {
	return fmt.Errorf("%s: line=%d: %w", p.config.Path, e.line, err)
}

func (p *pass) startLine(ctx context.Context, line *runningLine) error {
	if line.attempt == nil {
		line.result.Error = protocol.ErrorKeyConflict
		p.endLine(line)
		return nil
	}
	state := line.attempt.GetState()
	var err error
	switch state {
	case idempotency.Unsigned:
		err = p.chainLine(ctx, line)
	case idempotency.Pending:
		if err = p.waitForOtherCall(ctx, line); err == nil {
			err = p.orderStoredLine(ctx, line)
		}
	}
	if err != nil {
		line.attempt.Abort()
		return err
	}
	if state == idempotency.Pending {
		p.resumed.Add(1)
	}
	p.tasks.Go(func() error {
		if state == idempotency.Pending {
			defer p.resumed.Done()
		}
		defer p.endLine(line)
		return p.finishLine(ctx, line)
	})
	return nil
}

// waitForOtherCall waits until the line's stored transaction has expired, if that is another call's under the same
// idempotency_key. Resolving a transaction sends it, and the file no longer asks for that call.
func (p *pass) waitForOtherCall(ctx context.Context, line *runningLine) error {
	if !line.attempt.HasOtherCall() {
		return nil
	}
	stored, err := line.attempt.DecodeStoredTransaction()
	if err != nil {
		return err
	}
	description := fmt.Sprintf("an earlier command has signed another call with the line's idempotency_key, which may execute until %s",
		time.UnixMilli(stored.Body.ExpiryUnixMs).Format(time.RFC3339))
	ctx, cancel := context.WithTimeout(ctx, p.config.CallTimeout)
	defer cancel()
	for isFirstCheck := true; ; isFirstCheck = false {
		info, err := p.config.Client.GetRuntimeInfo(ctx, stored.Body.Runtime)
		if err != nil || stored.Body.ExpiryUnixMs < info.BlockTime.UnixMilli() {
			return err
		}
		if isFirstCheck {
			p.config.Warn(fmt.Sprintf("line=%d waits, because %s", line.line, description))
		}
		select {
		case <-time.After(expiryPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", description, ctx.Err())
		}
	}
}

// orderStoredLine waits for the earlier lines, unless the line's stored transaction cannot execute before them.
// It may have been signed for another order of the file, or for none.
func (p *pass) orderStoredLine(ctx context.Context, line *runningLine) error {
	if p.config.IsUnordered {
		return nil
	}
	runtime := line.request.Call.Runtime
	stored, err := line.attempt.DecodeStoredTransaction()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, p.config.CallTimeout)
	defer cancel()
	info, err := p.config.Client.GetRuntimeInfo(ctx, runtime)
	if err != nil {
		return err
	}
	if stored.Body.ExpiryUnixMs < info.BlockTime.UnixMilli() {
		delete(p.chainEnds, runtime)
		return nil
	}
	if chainEnd, found := p.chainEnds[runtime]; !found || !chainEnd.Equal(stored.Body.GetPredecessor().GetTransactionId()) {
		p.resumed.Wait()
		if previous := p.predecessors[runtime]; previous != nil {
			<-previous.done
		}
		if p.hasGap.Load() {
			return errGap
		}
	}
	p.chainEnds[runtime] = stored.ID
	return nil
}

func (p *pass) chainLine(ctx context.Context, line *runningLine) error {
	ctx, cancel := context.WithTimeout(ctx, 2*p.config.CallTimeout)
	defer cancel()
	runtime := line.request.Call.Runtime
	predecessor, err := p.selectPredecessor(ctx, runtime)
	if err != nil {
		return err
	}
	// This comes second, because selectPredecessor takes every line that has ended for executed.
	if p.hasGap.Load() {
		return errGap
	}
	if line.transaction, err = line.attempt.BuildTransaction(ctx, predecessor); err != nil {
		return err
	}
	p.predecessors[runtime] = line
	p.chainEnds[runtime] = line.transaction.ID
	line.previousStored = p.lastStored
	line.stored = make(chan struct{})
	p.lastStored = line.stored
	return nil
}

// submitCall returns the line's outcome, and ends its attempt.
func (l *runningLine) submitCall(ctx context.Context) (*idempotency.Outcome, error) {
	if l.transaction != nil {
		l.attempt.SignTransaction()
		<-l.previousStored
		err := l.attempt.StoreTransaction()
		close(l.stored)
		if err != nil {
			l.attempt.Abort()
			return nil, err
		}
	}
	return l.attempt.Finish(ctx)
}

// selectPredecessor returns the transaction that the runtime's next line must follow, or nil once all
// earlier lines have ended. It waits for the lines that a predecessor cannot order.
func (p *pass) selectPredecessor(ctx context.Context, runtime string) (*protocol.Transaction, error) {
	if p.config.IsUnordered {
		return nil, nil
	}
	p.resumed.Wait()
	previous := p.predecessors[runtime]
	if previous == nil {
		return nil, nil
	}
	info, err := p.config.Client.GetRuntimeInfo(ctx, runtime)
	if err != nil {
		return nil, err
	}
	if info.EngineVersion == 1 {
		<-previous.done
	}
	select {
	case <-previous.done:
		return nil, nil
	default:
		return previous.transaction, nil
	}
}

// finishLine returns nil for an expired transaction, so that the other running lines get their proofs too.
func (p *pass) finishLine(ctx context.Context, line *runningLine) error {
	ctx, cancel := context.WithTimeout(ctx, p.config.CallTimeout)
	defer cancel()
	outcome, err := line.submitCall(ctx)
	switch {
	case err == nil:
		line.result.Outcome = outcome
		line.result.Error = outcome.Error
	case errors.Is(err, client.ErrKeyConflict):
		line.result.Error = protocol.ErrorKeyConflict
	case errors.Is(err, idempotency.ErrOutcomePruned), errors.Is(err, client.ErrKeyWindowExpired):
		line.result.Unknown = err.Error()
	default:
		p.hasGap.Store(true)
		line.err = p.wrapLineError(line.entry, err)
	}
	if errors.Is(err, client.ErrAttemptExpired) {
		return nil
	}
	return line.err
}
