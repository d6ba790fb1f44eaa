package compute

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/verify"
)

// newServingReplica returns a replica of "kv" whose node has just received the block of its round.
func newServingReplica(t *testing.T) (*replica, *mocknet.Chain) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	finalized := chain.FinalizeRound("kv")
	version := finalized.AcquireState()
	defer version.Release()
	r := &replica{node: &node{}, runtime: "kv", metrics: &replicaMetrics{queries: prometheus.NewCounter(prometheus.CounterOpts{})}}
	r.snapshots.publishTip(newSnapshot(heldState{header: finalized.Data.Header, version: version}, finalized.Proof))
	t.Cleanup(func() { r.snapshots.replaceTip(nil, nil) })
	r.node.replicas.Store(&map[string]*replica{"kv": r})
	r.node.clock.observeBlockTime(verify.GetBlockTime(finalized.Proof.Block))
	return r, chain
}

func TestNodeWithoutRecentBlocksListsNoServedRuntime(t *testing.T) {
	r, _ := newServingReplica(t)
	listRuntimes := func(blockArrivalTime time.Time) []*pb.ServedRuntime {
		r.node.clock.arrivalUnixMs.Store(blockArrivalTime.UnixMilli())
		response, err := (&runtimeService{node: r.node}).ListServedRuntimes(t.Context(), nil)
		require.NoError(t, err)
		return response.Runtimes
	}
	require.Len(t, listRuntimes(time.Now()), 1)
	require.Empty(t, listRuntimes(time.Now().Add(-time.Minute)))
}

func TestNodeAnswersNoQueryByRolesThatMayBeObsolete(t *testing.T) {
	r, chain := newServingReplica(t)
	require.NoError(t, readFirstRow(r, chain))
	laterTime := time.Now().Add(2 * time.Minute)
	r.node.clock.observeBlockTime(laterTime)
	require.ErrorContains(t, readFirstRow(r, chain), "max_role_age")

	r.snapshots.tip.freshness.Store(&pb.TipProof{Block: &pb.SignedBlock{Header: &pb.BlockHeader{TimeUnixNs: laterTime.UnixNano()}}})
	require.NoError(t, readFirstRow(r, chain), "an idle runtime has an old round and a new block")
}
