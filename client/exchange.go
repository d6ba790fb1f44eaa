package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	maxOpenAttempts = 4
	// The interval between the hedges of one request doubles up to maxHedgeInterval.
	maxHedgeInterval = 2 * time.Second
	// maxAnswerLag is how long after the first valid answer another host may give its own.
	maxAnswerLag = 150 * time.Millisecond
)

var (
	errAnswerLag     = fmt.Errorf("no answer within max_answer_lag=%v of another node's", maxAnswerLag)
	errLocalOverload = errors.New("reported overload while another node answered promptly")
)

// exchange obtains one verified answer from the hosts of a runtime.
type exchange[Result any] struct {
	runtime string
	kind    requestKind
	restriction
	// buildRequest returns a new message. overdue means that another node has had time to answer.
	buildRequest func(node string, overdue bool) *pb.Request
	// scoped is zero for a request that has no attested form.
	scoped scopedQuery
	// searchesHistory means that the caller can prove how a transaction has ended after an EXPIRED refusal.
	searchesHistory bool
	// checkAnswer must have no side effects: it also runs on late answers, after run has returned.
	checkAnswer func(answer) (Result, error)

	client *Client
	route  *route
	done   chan *attempt
	// open holds the attempts that have not been received from done, oldest first.
	open []*attempt
	pass
	timer      *time.Timer
	hedgeDelay time.Duration
	backoff    transport.Backoff
	// demoted is set while a hedge lacks a token. It needs none once the awaited host is demoted.
	demoted <-chan struct{}
	overdue bool
	// isScoped is set once the requests need a signed query.
	isScoped bool
	// overloaded is the first host that has reported overload, or nil.
	overloaded  *host
	lastFailure error
}

// restriction adapts an exchange to a paged read. The zero value restricts nothing.
type restriction struct {
	// isAllowed limits the exchange to one pass over the nodes that it accepts.
	isAllowed func(node string) bool
	// isDuplicated sends the request to two nodes at once.
	isDuplicated  bool
	minHedgeDelay time.Duration
}

// pass records one iteration over the hosts, in which each is asked at most once.
type pass struct {
	failed   []*host
	refusals refusalTally
	// hasOverloadedHost means that a host has asked for a retry, after which it may give what the others lack.
	hasOverloadedHost bool
}

func (e *exchange[Result]) run(ctx context.Context, c *Client) (result Result, err error) {
	if e.route, err = c.getRoute(ctx, e.runtime); err != nil {
		return result, err
	}
	if err := c.checkTip(e.runtime, e.route.routingTable.Load()); err != nil {
		return result, err
	}
	c.slots.acquireSlot()
	defer c.slots.releaseSlot()
	e.client, e.done = c, make(chan *attempt, maxOpenAttempts)
	e.isScoped = c.isScopedReader(e.scoped.key, e.runtime)
	e.hedgeDelay = max(e.route.getHedgeDelay(e.kind), e.minHedgeDelay)
	e.timer = time.NewTimer(e.hedgeDelay)
	err = cmp.Or(ctx.Err(), c.checkOpen())
	if err == nil {
		if err = e.startNextAttempt(ctx); err == nil && e.isDuplicated {
			err = e.startNextAttempt(ctx)
		}
		if probed := e.route.selectProbe(e.kind, time.Now()); probed != nil && e.isEligible(probed) {
			e.startAttempt(probed)
		}
	}
	for err == nil {
		c.slots.releaseSlot()
		select {
		case finished := <-e.done:
			c.slots.acquireSlot()
			position := e.removeAttempt(finished)
			needsRepetition := c.observeAnswerForm(e.scoped, finished)
			if needsRepetition {
				e.isScoped = true
				e.startAttempt(finished.host)
				continue
			}
			if result, err = verifyAttempt(ctx, c, finished, e.checkAnswer); err == nil {
				if err = c.recordRound(ctx, finished.proof); err != nil {
					continue
				}
				e.recordSuccess(finished, position)
				return result, nil
			}
			if err = cmp.Or(c.checkOpen(), err); !errors.Is(err, ErrClosed) {
				err = e.handleFailure(ctx, finished.host, err)
			}
		case <-e.timer.C:
			c.slots.acquireSlot()
			err = e.handleTimeout(ctx)
		case <-e.demoted:
			c.slots.acquireSlot()
			err = e.startNextAttempt(ctx)
		case <-ctx.Done():
			c.slots.acquireSlot()
			if e.lastFailure == nil && len(e.open) > 0 {
				e.lastFailure = fmt.Errorf("node=%s has not answered", e.open[0].host.name)
				if e.isAllowed != nil {
					// No other host has overtaken it, and the restarted read must not choose it again.
					e.route.demoteHost(e.kind, e.open[0].host, e.lastFailure)
				}
			}
			err = transport.WrapContextError(ctx, hideUnconfirmedRefusal(e.lastFailure))
		}
	}
	e.releaseAttempts()
	return *new(Result), err
}

