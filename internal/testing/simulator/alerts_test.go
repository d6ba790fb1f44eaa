package simulator

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/protocol"
)

// deliverAdmission acts as a faulty host that reaches either the proposer or all other hosts.
func (s *simulation) deliverAdmission(admission round.Admission, isToProposer bool) {
	for _, receiver := range s.hosts {
		if isToProposer == (receiver.name == receiver.process.status.Proposer) {
			receiver.process.admitTransaction(admission)
		}
	}
}

// runWithAlertFlood gives a paced account a backlog of five seconds. A faulty host then alerts further
// transactions of that account four times a second, either to the proposer or to all other hosts.
func runWithAlertFlood(t *testing.T, alertCount int, isToProposer bool) Result {
	const backlogCount, burstCount, burstInterval = 700, 40, 250 * time.Millisecond
	return runWithExtraLoad(t, 13*time.Second, func(s *simulation) {
		s.sendLargeTransactions(backlogCount)
		sendAlerts := func() {
			for range alertCount {
				s.deliverAdmission(round.Admission{Transaction: s.buildLargeTransaction(), Overdue: true}, isToProposer)
			}
		}
		for index := range burstCount {
			s.schedule(time.Duration(index+2)*burstInterval, sendAlerts)
		}
	})
}

func TestMoreAlertsThanTheProposerCanAdmitDoNotReplaceIt(t *testing.T) {
	t.Parallel()
	result := runWithAlertFlood(t, 100, false)
	require.Positive(t, result.Marks[markTransactionRefused])
	require.Zero(t, result.Marks[string(round.MarkTakeoverAttempted)])
}

// The accounts exhaust their quotas at the proposer, so it refuses the transactions that the seats forward.
func TestAlertsOfManyAccountsDoNotReplaceTheProposer(t *testing.T) {
	t.Parallel()
	for _, flood := range []struct{ accountCount, poolBytes, backlogCount, alertCount int }{
		{accountCount: 8, poolBytes: 40 << 20, backlogCount: 20, alertCount: 8},
		{accountCount: 48, poolBytes: 8 << 20, backlogCount: 2, alertCount: 1},
	} {
		t.Run(fmt.Sprintf("%+v", flood), func(t *testing.T) {
			sendFlood := func(s *simulation) {
				for index := range flood.backlogCount + flood.alertCount {
					isAlert := index >= flood.backlogCount
					for _, account := range s.extraAdmins {
						transaction := s.buildPaddedTransaction(account, 256<<10)
						s.deliverAdmission(round.Admission{Transaction: transaction, Overdue: isAlert}, !isAlert)
					}
				}
			}
			result := runWithExtraLoad(t, 8*time.Second, sendFlood, func(s *Scenario) {
				s.Tuning.MaxPoolBytes = flood.poolBytes
				for index := range flood.accountCount {
					s.extraAdmins = append(s.extraAdmins, bytes.Repeat([]byte{byte(100 + index)}, protocol.PublicKeySize))
				}
			})
			require.Positive(t, result.Marks[markTransactionRefused])
			require.Zero(t, result.Marks[string(round.MarkTakeoverAttempted)])
		})
	}
}

func TestOpenBugAlertsOfOneHostSuspendPacing(t *testing.T) {
	t.Parallel()
	var violation error
	if drainTime := slices.Max(runWithAlertFlood(t, 20, true).Latencies); drainTime < 4*time.Second {
		violation = fmt.Errorf("the backlog was not paced: drain_time=%v", drainTime)
	}
	knownbug.ExpectFailure(t, "K14", "the backlog was not paced", violation)
}

// Protocol 1 has no reserve seats, so its alerts reach 12 of the 25 hosts.
func TestOpenBugAlertsToReserveSeatsProlongABacklog(t *testing.T) {
	t.Parallel()
	measureLateShare := func(version uint32) float64 {
		latencies := runReference(t, func(s *Scenario) {
			s.ProtocolVersion, s.EngineVersion = version, version
			s.EpochDuration, s.Duration, s.TransactionLifetime = time.Hour, 30*time.Second, 20*time.Second
			s.TransactionsPerSecond, s.MaxBatchTransactions = 60, 32
			s.CoreCount, s.TransactionTime, s.MessageTime = 1, 4*time.Millisecond, 2*time.Millisecond
			s.FollowsHints, s.ResendTimeout = false, 0
			s.Faults = []Fault{{Type: HaltConsensus, Start: 4 * time.Second, Duration: 10 * time.Second}}
		}).Latencies
		slices.Sort(latencies)
		timelyCount, _ := slices.BinarySearch(latencies, 2*time.Second)
		return 1 - float64(timelyCount)/float64(len(latencies))
	}
	var violation error
	if without, with := measureLateShare(1), measureLateShare(2); with > without+0.05 {
		violation = fmt.Errorf("the backlog lasts longer with reserve seats: late_share=%.2f against %.2f", with, without)
	}
	knownbug.ExpectFailure(t, "K19", "the backlog lasts longer", violation)
}
