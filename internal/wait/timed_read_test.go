package wait

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedReadDelaysOnlyOneTimeoutAndIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var read TimedRead[int]
		values := make(chan int, 1)
		requireResult := func(expected int, expectedIsCurrent bool) {
			value, isCurrent := read.GetValue(time.Second, func() int { return <-values })
			require.Equal(t, expected, value)
			require.Equal(t, expectedIsCurrent, isCurrent)
		}
		startTime := time.Now()
		values <- 1
		requireResult(1, true)
		requireResult(1, false)
		requireResult(1, false)
		require.Equal(t, time.Second, time.Since(startTime))
		values <- 2
		synctest.Wait()
		values <- 3
		requireResult(3, true)
	})
}
