package compute

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// deliverBlock passes a block that proves the replica's round to be the newest.
func deliverBlock(r *replica, blockTime time.Time) *pb.SignedBlock {
	block := &pb.SignedBlock{Header: &pb.BlockHeader{TimeUnixNs: blockTime.UnixNano()}}
	r.node.clock.observeBlockTime(blockTime)
	r.snapshots.tip.freshness.Store(&pb.TipProof{Block: block})
	return block
}

func readFirstRow(r *replica, chain *mocknet.Chain) error {
	request := &pb.Request{Kind: &pb.Request_Read{Read: &pb.ReadRequest{Limit: 1}}}
	_, err := r.evaluateQuery(&query{request: request, account: chain.AdminKey.Public(), work: &workMeter{}})
	return err
}

func TestSlowFeedDoesNotExtendTheLifetimeOfRoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, chain := newServingReplica(t)
		blockTime := time.Now()
		for range 20 {
			time.Sleep(5 * time.Second)
			blockTime = blockTime.Add(time.Second)
			deliverBlock(r, blockTime)
		}
		require.ErrorContains(t, readFirstRow(r, chain), "max_role_age")
		require.False(t, r.node.clock.hasRecentBlock())

		deliverBlock(r, time.Now())
		require.NoError(t, readFirstRow(r, chain))
		require.True(t, r.node.clock.hasRecentBlock())
	})
}

func TestFeedThatIsLateFromTheStartDoesNotExtendTheLifetimeOfRoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, chain := newServingReplica(t)
		startTime := time.Now()
		r.node = &node{startupNonce: []byte("nonce"), nonceCreationTime: startTime}
		time.Sleep(2 * maxRoleAge)
		r.node.observeStartupNonce(ledgerclient.Update{
			Block: deliverBlock(r, startTime.Add(time.Second)),
			State: &ledgerclient.State{Status: &pb.NodeStatus{Statement: &pb.NodeStatement{Nonce: r.node.startupNonce}}},
		})
		require.ErrorContains(t, readFirstRow(r, chain), "max_role_age")

		deliverBlock(r, time.Now())
		require.NoError(t, readFirstRow(r, chain))
	})
}

func TestClockSkewAndDriftAreNoFeedDelay(t *testing.T) {
	for name, getOffset := range map[string]func(elapsed time.Duration) time.Duration{
		"local clock is ahead":        func(time.Duration) time.Duration { return -time.Hour },
		"local clock is behind":       func(time.Duration) time.Duration { return time.Hour },
		"local clock gains 500 ppm":   func(elapsed time.Duration) time.Duration { return -elapsed / 2000 },
		"validators' skew is removed": func(elapsed time.Duration) time.Duration { return max(0, 5*time.Hour-elapsed) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var clock ledgerClock
			for startTime := time.Now(); time.Since(startTime) < 1000*time.Hour; time.Sleep(time.Hour) {
				blockTime := time.Now().Add(getOffset(time.Since(startTime)))
				clock.observeBlockTime(blockTime)
				require.WithinDuration(t, blockTime, clock.estimateTime(), time.Second, name)
			}
		})
	}
}
