package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/protocol"
)

// The pace allows about 130 transactions of largeValueBytes a second.
const largeValueBytes = 32 << 10

func (s *simulation) buildLargeTransaction() *protocol.Transaction {
	return s.buildPaddedTransaction(adversaryAccount, largeValueBytes)
}

func (s *simulation) buildPaddedTransaction(account []byte, paddingBytes int) *protocol.Transaction {
	body := s.buildIncrement(account)
	body.Args = []byte(`{"padding":"` + strings.Repeat("x", paddingBytes) + `"}`)
	return s.encodeTransaction(body)
}

func (s *simulation) sendLargeTransactions(count int) {
	for range count {
		transaction := s.buildLargeTransaction()
		s.countPending(transaction, 1)
		s.sendRequest(&request{transaction: transaction, startedAt: s.now}, true)
	}
}

func runWithExtraLoad(t *testing.T, duration time.Duration, startLoad func(*simulation)) Result {
	return runWithoutViolation(t, buildExtraLoadScenario(duration, startLoad))
}

// buildExtraLoadScenario calls startLoad once the light accounts have been active for a second.
func buildExtraLoadScenario(duration time.Duration, startLoad func(*simulation)) Scenario {
	return buildShortScenario(func(s *Scenario) {
		s.NodeCount = 6
		s.maxBatchBytes = protocol.MinBatchBytes
		s.PrimarySize = 3
		s.BackupSize = 2
		s.EpochDuration = time.Hour
		s.Duration = s.LoadStart + duration
		s.FollowsHints = false
		s.startExtraLoad = func(running *simulation) { running.schedule(time.Second, func() { startLoad(running) }) }
	})
}

func TestPacedBacklogNeitherDelaysOthersNorReplacesTheProposer(t *testing.T) {
	const backlogCount, countPerSecond, secondCount = 300, 130, 20
	result := runWithExtraLoad(t, (secondCount+5)*time.Second, func(s *simulation) {
		s.sendLargeTransactions(backlogCount)
		for second := range secondCount {
			s.schedule(time.Duration(second)*time.Second, func() { s.sendLargeTransactions(countPerSecond) })
		}
	})
	require.Zero(t, result.Marks[string(round.MarkComplained)])
	require.Zero(t, result.Marks[string(round.MarkTakeoverAttempted)])
	slices.Sort(result.Latencies)
	largeCount := backlogCount + countPerSecond*secondCount
	lightCount := len(result.Latencies) - largeCount
	require.Less(t, result.Latencies[lightCount-1], 500*time.Millisecond)
	require.Greater(t, result.Latencies[lightCount+largeCount/2], 2*time.Second, "the backlog was not paced")
}

// At the pace, the backlog would outlast the time for which a proposer may omit an alert.
func TestAlertsThatBypassThePacingProposerDoNotReplaceIt(t *testing.T) {
	result := runWithExtraLoad(t, 10*time.Second, func(s *simulation) {
		s.sendLargeTransactions(500)
		s.schedule(500*time.Millisecond, func() {
			for range 400 {
				alert := round.Admission{Transaction: s.buildLargeTransaction(), Overdue: true}
				for _, receiver := range s.hosts {
					if receiver.name != receiver.process.status.Proposer {
						receiver.process.admitTransaction(alert)
					}
				}
			}
		})
	})
	require.Zero(t, result.Marks[string(round.MarkTakeoverAttempted)])
}
