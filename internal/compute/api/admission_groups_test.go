package api

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/cpuload/cpuloadtest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestGroupHoldsAtMostAChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var groups admissionGroups
		var callers sync.WaitGroup
		groupSizes := make(chan int, 20)
		startTime := time.Now()
		for range 11 {
			callers.Go(func() {
				groups.admitInGroup(make([]*submission, maxGroupedSubmissions), time.Second, func(group []*submission) { groupSizes <- len(group) })
			})
			synctest.Wait()
		}
		callers.Wait()
		require.Equal(t, time.Second, time.Since(startTime))
		require.Len(t, groupSizes, 3)
		require.Equal(t, maxGroupedSubmissions, <-groupSizes)
		require.ElementsMatch(t, []int{MaxChunkSubmissions, 2 * maxGroupedSubmissions}, []int{<-groupSizes, <-groupSizes})
	})
}

func TestFullMachineAdmitsSmallCallersTogetherAndAnswersEach(t *testing.T) {
	for utilization, expectedUpdateCount := range map[float64]int{0.5: 5, 1: 3} {
		synctest.Test(t, func(t *testing.T) {
			network := startVirtualNetwork(t)
			executed := network.SignCall("kv", "delete", `{"key":"a"}`)
			network.FinalizeRound("kv", executed)
			r := startRuntime(t, network)
			r.node.Contention = cpuloadtest.NewSettledMeter(utilization)
			updateCount := 0
			r.pool.beforeUpdate = func() { updateCount++ }
			var callers sync.WaitGroup
			send := func(signed *pb.Signed, unansweredCount int) *outbox {
				responses := newTestOutbox(r.service, "", func(int) {})
				responses.caller.recordRequest(true)
				responses.reserveResponses(unansweredCount)
				request := &pb.Request{Runtime: "kv", Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: signed}}}
				callers.Go(func() { r.service.admitRequests([]*pb.Request{request}, responses) })
				synctest.Wait()
				return responses
			}
			signPut := func() *pb.Signed {
				return network.SignCall("kv", "put", `{"key":"`+rand.Text()+`","value":1}`).Signed
			}

			send(signPut(), 1)
			require.Len(t, r.pool.admissions, 1, "the first caller has waited")
			send(signPut(), maxGroupedSessionRequests+1)
			require.Len(t, r.pool.admissions, 2, "a busy session has waited")
			validSession, repeatingSession := send(signPut(), 1), send(executed.Signed, 1)
			forgingSession := send(&pb.Signed{Body: signPut().Body, Signature: slices.Clone(executed.Signed.Signature)}, 1)
			require.Equal(t, protocol.RequestCost, r.SubmitForwarded([]*pb.SubmitRequest{{Transaction: signPut()}}), "a peer pays for another's forgery")
			callers.Wait()

			require.Equal(t, expectedUpdateCount, updateCount)
			require.Len(t, r.pool.admissions, 4)
			require.Empty(t, validSession.queue)
			require.True(t, validSession.caller.isTrusted())
			require.Len(t, repeatingSession.queue, 1)
			require.NotNil(t, repeatingSession.queue[0].response.GetOutcome())
			require.Len(t, forgingSession.queue, 1)
			require.Equal(t, pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE, forgingSession.queue[0].response.GetRefusal().GetCode())
		})
	}
}
