package api

import (
	"slices"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A poll is the request of a scoped stream that has caught up. An attested answer costs much more than an event,
// so the host answers polls in groups that share a quorum's signatures, and only once they have items.
// journal/many-subscribers.md has the measurements.
const (
	// pollInterval is the time between two answers to a stream that always has events. It grows to
	// contendedPollInterval on a full machine, where an idle poll still has two turns within roundWaitTimeout.
	pollInterval          = 200 * time.Millisecond
	contendedPollInterval = roundWaitTimeout / 2
	// maxGroupPolls bounds the burst of work of one group. The groups divide the interval among them.
	maxGroupPolls = 64
	// After a group without answers, the next round ends the wait, but not before minIdleInterval or on a full machine.
	minIdleInterval = 25 * time.Millisecond
)

// isPoll reports whether a query may wait for a group. A client that does not know its round to be finalized
// expects to wait. A stream that is a whole page behind, or within a round, is answered at once.
func (r *Runtime) isPoll(pending *query, tipRound uint64) bool {
	if pending.request.ScopedQuery == nil {
		return false
	}
	request := pending.request.GetOutcomes()
	if !request.GetIsPoll() && pending.minRound >= request.GetRound() && pending.request.GetChanges() == nil {
		return false
	}
	scoped, err := attestation.DecodeQuery(r.node.Chain, r.name, pending.request.ScopedQuery)
	if err != nil {
		return false
	}
	firstRound, isStream := scoped.FindStreamRound()
	return isStream && tipRound-min(tipRound, firstRound) < protocol.MaxEventRounds
}

type poll struct {
	waitingQuery
	// idleRound is the newest round at which its answer had no item.
	idleRound uint64
}

// pollQueue holds a runtime's polls in the order of their turns. It is safe for concurrent use.
type pollQueue struct {
	mutex sync.Mutex
	polls []poll
	// isServed means that a goroutine runs servePolls.
	isServed bool
}

func (q *pollQueue) addPolls(added ...poll) (needsServer bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.polls = append(q.polls, added...)
	needsServer, q.isServed = !q.isServed, true
	return needsServer
}

// takeGroup returns the next polls, and their share of turnInterval. If there are none, servePolls must end.
func (q *pollQueue) takeGroup(turnInterval time.Duration) (group []poll, interval time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isServed = len(q.polls) > 0; !q.isServed {
		return nil, 0
	}
	groupCount := (len(q.polls) + maxGroupPolls - 1) / maxGroupPolls
	group = slices.Clone(q.polls[:(len(q.polls)+groupCount-1)/groupCount])
	q.polls = slices.Delete(q.polls, 0, len(group))
	return group, turnInterval / time.Duration(groupCount)
}

func (r *Runtime) addPoll(waiting waitingQuery) {
	if r.polls.addPolls(poll{waitingQuery: waiting}) {
		r.service.tasks.Go(r.servePolls)
	}
}

// servePolls takes at most one core, and runs only while the runtime has polls.
func (r *Runtime) servePolls() {
	for {
		contention := r.node.Contention.MeasureContention()
		turnInterval := contention.Interpolate(pollInterval, contendedPollInterval)
		group, interval := r.polls.takeGroup(turnInterval)
		if len(group) == 0 {
			return
		}
		r.replica.ReportDemand()
		startTime, tipRound := time.Now(), r.snapshots.GetServedRound()
		// A poll that waits for one more turn must still be answered when its client expects that.
		if r.answerGroup(group, tipRound, roundWaitTimeout-turnInterval) {
			// After the end of ctx, the next groups get their refusals at once.
			_ = wait.Sleep(r.ctx, interval-time.Since(startTime))
		} else if wait.Sleep(r.ctx, contention.Interpolate(min(minIdleInterval, interval), interval)) == nil {
			r.snapshots.WaitForRound(tipRound+1, time.After(interval-time.Since(startTime)))
		}
	}
}

// answerGroup returns to the queue the polls that have no item yet, up to maxIdleAge. It never waits for a client or a budget.
func (r *Runtime) answerGroup(group []poll, tipRound uint64, maxIdleAge time.Duration) (hasAnswered bool) {
	var answered []unattestedResponse
	var idle []poll
	isServing := r.snapshots.IsServing() && r.ctx.Err() == nil
	for _, next := range group {
		mayWait := isServing && time.Since(next.arrivalTime) < maxIdleAge
		if mayWait && (tipRound < next.getAwaitedRound() || tipRound == next.idleRound) {
			idle = append(idle, next)
			continue
		}
		var response *pb.Response
		if next.outbox.isReady() {
			response = r.tryComputeResponse(next.query, next.budget)
		}
		switch {
		case response == nil:
			r.answerLater(next.waitingQuery, 0)
			continue
		case response.GetAttested() == nil:
			r.service.tasks.Go(func() { r.sendAnswer(next.reply, response) })
		case mayWait && next.unattested.Answer.IsIdle:
			next.idleRound = tipRound
			idle = append(idle, next)
			continue
		default:
			answered = append(answered, unattestedResponse{next.query, response})
		}
		next.endWait()
	}
	r.polls.addPolls(idle...)
	r.attestResponses(r.verifyPolls(answered))
	return len(answered) > 0
}

// verifyPolls refuses the polls with an invalid signature, so that no seat has to check the others.
func (r *Runtime) verifyPolls(answered []unattestedResponse) (verified []unattestedResponse) {
	queries := make([]*attestation.Query, len(answered))
	for index, pending := range answered {
		queries[index] = pending.unattested.Query
	}
	for index, err := range attestation.VerifyQueries(queries) {
		pending := answered[index]
		if err != nil {
			r.sendAnswer(pending.reply, r.buildRefusal(err))
			continue
		}
		pending.unattested.IsPoll = true
		verified = append(verified, pending)
	}
	return verified
}