func (e *exchange[Result]) isEligible(h *host) bool {
	return (e.isAllowed == nil || e.isAllowed(h.name)) && !slices.Contains(e.failed, h) &&
		!slices.ContainsFunc(e.open, func(a *attempt) bool { return a.host == h })
}

func (e *exchange[Result]) startAttempt(h *host) {
	a := &attempt{host: h, request: e.buildRequest(h.name, e.overdue), done: e.done}
	a.request.Runtime = e.runtime
	if e.isScoped {
		a.request.ScopedQuery = e.client.signScopedQuery(e.runtime, e.scoped)
		a.request.MinRound = max(a.request.MinRound, e.scoped.minRound)
	}
	e.open = append(e.open, a)
	e.client.getSession(h.name).sendAttempt(a)
}

func (e *exchange[Result]) removeAttempt(a *attempt) (position int) {
	position = slices.Index(e.open, a)
	e.open = slices.Delete(e.open, position, position+1)
	return position
}

// startNextAttempt returns an error if the exchange is over.
func (e *exchange[Result]) startNextAttempt(ctx context.Context) error {
	e.demoted = nil
	e.timer.Reset(e.hedgeDelay)
	next := e.route.selectHost(e.kind, e.isEligible)
	if next == nil {
		if len(e.open) > 0 {
			return nil
		}
		e.timer.Reset(e.backoff.NextDelay())
		return e.finishPass(ctx)
	}
	if len(e.open) == maxOpenAttempts {
		// The oldest attempt stays, so that an answer which is slow at every host still arrives.
		replaced := e.open[1]
		if !replaced.session.cancelAttempt(replaced) {
			return nil
		}
		e.removeAttempt(replaced)
		e.failed = append(e.failed, replaced.host)
	}
	e.startAttempt(next)
	return nil
}

// finishPass ends the exchange if most operators have refused alike, and otherwise starts the next pass.
func (e *exchange[Result]) finishPass(ctx context.Context) error {
	asked := slices.Clone(e.failed)
	for _, a := range e.open {
		asked = append(asked, a.host)
	}
	refusal := e.refusals.findMajority(countOperators(asked))
	awaitsHost := e.hasOverloadedHost && HasRefusalCode(refusal, pb.RefusalCode_REFUSAL_CODE_PRUNED)
	if refusal != nil && !e.mayExecute(refusal) && !awaitsHost {
		refusal = e.refusals.attachNextRounds(refusal)
		if IsHistoryMissing(refusal) && len(e.refusals) < len(asked) {
			return fmt.Errorf("%w, and %w", refusal, ErrHostUnavailable)
		}
		return refusal
	}
	if e.isAllowed != nil && len(e.open) == 0 {
		return cmp.Or(hideUnconfirmedRefusal(e.lastFailure), ErrNoHost)
	}
	e.pass = pass{}
	return e.client.slots.waitWithoutSlot(func() error {
		_, err := e.client.getRoute(ctx, e.runtime)
		return err
	})
}

// mayExecute reports whether a node that has not refused holds the transaction, and may get it executed
// despite the others' refusal.
func (e *exchange[Result]) mayExecute(refusal error) bool {
	if e.searchesHistory && HasRefusalCode(refusal, pb.RefusalCode_REFUSAL_CODE_EXPIRED) {
		return false
	}
	return e.kind == submitKind && len(e.open) > 0 && !HasRefusalCode(refusal, pb.RefusalCode_REFUSAL_CODE_RETIRED)
}

func (e *exchange[Result]) handleTimeout(ctx context.Context) error {
	isHedge := len(e.open) > 0
	if isHedge {
		if e.overdue {
			e.hedgeDelay = min(2*e.hedgeDelay, maxHedgeInterval)
		}
		e.overdue = true
		next := e.route.selectHost(e.kind, e.isEligible)
		if next == nil {
			e.timer.Reset(e.hedgeDelay)
			if len(e.refusals) > 0 && e.hedgeDelay < maxHedgeInterval {
				// The only host that holds an old round may be the slowest to answer.
				return nil
			}
			return e.finishPass(ctx)
		}
		// The proposer has changed. It has to receive the transaction anyway, so this needs no token.
		if e.kind == submitKind && e.route.isProposer(next) {
			return e.startNextAttempt(ctx)
		}
	}
	switch {
	case !isHedge && e.overloaded == nil, e.route.budget.takeToken(time.Now()):
		return e.startNextAttempt(ctx)
	case isHedge:
		e.demoted = e.route.watchDemotion(e.kind, e.open[len(e.open)-1].host)
		e.timer.Reset(e.hedgeDelay)
	default:
		e.timer.Reset(e.backoff.NextDelay())
	}
	return e.client.checkOpen()
}

