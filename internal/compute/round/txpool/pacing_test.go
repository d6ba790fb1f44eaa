package txpool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

const (
	heavyAccount, lightAccount, otherHeavyAccount byte = 1, 2, 3

	pacedRoundInterval = 50 * time.Millisecond
)

// pacedPool has a clock, and the backlog of a heavy account.
type pacedPool struct {
	*Pool
	t   *testing.T
	now time.Time
}

func newPacedPool(t *testing.T) *pacedPool {
	pool := &pacedPool{Pool: New(defaultLimit), t: t, now: testTime}
	pool.addEntries(heavyAccount, 2000, true)
	return pool
}

func (p *pacedPool) addEntries(account byte, count int, hasRole bool) (last *Entry) {
	for range count {
		var err error
		last, err = p.Add(p.now, Admission{Transaction: newTransaction(account, smallBodyBytes), HasRole: hasRole})
		require.NoError(p.t, err)
	}
	return last
}

// runRounds adds lightCount entries before each round, and counts the outcomes by account. The fuel of ten
// transactions of any other account fills a round.
func (p *pacedPool) runRounds(duration time.Duration, lightCount int) map[byte]int {
	options := newOptions(protocol.DefaultBatchTransactions)
	counts := map[byte]int{}
	for range duration / pacedRoundInterval {
		p.now = p.now.Add(pacedRoundInterval)
		p.addEntries(lightAccount, lightCount, true)
		p.UpdatePacing(p.now)
		batch := p.ScheduleBatch(options)
		outcomes := buildOutcomes(batch.ListTransactions()...)
		heavyCount := 0
		for index, outcome := range outcomes {
			if heavyCount == 10 {
				outcomes = outcomes[:index]
				break
			}
			outcome.Cost = freeCost
			if outcome.Account[0] != lightAccount {
				outcome.Cost += protocol.RoundCost / 10
				heavyCount++
			}
			counts[outcome.Account[0]]++
		}
		p.SettleBatch(&batch, outcomes, heavyCount == 10)
		// The proposer sees its round once executed, and again once finalized.
		p.ChargeOutcomes(p.now, outcomes, options.Capacity)
		p.ChargeOutcomes(p.now, outcomes, options.Capacity)
		p.RemoveExecuted(p.now, buildOutcomes(batch.ListTransactions()...), nil)
	}
	return counts
}

func TestHeavyAccountIsPacedOnlyWhileALightOneIsActive(t *testing.T) {
	pool := newPacedPool(t)
	require.Equal(t, 200, pool.runRounds(time.Second, 0)[heavyAccount])

	pool.runRounds(time.Second, 1000)
	counts := pool.runRounds(time.Second, 1000)
	require.InDelta(t, 40, counts[heavyAccount], 1)
	require.Equal(t, 20_000, counts[lightAccount])

	pool.runRounds(activityLifetime, 0)
	require.Equal(t, 200, pool.runRounds(time.Second, 0)[heavyAccount])
}

func TestNeitherAHeavyAccountNorOneWithoutARoleCausesPacing(t *testing.T) {
	pool := newPacedPool(t)
	pool.addEntries(otherHeavyAccount, 2000, true)
	pool.addEntries(lightAccount, 1, false)
	counts := pool.runRounds(time.Second, 0)
	require.Equal(t, 1, counts[lightAccount])
	require.Equal(t, 200, counts[heavyAccount]+counts[otherHeavyAccount])
}

func TestHeldEntriesCallForNoRoundUntilTheDeadline(t *testing.T) {
	pool := newPacedPool(t)
	pool.runRounds(time.Second, 1)
	require.False(t, pool.HasQueuedEntries())
	require.Zero(t, pool.Backlog())
	deadline := pool.UpdatePacing(pool.now)
	require.WithinDuration(t, pool.now, deadline, roundCostInterval/10)
	pool.UpdatePacing(deadline)
	require.True(t, pool.HasQueuedEntries())
}

func TestPacedAccountRaisesAlertsOnceItIsNotServed(t *testing.T) {
	pool := newPacedPool(t)
	pool.runRounds(time.Second, 1)
	entry := pool.addEntries(heavyAccount, 1, true)
	for omitted := range pool.ListBySendTime() {
		pool.MarkSent(pool.now, omitted)
		pool.Suspend(omitted)
	}
	pool.runRounds(maxPacedWait-pacedRoundInterval, 1)
	require.False(t, entry.MayAlert())
	require.Zero(t, pool.FindOldestForwardTime())
	pool.runRounds(pacedRoundInterval, 1)
	require.True(t, entry.MayAlert())
	require.NotZero(t, pool.FindOldestForwardTime())
}

func TestAlertedEntriesAreNeverHeldAndASeriesOfAlertsSuspendsPacing(t *testing.T) {
	pool := newPacedPool(t)
	pool.runRounds(time.Second, 1)
	var heavyCounts []int
	for range time.Second / pacedRoundInterval {
		alerted := pool.addEntries(heavyAccount, 1, true)
		pool.MarkAlerted(pool.now, alerted)
		heavyCounts = append(heavyCounts, pool.runRounds(pacedRoundInterval, 1)[heavyAccount])
		require.True(t, alerted.IsRemoved())
	}
	require.LessOrEqual(t, heavyCounts[0], 3)
	require.Equal(t, 10, heavyCounts[len(heavyCounts)-1])
	pool.runRounds(2*maxAlertGap, 1)
	require.InDelta(t, 40, pool.runRounds(time.Second, 1)[heavyAccount], 1)
}

func TestHeavyAccountIsRememberedAcrossAPauseAndThenForgotten(t *testing.T) {
	pool := newPacedPool(t)
	pool.runRounds(20*time.Second, 0)
	pool.runRounds(time.Second, 1)
	require.Zero(t, pool.Usage())
	require.True(t, pool.addEntries(heavyAccount, 1, true).IsPaced())
	pool.runRounds(heavyLifetime, 1)
	require.Empty(t, pool.pacer.debts)
	require.Empty(t, pool.pacer.heavy)
}
