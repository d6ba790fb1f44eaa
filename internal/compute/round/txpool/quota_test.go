package txpool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

var largeLimit = Usage{Count: 1 << 18, Bytes: 64 << 20}

func fillFromClient(t *testing.T, pool *Pool, now time.Time, account byte) (admitted []*protocol.Transaction) {
	for {
		transaction := newTransaction(account, smallBodyBytes)
		if _, err := pool.Add(now, Admission{Transaction: transaction, HasRole: true, FromClient: true}); err != nil {
			requireOverload(t, err)
			return admitted
		}
		admitted = append(admitted, transaction)
	}
}

func TestQuotaOfClientsFollowsTheMeasuredRate(t *testing.T) {
	pool := New(largeLimit)
	first := fillFromClient(t, pool, testTime, 1)
	require.InDelta(t, 8192, len(first), minClientQuota)
	finalizeTransactions(pool, first...)
	second := fillFromClient(t, pool, testTime, 1)
	require.InDelta(t, 8192+4096, len(second), 2*minClientQuota)

	later := testTime.Add(2 * clientBacklogTime)
	pool.RemoveExecuted(testTime.Add(clientBacklogTime), buildOutcomes(second[0]), nil)
	pool.RemoveExecuted(later, buildOutcomes(second[1]), nil)
	require.Empty(t, fillFromClient(t, pool, later, 1))
	require.InDelta(t, minClientEntries/3, len(fillFromClient(t, pool, later, 2)), minClientQuota)
}

func TestRefusalAsksForHalfOfTheBacklogsTime(t *testing.T) {
	pool := New(largeLimit)
	for _, expected := range []time.Duration{maxClientWait, maxClientWait, clientBacklogTime * 2 / 5} {
		admitted := fillFromClient(t, pool, testTime, 1)
		_, err := pool.Add(testTime, Admission{Transaction: newTransaction(1, smallBodyBytes), HasRole: true, FromClient: true})
		var refusal *protocol.RefusalError
		require.ErrorAs(t, err, &refusal)
		require.InEpsilon(t, expected, refusal.RetryAfter, 0.15)
		finalizeTransactions(pool, admitted[1:]...)
	}
}

func TestOnlyABackloggedAccountLosesItsRoomForABurst(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		pool := New(largeLimit)
		pending := fillFromClient(t, pool, testTime, 1)
		later := testTime.Add(2 * maxClientWait)
		if isFull {
			pool.RecordFullRound(later)
		}
		pool.RemoveExecuted(later, buildOutcomes(pending[:2048]...), nil)
		require.Equal(t, isFull, len(fillFromClient(t, pool, later, 1)) == 0)
		require.Greater(t, len(fillFromClient(t, pool, later, 2)), 5000)
	}
}

func TestForwardedBacklogTakesNoRoomFromTheNodesOwnClients(t *testing.T) {
	pool := New(largeLimit)
	require.Equal(t, 16*8192, fillPool(t, pool, 1, true))
	require.InDelta(t, 8192, len(fillFromClient(t, pool, testTime, 2)), minClientQuota)
}

// BenchmarkProposerPool measures all that the pool does for one transaction, beside a backlog.
func BenchmarkProposerPool(b *testing.B) {
	const roundCount = protocol.DefaultBatchTransactions
	pool := New(largeLimit)
	options := newOptions(roundCount)
	for index := range 16 * roundCount {
		addTransactions(b, pool, newTransaction(byte(index%40), smallBodyBytes))
	}
	b.ReportAllocs()
	b.ResetTimer()
	for range 1 + b.N/roundCount {
		batch := pool.ScheduleBatch(options)
		transactions := batch.ListTransactions()
		b.StopTimer()
		outcomes := buildOutcomes(transactions...)
		b.StartTimer()
		pool.SettleBatch(&batch, outcomes, true)
		pool.ChargeOutcomes(testTime, outcomes, options.Capacity)
		pool.ChargeOutcomes(testTime, outcomes, options.Capacity)
		pool.RemoveExecuted(testTime, outcomes, nil)
		addTransactions(b, pool, transactions...)
	}
}