func (e *exchange[Result]) handleFailure(ctx context.Context, h *host, cause error) error {
	failure := fmt.Errorf("node=%s: %w", h.name, cause)
	// A refusal or a stale block says more than the connection error of some other node.
	if isDiagnostic(failure) || !isDiagnostic(e.lastFailure) {
		e.lastFailure = failure
	}
	e.failed = append(e.failed, h)
	switch refusal, isRefusal := errors.AsType[*protocol.RefusalError](cause); {
	case !isRefusal:
		e.route.demoteHost(e.kind, h, cause)
	case refusal.Code == pb.RefusalCode_REFUSAL_CODE_OVERLOADED:
		e.hasOverloadedHost = true
		// All hosts forward to one proposer, so an immediate retry elsewhere would only add load.
		if e.overloaded = cmp.Or(e.overloaded, h); len(e.open) > 0 {
			return nil
		}
		if e.timer.Reset(e.backoff.NextDelay()); e.route.selectHost(e.kind, e.isEligible) == nil {
			return e.finishPass(ctx)
		}
		return nil
	case !isTallied(refusal):
		e.route.demoteHost(e.kind, h, cause)
	case refusal.Code == pb.RefusalCode_REFUSAL_CODE_RETIRED && !e.route.routingTable.Load().isRetired(e.runtime):
		// A caller gives up for good after this code, so it counts only once the ledger proves it.
		e.route.demoteHost(e.kind, h, cause)
	default:
		e.refusals = append(e.refusals, hostRefusal{host: h, code: refusal.Code, nextRound: refusal.NextRound, err: failure})
		if e.refusals.hasQuorum(refusal.Code) && !e.mayExecute(refusal) {
			return failure
		}
	}
	if len(e.open) > 0 && !e.overdue {
		// Of a first attempt and its probe, one is still running.
		return nil
	}
	return e.startNextAttempt(ctx)
}

func isDiagnostic(err error) bool {
	_, isRefusal := errors.AsType[*protocol.RefusalError](err)
	_, isStale := errors.AsType[*verify.StaleError](err)
	return isRefusal || isStale
}

// recordSuccess takes the first valid answer, and the number of open attempts that are older.
func (e *exchange[Result]) recordSuccess(firstValidAttempt *attempt, olderCount int) {
	e.route.recordSuccess(e.kind, firstValidAttempt, true)
	e.route.budget.recordSuccess(e.overloaded != nil)
	if e.overloaded != nil && e.overloaded != firstValidAttempt.host && firstValidAttempt.latency < hedgeDelayBounds[e.kind].initial {
		e.route.demoteHost(e.kind, e.overloaded, errLocalOverload)
	}
	for _, refusal := range e.refusals {
		e.route.demoteHost(e.kind, refusal.host, refusal.err)
	}
	if len(e.open) == 0 {
		e.releaseAttempts()
		return
	}
	go e.checkLateAttempts(slices.Clone(e.open[:olderCount]))
}

// checkLateAttempts demotes a host for an invalid answer, or for having none long after a host that
// was asked later. Merely losing the race is no failure: honest hosts answer from the same block.
func (e *exchange[Result]) checkLateAttempts(olderAttempts []*attempt) {
	slots := e.client.slots
	slots.acquireSlot()
	defer slots.releaseSlot()
	defer e.releaseAttempts()
	e.timer.Reset(maxAnswerLag)
	for len(e.open) > 0 {
		slots.releaseSlot()
		select {
		case late := <-e.done:
			slots.acquireSlot()
			e.removeAttempt(late)
			if _, err := verifyAttempt(e.client.ctx, e.client, late, e.checkAnswer); err == nil {
				e.route.recordSuccess(e.kind, late, false)
			} else if late.request.ScopedQuery != nil || !e.isScoped {
				e.route.demoteHost(e.kind, late.host, err)
			}
		case <-e.timer.C:
			slots.acquireSlot()
			for _, a := range olderAttempts {
				if a.session.cancelAttempt(a) {
					e.route.demoteHost(e.kind, a.host, errAnswerLag)
				}
			}
			return
		}
	}
}

func (e *exchange[Result]) releaseAttempts() {
	e.timer.Stop()
	for _, a := range e.open {
		a.session.cancelAttempt(a)
	}
}
