package compute

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

// startClusterWithExpiredRounds returns stopped hosts whose retention covers rounds 10 to 20 of 20.
func startClusterWithExpiredRounds(t *testing.T, hostCount int, hasValidatorProofs bool) *testCluster {
	c := startCluster(t, hostCount, 9)
	time.Sleep(10 * time.Millisecond)
	c.finalizeRounds(20)
	if !hasValidatorProofs {
		c.discardValidatorProofs()
	}
	getTime := func(number int) time.Time {
		return time.UnixMilli(c.ListRounds("kv")[number].Data.Header.Input.TimeUnixMs)
	}
	require.True(t, getTime(9).Before(getTime(10).Add(-time.Millisecond)))
	for _, host := range c.hosts {
		host.directory.Config.Compute.ReceiptRetention.Duration = getTime(20).Sub(getTime(10)) + time.Millisecond
	}
	return c
}

// startHostAboveExpiredRounds returns a host that holds all rounds within its retention. The only other host is down.
func startHostAboveExpiredRounds(t *testing.T, hasValidatorProofs bool) *testHost {
	host := startClusterWithExpiredRounds(t, 2, hasValidatorProofs).hosts[0]
	host.storeLog(storedLog{rounds: listRange(10, 20), marks: []uint64{10}})
	host.start()
	return host
}

func TestBackfillAwaitsNoDeadHostForARoundThatAnotherHasPruned(t *testing.T) {
	t.Parallel()
	c := startClusterWithExpiredRounds(t, 3, false)
	pruning, synced := c.hosts[0], c.hosts[1]
	pruning.storeLog(storedLog{rounds: listRange(1, 20)})
	log := pruning.openLog()
	require.NoError(t, log.PruneRounds(10, math.MaxInt64, math.MaxUint64))
	require.NoError(t, log.Close())
	synced.storeLog(storedLog{rounds: []uint64{20}, marks: []uint64{20}})
	pruning.start()
	pruning.waitUntilReady()
	synced.start()
	synced.waitUntilReady()

	require.NoError(t, pruning.stop())
	require.Equal(t, listRange(10, 20), synced.listProvedRounds())
	synced.start()
	synced.waitUntilReady()
}

func TestForgedBoundaryHeaderClosesNoGap(t *testing.T) {
	t.Parallel()
	c := startClusterWithExpiredRounds(t, 3, false)
	faulty, synced := c.hosts[0], c.hosts[1]
	forged := proto.CloneOf(c.ListRounds("kv")[14].Data.Header)
	forged.Input.TimeUnixMs = 1
	faulty.storeLog(storedLog{rounds: listRange(15, 20)})
	log := faulty.openLog()
	require.NoError(t, log.SaveBoundaryHeader(forged))
	require.NoError(t, log.Close())
	synced.storeLog(storedLog{rounds: []uint64{20}, marks: []uint64{20}})
	faulty.start()
	synced.start()
	require.False(t, synced.waitUntilReadyOrLogged(silentHostWarning))
}

func TestBackfillAwaitsNoDeadHostForARoundThatHasExpired(t *testing.T) {
	t.Parallel()
	require.True(t, startHostAboveExpiredRounds(t, true).waitUntilReadyOrLogged(silentHostWarning))
}

// An earlier release has pruned round 9 without keeping its header.
func TestBackfillAwaitsNoDeadHostForAnExpiredRoundWithoutAProof(t *testing.T) {
	t.Parallel()
	var violation error
	if !startHostAboveExpiredRounds(t, false).waitUntilReadyOrLogged(silentHostWarning) {
		violation = errors.New("the host is unready for an expired round")
	}
	knownbug.ExpectFailure(t, "expired-gap", "unready for an expired round", violation)
}
