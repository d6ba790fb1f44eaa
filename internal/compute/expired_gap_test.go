package compute

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

// startHostAboveExpiredRounds returns a host that holds all rounds within its retention. The only other host is down.
func startHostAboveExpiredRounds(t *testing.T, hasValidatorProofs bool) *testHost {
	c := startCluster(t, 2, 9)
	time.Sleep(10 * time.Millisecond)
	c.finalizeRounds(20)
	if !hasValidatorProofs {
		c.discardValidatorProofs()
	}
	getTime := func(number int) time.Time {
		return time.UnixMilli(c.ListRounds("kv")[number].Data.Header.Input.TimeUnixMs)
	}
	require.True(t, getTime(9).Before(getTime(10).Add(-time.Millisecond)))
	host := c.hosts[0]
	host.storeLog(storedLog{rounds: listRange(10, 20), marks: []uint64{10}})
	host.directory.Config.Compute.ReceiptRetention.Duration = getTime(20).Sub(getTime(10)) + time.Millisecond
	host.start()
	return host
}

func TestBackfillAwaitsNoDeadHostForARoundThatHasExpired(t *testing.T) {
	t.Parallel()
	require.True(t, startHostAboveExpiredRounds(t, true).waitUntilReadyOrLogged(silentHostWarning))
}

func TestBackfillAwaitsNoDeadHostForAnExpiredRoundWithoutAProof(t *testing.T) {
	t.Parallel()
	var violation error
	if !startHostAboveExpiredRounds(t, false).waitUntilReadyOrLogged(silentHostWarning) {
		violation = errors.New("the host is unready for an expired round")
	}
	knownbug.ExpectFailure(t, "expired-gap", "unready for an expired round", violation)
}
