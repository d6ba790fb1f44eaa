package round

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// fillPool adds transactions of one account until the pool refuses, and returns their count.
func fillPool(t *testing.T, pool *pool, account string, hasRole bool) int {
	for count := 0; ; count++ {
		if _, err := pool.add(testStart, Admission{Transaction: newTransaction(t, fmt.Sprint(account, count)), HasRole: hasRole}); err != nil {
			var refusal *protocol.RefusalError
			require.ErrorAs(t, err, &refusal)
			require.Equal(t, pb.RefusalCode_REFUSAL_CODE_OVERLOADED, refusal.Code)
			return count
		}
	}
}

func TestPoolLeavesRoomForOtherAccounts(t *testing.T) {
	pool := newPool(128, 1<<20)
	require.Equal(t, 64, fillPool(t, pool, "a", true))
	require.Equal(t, 32, fillPool(t, pool, "b", true))
	require.Equal(t, 16, fillPool(t, pool, "c", true))
}

func TestPoolBoundsBytes(t *testing.T) {
	pool := newPool(128, 10*newTransaction(t, "a0").BatchBytes())
	require.Equal(t, 5, fillPool(t, pool, "a", true))
}

func TestAccountsWithoutRoleShareOneQuota(t *testing.T) {
	pool := newPool(128, 1<<20)
	require.Equal(t, 7, fillPool(t, pool, "x", false))
	require.Equal(t, 0, fillPool(t, pool, "y", false))
}

func TestPoolAdmitsRemovedTransactionAgain(t *testing.T) {
	pool := newPool(8, 1<<20)
	for range 2 {
		require.Equal(t, 4, fillPool(t, pool, "a", true))
		scheduled := pool.scheduleBatch(poolUsage{count: 2, bytes: 1 << 20})
		pool.startStallTimer(testStart, scheduled[0], 0)

		expiry := scheduled[0].transaction.Body.ExpiryUnixMs
		require.Empty(t, pool.removeExpired(expiry))
		require.Len(t, pool.removeExpired(expiry+1), 4)
		pool.reschedule(scheduled[1])
		require.Zero(t, pool.usage)
		require.Zero(t, pool.unscheduledUsage)
		require.Zero(t, len(pool.entries)+len(pool.accounts)+pool.rotation.Len()+pool.waiting.Len()+pool.watched.Len())
	}
}

func TestFullQuotaAdmitsAlertsOfPeersOnly(t *testing.T) {
	pool := newPool(128, 1<<20)
	fillPool(t, pool, "a", true)
	alert := Admission{Transaction: newTransaction(t, "alerted"), HasRole: true, Overdue: true, FromClient: true}
	_, err := pool.add(testStart, alert)
	require.Error(t, err)
	alert.FromClient = false
	_, err = pool.add(testStart, alert)
	require.NoError(t, err)
}
