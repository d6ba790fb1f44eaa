package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// recordingLinks leaves each liveness check running until the test closes done.
type recordingLinks struct {
	*simulation
	checks []livenessCheck
	done   chan struct{}
}

func (l *recordingLinks) startLivenessCheck(check livenessCheck, _ func(time.Time, []*host)) <-chan struct{} {
	l.checks = append(l.checks, check)
	return l.done
}

func recordChecks(s *simulation) *recordingLinks {
	links := &recordingLinks{simulation: s, done: make(chan struct{})}
	s.route.links = links
	return links
}

func TestSilenceOfABusyClientsHostStartsACheckBeforeAnyHedge(t *testing.T) {
	for name, test := range map[string]struct {
		silence                 time.Duration
		isClientBusy, isChecked bool
	}{
		"busy client":   {silence: maxSilence + time.Millisecond, isClientBusy: true, isChecked: true},
		"brief silence": {silence: maxSilence, isClientBusy: true},
		"small client":  {silence: time.Second},
	} {
		s := newSimulation()
		links := recordChecks(s)
		entry := s.route.findHost(s.advanceTime(time.Second, submitKind))
		status := s.statuses[entry.name]
		status.isClientBusy = test.isClientBusy
		s.statuses[entry.name] = status
		entry.link.addRequests(1)
		entry.link.recordResponse(s.now.Add(-test.silence))
		s.startTransaction(t)
		require.Equal(t, test.isChecked, len(links.checks) == 1, name)
	}
}

func TestCheckCoversTheProposerAndHostsOutsideTheNearSite(t *testing.T) {
	s := newSimulation()
	s.route.proposer = "a1"
	links := recordChecks(s)
	s.route.findHost("a0").link.addRequests(standbyRequestCount)
	s.advanceTime(time.Second, submitKind)
	for name, status := range s.statuses {
		status.isConnected = name[0] == 'a'
		s.statuses[name] = status
	}
	s.route.discardRankings()
	s.route.checkLiveness(s.now, submitKind, []*attempt{{host: s.route.findHost("a0")}})

	var awaited []string
	for _, c := range links.checks[0].awaited {
		awaited = append(awaited, c.name)
	}
	require.ElementsMatch(t, []string{"a0", "a1"}, awaited)
	regions := map[string]bool{}
	for _, c := range links.checks[0].alternatives {
		regions[c.region] = true
	}
	require.GreaterOrEqual(t, len(regions), maxCheckedRegions)
}

func TestFailoverWaitsForTheCheckAndSparesTheHostOfASilentProposer(t *testing.T) {
	s := newSimulationWithLatency(250 * time.Millisecond)
	links := recordChecks(s)
	_, isDemoted := s.stallTransactions(t)
	require.False(t, isDemoted)

	close(links.done)
	proposer := s.route.getProposer()
	s.route.demoteSilentHosts(s.now, []*host{proposer})
	require.False(t, s.route.takeFailover(s.now, true))
	proposer.link.recordResponse(s.now.Add(time.Millisecond))
	require.True(t, s.route.takeFailover(s.now, true))

	s = newSimulationWithLatency(250 * time.Millisecond)
	recordChecks(s)
	waiting, _ := s.stallTransactions(t)
	s.route.budget.tokens = 0
	s.route.budget.refillTime = s.now.Add(time.Hour)
	s.reachDeadline(t, waiting)
	s.reachDeadline(t, waiting)
	require.True(t, waiting.firstHost.isDemoted(submitKind), "an endless check has prevented the failover")
}

func TestNearHostGetsRequestsOnlyOnceItHasCaughtUpAfterAnOutage(t *testing.T) {
	s := newSimulation()
	s.advanceTime(time.Second, submitKind)
	for _, h := range s.route.hosts {
		s.isDown[h.name] = h.region == "a"
	}
	s.route.demoteSilentHosts(s.now, []*host{s.route.findHost("a0")})
	distant := s.advanceTime(20*time.Second, submitKind)
	require.NotEqual(t, "a", distant[:1])

	for name := range s.isDown {
		s.isDown[name] = false
		s.startMeasurement(s.now, s.getLink(name))
	}
	require.Equal(t, distant, s.advanceTime(time.Second, submitKind), "a connection shows nothing about the host's rounds")
	for _, expected := range []string{distant, "a1"} {
		probe := &attempt{host: s.route.findHost("a1"), writeTime: s.now, response: &pb.Response{}}
		s.route.recordSuccess(s.now, submitKind, probe, &pb.RoundInput{}, false)
		require.Equal(t, expected, s.advanceTime(catchUpTime, submitKind))
	}
}

func TestHostsOfAnOverloadedRuntimeGetMoreTimeAndNoFailover(t *testing.T) {
	s := newSimulationWithLatency(250 * time.Millisecond)
	links := recordChecks(s)
	close(links.done)
	s.advanceTime(time.Second, submitKind)
	fillBacklog(&s.route.backlog, s.now, 100, 50)
	s.route.backlog.addSubmission(&submission{startTime: s.now})
	_, isDemoted := s.stallTransactions(t)
	require.False(t, isDemoted)
	require.Equal(t, alternativeTimeout, links.checks[0].pingTimeout)
}
