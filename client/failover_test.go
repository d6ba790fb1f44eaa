package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// stallTransactions lets more transactions become overdue than the budget can hedge. It reports whether their host
// was demoted, and returns the last one.
func (s *simulation) stallTransactions(t *testing.T) (last *dispatch, isDemoted bool) {
	entry := s.route.findHost(s.advanceTime(time.Second, submitKind))
	entry.link.requestCount.Store(checkedRequestCount - 1)
	var stalled []*dispatch
	for range 2 * maxTokens {
		stalled = append(stalled, s.startTransaction(t))
	}
	for _, d := range stalled[:maxTokens+1] {
		s.reachDeadline(t, d)
	}
	return stalled[len(stalled)-1], entry.isDemoted(submitKind)
}

func newSimulationWithLatency(usualLatency time.Duration) *simulation {
	s := newSimulation()
	s.route.kinds[submitKind].latency.StartOrAddSample(usualLatency)
	return s
}

func TestTransactionsLeaveAHostAtWhichMoreAreOverdueThanTheBudgetHedges(t *testing.T) {
	s := newSimulationWithLatency(250 * time.Millisecond)
	waiting, isDemoted := s.stallTransactions(t)
	require.True(t, isDemoted)
	require.True(t, isClosed(waiting.demoted))
	require.NoError(t, waiting.handleDemotion(s.now))
	require.Len(t, waiting.open, 2)
}

func TestFailoverNeedsAReceiptAndAnIntervalSinceTheLastOne(t *testing.T) {
	for name, test := range map[string]struct {
		hasReceipt, isExpected bool
		delay                  time.Duration
	}{
		"both":       {hasReceipt: true, delay: failoverInterval, isExpected: true},
		"no receipt": {delay: failoverInterval},
		"too soon":   {hasReceipt: true},
	} {
		s := newSimulationWithLatency(250 * time.Millisecond)
		waiting, _ := s.stallTransactions(t)
		if test.hasReceipt {
			s.answerLastAttempt(waiting, &pb.Response{HadOtherSource: true})
		}
		s.now = s.now.Add(test.delay)
		_, isDemoted := s.stallTransactions(t)
		require.Equal(t, test.isExpected, isDemoted, name)
	}
}

func TestBacklogCausesNoFailover(t *testing.T) {
	_, isDemoted := newSimulationWithLatency(slowReceiptLatency).stallTransactions(t)
	require.False(t, isDemoted, "slow receipts")

	s := newSimulationWithLatency(250 * time.Millisecond)
	s.route.saturationEnd = s.now.Add(time.Minute)
	_, isDemoted = s.stallTransactions(t)
	require.False(t, isDemoted, "full rounds")
}
