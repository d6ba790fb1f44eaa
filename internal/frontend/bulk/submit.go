package bulk

import (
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

// Result is the outcome of one line.
type Result struct {
	Line int `json:"line"`
	// Outcome is nil if Unknown is set, or if the line's idempotency_key belongs to another call.
	*idempotency.Outcome
	// Error is the outcome's error code, or protocol.ErrorKeyConflict.
	Error string `json:"error,omitempty"`
	// Unknown says why no run can learn whether the line has executed. It can no longer execute.
	Unknown string `json:"unknown,omitempty"`
}

// SubmitCalls passes the results to report in line order. It stops at the first line that gets no
// verified outcome, unless no later run could get one either. A rejected call has an outcome.
func (r *Run) SubmitCalls(ctx context.Context, report func(Result) error) error {
	reportedLine := 0
	progressTime := time.Now()
	for {
		if err := r.checkFileVersion(); err != nil {
			return err
		}
		err := r.runPass(ctx, reportedLine+1, func(result Result) error {
			reportedLine = result.Line
			progressTime = time.Now()
			return report(result)
		})
		if err == nil {
			return r.checkFileVersion()
		}
		if !errors.Is(err, client.ErrAttemptExpired) || time.Since(progressTime) > r.config.CallTimeout {
			return err
		}
	}
}

func (r *Run) checkFileVersion() error {
	// A file that is moved away during its last pass has still been read whole.
	if version, err := r.file.readVersion(); err == nil && version != r.summary.version {
		return fmt.Errorf("%s was written during its submission", r.config.Path)
	}
	return nil
}

// pass submits lines until the file ends or a transaction expires. The successors of an expired
// transaction expire too, and the next pass signs them all again.
type pass struct {
	*Run
	tasks               *errgroup.Group
	slots, pendingBytes *semaphore.Weighted
	// started passes the lines to the reporter, in order.
	started chan *runningLine

	// predecessors holds the line that this pass signed last for each runtime.
	predecessors map[string]*runningLine
	// resumed counts the running lines whose transactions an earlier pass signed.
	resumed sync.WaitGroup
	// hasGap is set before a line without a result ends. No further line is signed then.
	hasGap atomic.Bool
}

// runningLine belongs to its goroutine until done is closed, except for the immutable transaction.
type runningLine struct {
	transaction *protocol.Transaction
	result      Result
	err         error
	done        chan struct{}
}

// errGap ends the signing of a pass. The line that caused it reports its own error.
var errGap = errors.New("an earlier line has no result")

func (r *Run) runPass(ctx context.Context, firstLine int, report func(Result) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	p := &pass{
		Run: r, tasks: tasks, started: make(chan *runningLine, 2*r.config.Concurrency), predecessors: map[string]*runningLine{},
		slots: semaphore.NewWeighted(int64(r.config.Concurrency)), pendingBytes: semaphore.NewWeighted(maxPendingBytes),
	}
	tasks.Go(func() error {
		defer close(p.started)
		if err := p.startLines(ctx, firstLine); !errors.Is(err, errGap) {
			return err
		}
		return nil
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
	return firstLineErr
}

func (p *pass) startLines(ctx context.Context, firstLine int) error {
	for e, err := range p.file.readEntries() {
		if err != nil {
			return err
		}
		if e.line < firstLine {
			continue
		}
		line, err := p.startLine(ctx, e)
		if err != nil {
			return p.wrapLineError(e, err)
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

// startLine releases no semaphore after an error, which ends the pass.
func (p *pass) startLine(ctx context.Context, e entry) (*runningLine, error) {
	line := &runningLine{result: Result{Line: e.line}, done: make(chan struct{})}
	sizeBytes := int64(len(e.request.Call.Args))
	if err := p.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := p.pendingBytes.Acquire(ctx, sizeBytes); err != nil {
		return nil, err
	}
	endLine := func() {
		close(line.done)
		p.slots.Release(1)
		p.pendingBytes.Release(sizeBytes)
	}
	attempt, err := p.executor.BeginAttempt(ctx, e.buildRequest(p.record.ID))
	if errors.Is(err, client.ErrKeyConflict) {
		line.result.Error = protocol.ErrorKeyConflict
		endLine()
		return line, nil
	}
	if err != nil {
		return nil, err
	}
	state := attempt.GetState()
	if state == idempotency.Unsigned {
		if err := p.signLine(ctx, e.request.Call.Runtime, attempt, line); err != nil {
			attempt.Abort()
			return nil, err
		}
	}
	if state == idempotency.Pending {
		p.resumed.Add(1)
	}
	p.tasks.Go(func() error {
		if state == idempotency.Pending {
			defer p.resumed.Done()
		}
		defer endLine()
		return p.finishLine(ctx, e, attempt, line)
	})
	return line, nil
}

func (p *pass) signLine(ctx context.Context, runtime string, attempt *idempotency.Attempt, line *runningLine) error {
	ctx, cancel := context.WithTimeout(ctx, 2*p.config.CallTimeout)
	defer cancel()
	predecessor, err := p.selectPredecessor(ctx, runtime)
	if err != nil {
		return err
	}
	// This comes second, because selectPredecessor takes every line that has ended for executed.
	if p.hasGap.Load() {
		return errGap
	}
	if err := attempt.Sign(ctx, predecessor); err != nil {
		return err
	}
	line.transaction = attempt.Transaction
	p.predecessors[runtime] = line
	return nil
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
func (p *pass) finishLine(ctx context.Context, e entry, attempt *idempotency.Attempt, line *runningLine) error {
	ctx, cancel := context.WithTimeout(ctx, p.config.CallTimeout)
	defer cancel()
	outcome, err := attempt.Finish(ctx)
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
		line.err = p.wrapLineError(e, err)
	}
	if errors.Is(err, client.ErrAttemptExpired) {
		return nil
	}
	return line.err
}
