package ratelimit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func TestConcurrentTasksGetNoMoreThanTheirAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCost = 100 * time.Millisecond
		allowance := NewAllowance(taskCost, 2, 2)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
		defer cancel()
		var taskCount atomic.Int64
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() {
				for allowance.BeginTask(ctx) == nil {
					taskCount.Add(1)
					allowance.EndTask(taskCost)
				}
			})
		}
		callers.Wait()
		require.InDelta(t, 102, taskCount.Load(), 3)
	})
}

func TestChargeAboveTheBurstIsOwedInFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := NewBucket(10, 1)
		bucket.Charge(110)
		startTime := time.Now()
		require.NoError(t, bucket.Wait(t.Context()))
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.01)
	})
}

func TestMoreAddressesGainLittleAndLockNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokensPerSecond, burst = 1000, 1000 * protocol.RateBurstSeconds
		limiter := NewGroupRateLimiter(tokensPerSecond)
		tokenCount := 0
		for index := range surchargeFactor {
			for bucket := limiter.Get(ParseSource(fmt.Sprintf("192.0.2.%d:1", index))); bucket.TakeToken(); {
				tokenCount++
			}
		}
		require.Less(t, tokenCount, 3*burst)
		require.True(t, limiter.Get(ParseSource("198.51.100.1:1")).TakeToken())
	})
}

func TestSourceAboveItsOwnLimitIsEvictedWhileTheBudgetHasRoom(t *testing.T) {
	budget := NewBudget(10, 1000)
	budget.SetSourceLimit(100)
	var evicted []string
	for _, operator := range []string{"south", "north", "north"} {
		budget.OpenSourceReservation(NewOperatorSource(operator), func() error {
			evicted = append(evicted, operator)
			return nil
		}).AddBytes(90)
	}
	require.Equal(t, []string{"north"}, evicted)
}
