package client

import (
	"cmp"
	"context"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// exchange obtains one verified answer from the hosts of a runtime. It performs the I/O that a dispatch decides on.
type exchange[Result any] struct {
	runtime string
	kind    requestKind
	restriction
	submission *submission
	// transaction is nil unless the request submits one.
	transaction *protocol.Transaction
	// buildRequest returns a new message. overdue means that another node has had time to answer.
	buildRequest func(node string, overdue bool) *pb.Request
	// scoped is zero for a request that has no attested form.
	scoped scopedQuery
	// searchesHistory means that the caller can prove how a transaction has ended after an EXPIRED refusal.
	searchesHistory bool
	// checkAnswer must have no side effects: it also runs on late answers, after run has returned.
	checkAnswer func(answer) (Result, error)

	client   *Client
	dispatch dispatch
	done     chan *attempt
	timer    *time.Timer
	// isScoped is set once the requests need a signed query.
	isScoped bool
	// hasCrossedEpoch is set once a request was repeated for an epoch change, which excuses only one answer.
	hasCrossedEpoch bool
}

// exchangeEvent is the reason why an exchange stops waiting.
type exchangeEvent int

const (
	attemptFinished exchangeEvent = iota
	deadlinePassed
	hostDemoted
	turnReached
	predecessorEnded
	contextEnded
)

// run reports missing history only after it has asked the hosts of the whole registry.
func (e *exchange[Result]) run(ctx context.Context, c *Client) (none Result, _ error) {
	// This starts a probe, whose result a later timeout needs.
	c.isProcessLate()
	r, err := c.getRoute(ctx, e.runtime)
	if err != nil {
		return none, err
	}
	table := r.routingTable.Load()
	result, err := e.askHosts(ctx, c, r)
	if table.excerpt == nil || !IsHistoryMissing(err) {
		return result, err
	}
	if found, fetchErr := c.findHiddenHosts(ctx, e.runtime, table); !found {
		return none, cmp.Or(fetchErr, err)
	}
	return e.run(ctx, c)
}

func (e *exchange[Result]) askHosts(ctx context.Context, c *Client, r *route) (none Result, _ error) {
	if err := c.checkKeyRuntime(e.transaction); err != nil {
		return none, err
	}
	if err := c.checkTip(e.runtime, r.routingTable.Load()); err != nil {
		return none, err
	}
	c.slots.acquireFirstSlot()
	defer c.slots.releaseSlot()
	c.callRate.recordCall(time.Now())
	c.callCount.Add(1)
	defer c.callCount.Add(-1)
	e.client = c
	e.dispatch = dispatch{
		route: r, kind: e.kind, sender: e, restriction: e.restriction,
		submission: e.submission, transaction: e.transaction, searchesHistory: e.searchesHistory,
	}
	if e.submission != nil {
		e.dispatch.maxOverloadWait = c.options.MaxOverloadWait
	}
	e.done = make(chan *attempt, maxOpenAttempts)
	e.isScoped = c.isScopedReader(e.scoped.key, e.runtime)
	result, err := e.awaitResult(ctx)
	if err != nil {
		e.release()
		return none, err
	}
	if len(e.dispatch.open) == 0 {
		e.release()
	} else {
		c.startTask(e.checkLateAttempts)
	}
	return result, nil
}

func (e *exchange[Result]) awaitResult(ctx context.Context) (result Result, err error) {
	if err := ctx.Err(); err != nil {
		return result, err
	}
	d := &e.dispatch
	defer func() { d.finish(time.Now(), err == nil) }()
	for err = d.start(time.Now()); err == nil; {
		switch event, finished := e.waitForEvent(ctx); event {
		case attemptFinished:
			if needsRepetition := e.client.observeAnswerForm(e.scoped, finished); needsRepetition {
				e.isScoped = true
				d.repeatAttempt(finished)
				continue
			}
			result, err = verifyAttempt(ctx, e.client, finished, e.checkAnswer)
			if err == nil {
				if err = e.client.recordRound(ctx, finished); err != nil {
					return result, err
				}
				if e.kind == submitKind {
					d.route.recordReceipt(time.Now(), finished.host, finished.proof.isRoundFull())
				}
				d.handleSuccess(time.Now(), finished, finished.proof.getInput())
				return result, nil
			}
			if err := e.client.checkOpen(); err != nil {
				return result, err
			}
			if !e.hasCrossedEpoch && e.client.isFromEndedEpoch(finished) {
				e.hasCrossedEpoch = true
				d.repeatAttempt(finished)
				err = nil
				continue
			}
			err = d.handleFailure(time.Now(), finished, err)
		case deadlinePassed:
			if err := e.client.checkOpen(); err != nil {
				return result, err
			}
			err = d.handleDeadline(time.Now())
		case hostDemoted:
			err = d.handleDemotion(time.Now())
		case turnReached:
			if err := e.client.checkOpen(); err != nil {
				return result, err
			}
			err = d.handleTurn(time.Now())
		case predecessorEnded:
			err = d.handlePredecessorEnd(time.Now())
		case contextEnded:
			err = transport.WrapContextError(ctx, d.handleCancellation(time.Now()))
		}
		if err == nil && d.needsRoute {
			err = e.refreshRoute(ctx)
		}
	}
	return result, err
}

// waitForEvent requires a work slot, which it gives up meanwhile. The attempt is set with attemptFinished.
func (e *exchange[Result]) waitForEvent(ctx context.Context) (exchangeEvent, *attempt) {
	if delay := time.Until(e.dispatch.deadline); e.timer == nil {
		e.timer = time.NewTimer(delay)
	} else {
		e.timer.Reset(delay)
	}
	e.client.slots.releaseSlot()
	event, finished := e.selectEvent(ctx)
	e.client.slots.acquireSlot()
	// An answer that has arrived during the wait for the slot makes another attempt needless. The deadline
	// and the demotion remain, and end the next wait.
	if (event == deadlinePassed || event == hostDemoted) && len(e.done) > 0 {
		return attemptFinished, <-e.done
	}
	return event, finished
}

func (e *exchange[Result]) selectEvent(ctx context.Context) (exchangeEvent, *attempt) {
	if e.dispatch.deadline.IsZero() {
		e.timer.Stop()
	}
	var predecessorDone <-chan struct{}
	if e.dispatch.awaitsPredecessor() {
		predecessorDone = e.dispatch.predecessorDone
	}
	select {
	case <-predecessorDone:
		return predecessorEnded, nil
	case <-e.dispatch.turn.released:
		return turnReached, nil
	case finished := <-e.done:
		return attemptFinished, finished
	case <-e.timer.C:
		return deadlinePassed, nil
	case <-e.dispatch.demoted:
		return hostDemoted, nil
	case <-ctx.Done():
		return contextEnded, nil
	}
}

func (e *exchange[Result]) refreshRoute(ctx context.Context) error {
	e.dispatch.needsRoute = false
	return e.client.slots.waitWithoutSlot(func() error {
		_, err := e.client.getRoute(ctx, e.runtime)
		return err
	})
}

// checkLateAttempts judges the hosts whose attempts were still open when the caller got its answer.
func (e *exchange[Result]) checkLateAttempts() {
	c, d := e.client, &e.dispatch
	c.slots.acquireSlot()
	defer c.slots.releaseSlot()
	defer e.release()
	for len(d.open) > 0 {
		event, late := e.waitForEvent(c.ctx)
		if c.checkOpen() != nil {
			return
		}
		if event == deadlinePassed {
			d.demoteLaggingHosts(time.Now())
			return
		}
		switch _, err := verifyAttempt(c.ctx, c, late, e.checkAnswer); {
		case err == nil:
			d.handleLateResult(time.Now(), late, late.proof.getInput(), nil)
		case e.isScoped && late.request.ScopedQuery == nil, c.isFromEndedEpoch(late):
			// An honest host may give this answer.
			d.removeAttempt(late)
		default:
			d.handleLateResult(time.Now(), late, nil, err)
		}
	}
}

func (e *exchange[Result]) startAttempt(h *host, isOverdue bool) *attempt {
	a := &attempt{host: h, request: e.buildRequest(h.name, isOverdue), done: e.done}
	a.request.Runtime = e.runtime
	// A busy Client has a recent round when the answer arrives.
	if h.link.requestCount.Load() < busyRequestCount {
		a.request.VerifiedRound = e.client.verified.getRound(e.runtime).Round
	}
	if e.isScoped {
		a.request.ScopedQuery = e.client.signScopedQuery(e.runtime, e.scoped)
		a.request.MinRound = max(a.request.MinRound, e.scoped.minRound)
	}
	e.client.sendAttempt(a)
	return a
}

func (e *exchange[Result]) cancelAttempt(a *attempt) (isCancelled bool) { return a.cancel() }

func (e *exchange[Result]) release() {
	if e.timer != nil {
		e.timer.Stop()
	}
	e.dispatch.cancelAttempts()
}
