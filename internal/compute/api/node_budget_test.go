package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/cpuload/cpuloadtest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestBulkQueriesExhaustOnlyTheirShareOfTheNodesBudget(t *testing.T) {
	network := mocknet.Start(t)
	for range protocol.MaxPipelineDepth {
		network.FinalizeRound("kv")
	}
	r := startRuntime(t, network)
	// The buckets hold 100 s and 50 s, and refill too slowly to matter.
	r.service.queryWork = newNodeBudget(ratelimit.NewAllowance(time.Millisecond, 100_000, 16))
	credential := r.signCredential(network.AdminKey)
	requireRefusals := func(expectedSmall, expectedBulk pb.RefusalCode) {
		sessions := map[*outbox]pb.RefusalCode{}
		for request, expected := range map[*pb.Request]pb.RefusalCode{
			{Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Limit: maxSmallReadRows}}}:        expectedSmall,
			{Kind: &pb.Request_Outcomes{Outcomes: &pb.OutcomesRequest{Credential: credential, Round: r.tip.Round}}}: expectedSmall,
			{Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Limit: protocol.MaxReadRows}}}:    expectedBulk,
			{Kind: &pb.Request_Outcomes{Outcomes: &pb.OutcomesRequest{Credential: credential, Round: 1}}}:           expectedBulk,
		} {
			request.Runtime = "kv"
			session := newTestOutbox(r.service, "", func(int) {})
			r.service.admitRequests([]*pb.Request{request}, session)
			sessions[session] = expected
		}
		for session, expected := range sessions {
			require.Equal(t, expected, session.takeResponses()[0].response.GetRefusal().GetCode())
		}
	}
	spend := func(share *ratelimit.Allowance) {
		require.True(t, share.TryBeginTask())
		share.EndTask(time.Minute)
	}
	const none, overloaded = pb.RefusalCode_REFUSAL_CODE_UNSPECIFIED, pb.RefusalCode_REFUSAL_CODE_OVERLOADED
	requireRefusals(none, none)
	spend(r.service.queryWork.bulk)
	requireRefusals(none, overloaded)
	spend(r.service.queryWork.attestations)
	requireRefusals(overloaded, overloaded)
}

func TestFullMachineShrinksOnlyTheBulkShareUntilItHasIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startSyncingRuntime(t)
		r.service.queryWork = newNodeBudget(ratelimit.NewAllowance(4*time.Second, 2, 16))
		measureCores := func(utilization float64, isBulk bool) float64 {
			const taskCost, taskCount = 100 * time.Millisecond, 2000
			r.node.Contention = cpuloadtest.NewSettledMeter(utilization)
			startTime := time.Now()
			for range taskCount {
				allowance := r.selectAllowance(&query{isBulk: isBulk})
				require.NoError(t, allowance.BeginTask(t.Context()))
				allowance.EndTask(taskCost)
			}
			return float64(taskCount*taskCost) / float64(time.Since(startTime))
		}
		require.InEpsilon(t, 0.25, measureCores(1, true), 0.01)
		require.InEpsilon(t, 4, measureCores(1, false), 0.05)
		require.InEpsilon(t, 2, measureCores(0.5, true), 0.05)
	})
}
