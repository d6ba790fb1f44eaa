package api

import (
	"sync"
	"time"
)

// An admission has a fixed cost: a batch of signatures, the round machine's lock, and a step of that machine. Many
// clients and hosts with a few transactions each would pay it thousands of times a second.
// journal/full-machines.md has the measurements.
const (
	// contendedAdmissionInterval is the time between two groups on a full machine.
	contendedAdmissionInterval = 10 * time.Millisecond
	// A caller with more than maxGroupedSubmissions amortizes the fixed cost by itself.
	maxGroupedSubmissions = 64
	// A session with more than maxGroupedSessionRequests unanswered requests must not wait, because a group holds one of
	// its few workers.
	maxGroupedSessionRequests = 8
)

// admissionGroups joins the small admissions of a runtime. It is safe for concurrent use, and its zero value is ready.
type admissionGroups struct {
	mutex sync.Mutex
	// waiting is nil unless a group waits for nextStartTime.
	waiting       *admissionGroup
	nextStartTime time.Time
}

type admissionGroup struct {
	submissions []*submission
	isAdmitted  chan struct{}
}

// admitInGroup returns once some caller's admit has got a copy of submissions, within at most MaxChunkSubmissions.
// A call waits only if another group has started less than that group's interval ago.
func (g *admissionGroups) admitInGroup(submissions []*submission, interval time.Duration, admit func([]*submission)) {
	g.mutex.Lock()
	if group := g.waiting; group != nil && len(group.submissions)+len(submissions) <= MaxChunkSubmissions {
		group.submissions = append(group.submissions, submissions...)
		g.mutex.Unlock()
		<-group.isAdmitted
		return
	}
	group := &admissionGroup{submissions: append([]*submission(nil), submissions...), isAdmitted: make(chan struct{})}
	defer close(group.isAdmitted)
	g.waiting = group
	if delay := time.Until(g.nextStartTime); delay > 0 {
		g.mutex.Unlock()
		time.Sleep(delay)
		g.mutex.Lock()
	}
	if g.waiting == group {
		g.waiting, g.nextStartTime = nil, time.Now().Add(interval)
	}
	g.mutex.Unlock()
	admit(group.submissions)
}

// selectGroupInterval returns 0 for submissions that join no group. While the admission slots are taken, a group
// would make light accounts' callers wait for those of heavy ones.
func (r *Runtime) selectGroupInterval(submissions []*submission) time.Duration {
	first := submissions[0]
	if len(submissions) > maxGroupedSubmissions || r.admissions.isFull() ||
		first.isFromClient() && first.outbox.countRequests() > maxGroupedSessionRequests {
		return 0
	}
	return r.node.Contention.MeasureContention().Interpolate(0, contendedAdmissionInterval)
}
