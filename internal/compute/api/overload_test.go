package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestOverloadIsRepeatedBrieflyAndOnlyToTheSameAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := getOverloadCache(&state.Snapshot{})
		authorized := &outbox{}
		authorized.caller.recordRequest(true)
		newSubmission := func(account byte, responses *outbox, isOverdue bool) *submission {
			return &submission{
				reply: reply{outbox: responses}, request: &pb.SubmitRequest{Overdue: isOverdue},
				transaction: &protocol.Transaction{Account: protocol.PublicKey{account}}, hasRole: true,
			}
		}
		overloaded, halted := newSubmission(1, authorized, false), newSubmission(2, authorized, false)
		overloaded.err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_OVERLOADED, "pool is full")
		halted.err = protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_HALTED, "node has stopped")
		cache.recordRefusal(time.Now(), overloaded)
		cache.recordRefusal(time.Now(), halted)

		require.Equal(t, overloaded.err, cache.findRefusal(newSubmission(1, authorized, false)))
		rival := &outbox{}
		rival.caller.recordRequest(true)
		for name, passed := range map[string]*submission{
			"caller that has signed only for other accounts": newSubmission(1, rival, false),
			"another account": halted, "overdue": newSubmission(1, authorized, true),
			"from a peer": newSubmission(1, nil, false), "anonymous": newSubmission(1, &outbox{}, false),
		} {
			require.NoError(t, cache.findRefusal(passed), name)
		}
		rival.caller.chargeWork = func(time.Duration) {}
		fromSharedAddress := newSubmission(1, rival, false)
		fromSharedAddress.isThrottled = true
		require.ErrorContains(t, cache.findRefusal(fromSharedAddress), "max_repetition_work_per_second")
		time.Sleep(overloadLifetime)
		require.NoError(t, cache.findRefusal(overloaded))
	})
}

func TestOverloadedCallerHasFewSignaturesCheckedAndLearnsWhenToRetry(t *testing.T) {
	r := startRuntime(t, mocknet.Start(t))
	r.pool.refusal = &protocol.RefusalError{Code: pb.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfter: 700 * time.Millisecond}
	var requests []*pb.Request
	for range MaxChunkSubmissions {
		submit := &pb.SubmitRequest{Transaction: r.network.SignCall("kv", "put", "{}").Signed}
		requests = append(requests, &pb.Request{Runtime: "kv", Kind: &pb.Request_Submit{Submit: submit}})
	}
	// Only a round ends the refusals.
	r.pool.clockLead = time.Hour
	responses := newTestOutbox(r.service, "", func(int) {})
	r.service.admitRequests(requests[:1], responses)
	r.finalizeRound()
	r.service.admitRequests(requests[1:], responses)
	require.Len(t, r.pool.admissions, 1+overloadedChunkSubmissions)
	taken := responses.takeResponses()
	require.Len(t, taken, len(requests))
	for _, refused := range taken {
		require.EqualValues(t, 700, refused.response.GetRefusal().RetryAfterMs)
	}
}
