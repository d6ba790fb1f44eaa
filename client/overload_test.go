package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// queueModel is a runtime that seals capacity transactions in each step, and answers them pipelineDelay later.
type queueModel struct {
	backlog       backlog
	meter         queueDelayMeter
	now           time.Time
	capacity      int
	pipelineDelay time.Duration
	// clockOffset is the lead of the proposer's clock.
	clockOffset time.Duration
	// held are in the Client, pooled at the proposer, and sealed in rounds.
	held, pooled, sealed []*modelCall
}

type modelCall struct {
	submission
	sendTime, sealTime time.Time
}

const modelStep = 50 * time.Millisecond

// runSteps offers callCount transactions in each step, and returns the latencies of the answered ones.
func (m *queueModel) runSteps(duration time.Duration, callCount int) (latencies []time.Duration) {
	for range duration / modelStep {
		m.now = m.now.Add(modelStep)
		for ; len(m.sealed) > 0 && m.now.Sub(m.sealed[0].sealTime) >= m.pipelineDelay; m.sealed = m.sealed[1:] {
			call := m.sealed[0]
			call.delay = m.meter.measureReceipt(m.now, call.sendTime, call.sealTime.Add(m.clockOffset))
			m.backlog.removeSubmission(m.now, &call.submission, true)
			latencies = append(latencies, m.now.Sub(call.startTime))
		}
		for range callCount {
			call := &modelCall{submission: submission{startTime: m.now, lateTime: m.now.Add(time.Hour)}}
			m.backlog.addSubmission(&call.submission)
			m.held = append(m.held, call)
		}
		m.sendReleasedCalls()
		for count := min(m.capacity, len(m.pooled)); count > 0; count-- {
			m.pooled[0].sealTime = m.now
			m.sealed, m.pooled = append(m.sealed, m.pooled[0]), m.pooled[1:]
		}
	}
	return latencies
}

func (m *queueModel) sendReleasedCalls() {
	var held []*modelCall
	for _, call := range m.held {
		if call.queue != nil {
			held = append(held, call)
		} else {
			call.sendTime = m.now
			m.pooled = append(m.pooled, call)
		}
	}
	m.held = held
}

func newQueueModel(clockOffset time.Duration) *queueModel {
	m := &queueModel{now: time.Unix(1e9, 0), capacity: 100, pipelineDelay: 200 * time.Millisecond, clockOffset: clockOffset}
	m.runSteps(time.Second, 20)
	return m
}

func TestOverloadWaitsInTheClientWhileTheRuntimeStaysBusy(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, time.Minute, -time.Minute} {
		m := newQueueModel(clockOffset)
		m.runSteps(5*time.Second, 3*m.capacity)
		require.Len(t, m.runSteps(15*time.Second, 3*m.capacity), 15*20*m.capacity)
		require.Less(t, len(m.pooled), m.capacity*int(2*targetQueueDelay/modelStep))

		// The backlog drains at full speed, and new calls do not wait for that.
		m.runSteps(time.Second, 20)
		latencies := m.runSteps(5*time.Second, 20)
		require.Len(t, latencies, 5*20*m.capacity)
		quickCount := 0
		for _, latency := range latencies {
			if latency <= m.pipelineDelay+2*targetQueueDelay {
				quickCount++
			}
		}
		require.InDelta(t, 5*20*20, quickCount, 100)
		m.runSteps(time.Minute, 20)
		require.Empty(t, m.held)
		require.Zero(t, m.backlog.accounts[protocol.PublicKey{}].window)
	}
}

func TestWindowRecoversWithinASecondAndAHalfOnceTheRuntimeDoes(t *testing.T) {
	m := newQueueModel(0)
	m.capacity = 10
	m.runSteps(10*time.Second, 100)
	m.capacity = 200
	m.runSteps(1500*time.Millisecond, 100)
	require.Len(t, m.runSteps(time.Second, 100), 20*m.capacity)
}

func TestNoTransactionIsHeldWithoutAQueue(t *testing.T) {
	for name, change := range map[string]func(*queueModel){
		"fivefold step":     func(*queueModel) {},
		"slow validators":   func(m *queueModel) { m.pipelineDelay = 3 * time.Second },
		"a later new clock": func(m *queueModel) { m.clockOffset = time.Minute },
	} {
		m := newQueueModel(0)
		change(m)
		for range 100 {
			m.runSteps(modelStep, m.capacity)
			require.Empty(t, m.held, name)
		}
	}
}

func TestOverdueTransactionStopsTheGrowthOfALargeBacklogOnly(t *testing.T) {
	for count, isHeld := range map[int]bool{maxUnlimitedSubmissions - 2: false, maxUnlimitedSubmissions: true} {
		s := newSimulation()
		d := &dispatch{route: s.route, kind: submitKind, sender: s, submission: &submission{}}
		require.NoError(t, d.start(s.now))
		fillBacklog(&s.route.backlog, s.now, count, count)
		s.reachDeadline(t, d)
		fillBacklog(&s.route.backlog, s.now, minWindow, minWindow)
		require.Equal(t, isHeld, s.route.backlog.addSubmission(&submission{}).released != nil)
	}
}

func TestRetryTimeBindsOnlyAConfirmedOverload(t *testing.T) {
	refusal := &protocol.RefusalError{Code: pb.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfter: protocol.MaxRetryAfter}
	for name, test := range map[string]struct {
		prepare     func(*simulation)
		isConfirmed bool
	}{
		"one host's word": {func(*simulation) {}, false},
		"the only host":   {func(s *simulation) { s.route.hosts = s.route.hosts[:1] }, true},
		"full rounds":     {func(s *simulation) { s.route.recordReceipt(s.now, s.route.hosts[0], true) }, true},
	} {
		delays := map[time.Duration]bool{}
		for range 10 {
			s := newSimulation()
			test.prepare(s)
			d := s.startTransaction(t)
			require.NoError(t, d.handleFailure(s.now, d.open[0], refusal))
			delay := d.deadline.Sub(s.now)
			require.Equal(t, test.isConfirmed, delay >= refusal.RetryAfter, name)
			require.LessOrEqual(t, delay, refusal.RetryAfter*3/2)
			delays[delay] = true
		}
		require.Greater(t, len(delays), 1, "delays have no jitter")
	}
}

func TestQueuedTransactionEndsAfterTheLongestOverloadWait(t *testing.T) {
	s := newSimulation()
	fillBacklog(&s.route.backlog, s.now, 100, 50)
	d := &dispatch{route: s.route, kind: submitKind, sender: s, submission: &submission{}, maxOverloadWait: time.Second}
	require.NoError(t, d.start(s.now))
	require.Empty(t, d.open)
	require.Equal(t, s.now.Add(time.Second), d.deadline)
	require.ErrorIs(t, d.handleDeadline(d.deadline), errPoolFull)
}

func TestDelaysRepeatOneLargeBacklogAtATime(t *testing.T) {
	s := newSimulation()
	demoteHost := func(name string, cause error) bool {
		h := s.route.findHost(name)
		h.link.requestCount.Store(bulkRequestCount)
		s.route.demoteHost(s.now, submitKind, h, cause)
		return h.isDemoted(submitKind)
	}
	require.True(t, demoteHost("a0", errAnswerLag))
	require.False(t, demoteHost("a1", errAnswerLag))
	require.True(t, demoteHost("a2", errUnresponsive))
	s.now = s.now.Add(bulkDemotionInterval)
	require.True(t, demoteHost("a1", errAnswerLag))
}
