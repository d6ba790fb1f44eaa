package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// occasionalLinks is the simulation's network for an occasional Client.
type occasionalLinks struct {
	*recordingLinks
	isCrowded map[string]bool
}

func (l occasionalLinks) getLinkStatus(link *link) linkStatus {
	status := l.statuses[link.node]
	status.isClientOccasional = true
	status.isCrowded = status.isComplete && l.isCrowded[link.node]
	return status
}

// newOccasionalSimulation returns a Client that is connected only to a0.
func newOccasionalSimulation() (*simulation, occasionalLinks) {
	s := newSimulation()
	s.route.proposer = "d1"
	links := occasionalLinks{recordChecks(s), map[string]bool{}}
	s.route.links = links
	s.advanceTime(time.Second, submitKind)
	for name, status := range s.statuses {
		status.isConnected = name == "a0"
		s.statuses[name] = status
	}
	s.route.discardRankings()
	return s, links
}

func (s *simulation) waitForHedge(t *testing.T) *dispatch {
	d := s.startTransaction(t)
	for len(d.open) == 1 {
		s.reachDeadline(t, d)
	}
	return d
}

func TestCallRateIgnoresAStall(t *testing.T) {
	var calls callRate
	now := time.Now()
	sendCalls := func(callsPerSecond int) {
		for range 30 * callsPerSecond {
			now = now.Add(time.Second / time.Duration(callsPerSecond))
			calls.recordCall(now)
		}
	}
	sendCalls(maxOccasionalRate / 2)
	require.True(t, calls.isOccasional())
	sendCalls(2 * maxOccasionalRate)
	require.False(t, calls.isOccasional())
	sendCalls(1)
	require.True(t, calls.isOccasional())
}

func TestOccasionalClientAddsFewRequestsAndSparesTheProposerInAStall(t *testing.T) {
	s, links := newOccasionalSimulation()
	var waiting []*dispatch
	for end := s.now.Add(3500 * time.Millisecond); s.now.Before(end); s.now = s.now.Add(100 * time.Millisecond) {
		s.route.findHost("a0").link.addRequests(1)
		waiting = append(waiting, s.startTransaction(t))
		for _, d := range waiting {
			if !d.deadline.After(s.now) {
				require.NoError(t, d.handleDeadline(s.now))
			}
		}
	}
	var hedgedHosts []string
	for _, d := range waiting {
		for _, a := range d.open[1:] {
			hedgedHosts = append(hedgedHosts, a.host.name)
		}
	}
	require.Equal(t, []string{"a1", "a1"}, hedgedHosts)
	require.False(t, s.statuses["d1"].isConnected)
	require.LessOrEqual(t, len(links.checks), 4)
}

func TestOccasionalClientExcludesAHostThatWithholdsEveryTransaction(t *testing.T) {
	s, _ := newOccasionalSimulation()
	for _, expected := range []string{"a1", "a1", "d1"} {
		hedged := s.waitForHedge(t)
		require.Equal(t, minConnectingHedgeDelay, s.now.Sub(hedged.startTime))
		require.Equal(t, expected, hedged.open[1].host.name)
		s.answerLastAttempt(hedged, &pb.Response{Proposer: "d1"})
	}
	require.True(t, s.route.findHost("a0").isExcluded(submitKind))
}

func TestOccasionalClientDoesNotHedgeWhatIsUsuallySlow(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{1500 * time.Millisecond: 3 * time.Second, time.Minute: maxHedgeWait} {
		s, _ := newOccasionalSimulation()
		s.route.kinds[submitKind].latency.StartOrAddSample(latency)
		hedged := s.waitForHedge(t)
		require.GreaterOrEqual(t, s.now.Sub(hedged.startTime), expected)
		require.Less(t, s.now.Sub(hedged.startTime), expected+maxHedgeInterval)
	}
}

func TestSmallClientsOnlyAlternativeIsInAnotherRegion(t *testing.T) {
	s, links := newOccasionalSimulation()
	s.reachDeadline(t, s.startTransaction(t))
	alternatives := links.checks[0].alternatives
	require.Len(t, alternatives, 1)
	require.NotEqual(t, "a", alternatives[0].region)
}

func TestNewClientPassesOverAFewCrowdedHosts(t *testing.T) {
	for expected, crowded := range map[string][]string{"a2": {"a0", "a1"}, "a3": {"a0", "a1", "a2"}, "a0": {"a0", "a1", "a2", "a3", "a4"}} {
		s := newSimulation()
		links := occasionalLinks{recordChecks(s), map[string]bool{}}
		s.route.links = links
		for _, name := range crowded {
			links.isCrowded[name] = true
		}
		require.Equal(t, expected, s.advanceTime(time.Minute, submitKind))
		require.NotContains(t, s.statuses, "a4")
	}
}

