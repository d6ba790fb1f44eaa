package api

import (
	"sync"

	"github.com/maren-ledger/maren/protocol"
)

// maxLightSubmissions is the number of an account's waiting submissions up to which they pass the others.
const maxLightSubmissions = 64

// admissionQueue keeps a burst of submissions from taking the cores that its execution needs. Each of its
// two lanes is a FIFO queue for a few slots. An account with many waiting submissions uses only the main
// lane, however it spreads them over sessions, peers and messages. It is safe for concurrent use.
type admissionQueue struct {
	mainSlots, lightSlots chan struct{}

	mutex sync.Mutex
	// waitingCounts has no zero values. Signatures are still unchecked, so a forger can move an account to
	// the main lane, until it has used up its budget for invalid signatures.
	waitingCounts map[protocol.PublicKey]int
}

func newAdmissionQueue(slotCount int) *admissionQueue {
	return &admissionQueue{
		mainSlots:     make(chan struct{}, slotCount),
		lightSlots:    make(chan struct{}, slotCount),
		waitingCounts: map[protocol.PublicKey]int{},
	}
}

// runAdmission passes each of the decoded submissions to admit once, while it holds a slot.
func (q *admissionQueue) runAdmission(submissions []*submission, admit func([]*submission)) {
	select {
	case q.mainSlots <- struct{}{}:
		admit(submissions)
		<-q.mainSlots
		return
	default:
	}
	counts := map[protocol.PublicKey]int{}
	for _, submitted := range submissions {
		counts[submitted.transaction.Account]++
	}
	q.addCounts(counts, 1)
	defer q.addCounts(counts, -1)
	light, heavy := q.splitByLane(submissions)
	runInLane(q.lightSlots, light, admit)
	runInLane(q.mainSlots, heavy, admit)
}

func (q *admissionQueue) isFull() bool { return len(q.mainSlots) == cap(q.mainSlots) }

func (q *admissionQueue) addCounts(counts map[protocol.PublicKey]int, sign int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for account, count := range counts {
		q.waitingCounts[account] += sign * count
		if q.waitingCounts[account] == 0 {
			delete(q.waitingCounts, account)
		}
	}
}

func (q *admissionQueue) splitByLane(submissions []*submission) (light, heavy []*submission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, submitted := range submissions {
		if q.waitingCounts[submitted.transaction.Account] <= maxLightSubmissions {
			light = append(light, submitted)
		} else {
			heavy = append(heavy, submitted)
		}
	}
	return light, heavy
}

func runInLane(slots chan struct{}, submissions []*submission, admit func([]*submission)) {
	if len(submissions) > 0 {
		slots <- struct{}{}
		admit(submissions)
		<-slots
	}
}