func TestOccasionalClientClosesTheSessionOfItsFormerHost(t *testing.T) {
	f := newFixture(t, Options{})
	r, former := f.preferProposer("kv")
	f.incrementCounter()
	r.demoteHost(time.Now(), submitKind, former, errAnswerLag)
	current := f.incrementCounter().Node
	f.client.endReplacedSessions(time.Now().Add(replacedSessionTimeout))
	require.False(t, f.client.connections.IsReady(former.name))
	require.True(t, f.client.connections.IsReady(current))
}

func TestSlowHandshakesStartFewFurtherOnes(t *testing.T) {
	s := newSimulation()
	s.route.links = occasionalLinks{recordChecks(s), nil}
	for _, h := range s.route.hosts {
		s.isDown[h.name] = true
	}
	s.advanceTime(2*measurementInterval, submitKind)
	require.LessOrEqual(t, len(s.statuses), measurementBurst+2)

	waiting := s.startTransaction(t)
	for waiting.deadline.Sub(waiting.startTime) < 3*time.Second {
		s.reachDeadline(t, waiting)
	}
	require.LessOrEqual(t, len(waiting.open), 3)
}

// lateLinks is the network for an occasional Client whose process lacks CPU time.
type lateLinks struct{ occasionalLinks }

func (l lateLinks) getLinkStatus(link *link) linkStatus {
	status := l.occasionalLinks.getLinkStatus(link)
	status.isProcessLate = true
	return status
}

func TestLateProcessOpensNoConnectionForABoundedTime(t *testing.T) {
	s := newSimulation()
	links := recordChecks(s)
	s.route.links = lateLinks{occasionalLinks{links, nil}}
	waiting := s.startTransaction(t)
	for waiting.deadline.Sub(waiting.startTime) < maxLateProcessWait {
		s.reachDeadline(t, waiting)
	}
	require.Len(t, waiting.open, 1)
	require.Empty(t, links.checks)
	require.Empty(t, s.statuses)
	s.reachDeadline(t, waiting)
	require.Len(t, waiting.open, 2)
}

func TestProcessIsLateDuringAndAfterASlowProbe(t *testing.T) {
	var monitor schedulingMonitor
	probe := &schedulingProbe{startTime: time.Now()}
	monitor.probe.Store(probe)
	require.False(t, monitor.isLate(probe.startTime.Add(maxSchedulingDelay/2)))
	endTime := probe.startTime.Add(maxSchedulingDelay)
	require.True(t, monitor.isLate(endTime))
	monitor.finishProbe(probe, endTime)
	require.Equal(t, endTime.Add(lateProcessPeriod), *monitor.lateUntil.Load())
	require.True(t, monitor.isLate(endTime))
}

func TestLateProcessLeavesAHostThatWithholdsShortCalls(t *testing.T) {
	const callTimeout = maxLateProcessWait * 3 / 8
	s := newSimulation()
	s.route.links = lateLinks{occasionalLinks{recordChecks(s), nil}}
	startTime := s.now
	for {
		require.Less(t, s.now.Sub(startTime), maxLateProcessWait+callTimeout, "no call has reached another host")
		call := s.startTransaction(t)
		for len(call.open) == 1 && call.deadline.Sub(call.startTime) < callTimeout {
			s.reachDeadline(t, call)
		}
		if len(call.open) > 1 {
			s.answerLastAttempt(call, &pb.Response{})
			call.demoteLaggingHosts(call.deadline)
			require.True(t, call.firstHost.isDemoted(submitKind))
			return
		}
		s.now = call.startTime.Add(callTimeout)
	}
}

func TestOccasionalClientKeepsItsHostThroughTheSlowReadsOfAFullMachine(t *testing.T) {
	for latency, keepsHost := range map[time.Duration]bool{300 * time.Millisecond: true, time.Second: false} {
		s, _ := newOccasionalSimulation()
		require.Equal(t, "a0", s.advanceTime(time.Second, readKind))
		s.route.findHost("a0").recordRead(s.now, latency)
		require.Equal(t, keepsHost, s.advanceTime(2*measurementInterval, readKind) == "a0", "latency=%v", latency)
	}
}

func TestOccasionalClientHedgesAfterOneSecondAndThenStaysAtTheOtherMember(t *testing.T) {
	for _, latency := range []time.Duration{150 * time.Millisecond, 290 * time.Millisecond} {
		s, _ := newOccasionalSimulation()
		s.route.kinds[submitKind].latency.StartOrAddSample(latency)
		hedged := s.waitForHedge(t)
		require.Equal(t, minConnectingHedgeDelay, s.now.Sub(hedged.startTime))
		require.Equal(t, "a1", hedged.open[1].host.name)
		require.Equal(t, "a1", s.route.kinds[submitKind].hostInUse.name)
		s.statuses["a1"] = s.statuses["a0"]
		s.answerLastAttempt(hedged, &pb.Response{Proposer: "d1"})
		require.Equal(t, "a1", s.advanceTime(time.Second, submitKind))
		require.False(t, s.route.findHost("a0").isDemoted(submitKind))
	}
}
