package api

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/attestation"
	"github.com/maren-ledger/maren/internal/cpuload/cpuloadtest"
	"github.com/maren-ledger/maren/internal/execution/scopes"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// scopedRuntime has scopes under which an account sees only its own transactions. The test answers its groups.
type scopedRuntime struct {
	*testRuntime
	seatRequestCount atomic.Int64
}

func startScopedRuntime(t *testing.T, network *mocknet.Network) *scopedRuntime {
	committees := network.ElectCommittee("kv", 1, 3, 2)
	r := &scopedRuntime{testRuntime: startRuntime(t, network)}
	r.readPolicy.Store(&readPolicy{committees, map[string]*scopes.Scopes{"": {}}})
	r.snapshots.SetKeepsRecentRounds(true)
	r.polls.isServed = true
	r.collector = attestation.NewCollector(r.node.Chain, r.node.Name,
		func(ctx context.Context, node string, queries []*pb.ForwardedQuery) (*pb.AttestReadsResponse, error) {
			r.seatRequestCount.Add(1)
			return attestation.NewSeat(attestation.SeatConfig{
				Chain: r.node.Chain, Runtime: "kv", Key: network.NodeKeys[node].Node, Replica: attestingReplica{r.Runtime},
				NodeAllowance: attestation.NewNodeAllowance(),
			}).AttestReads(ctx, attestation.Forwarder{}, queries)
		}, nil)
	return r
}

func (r *scopedRuntime) buildPoll(key *protocol.PrivateKey, round uint64) *pb.Request {
	return &pb.Request{
		Runtime: "kv", MinRound: round - 1,
		Kind: &pb.Request_Outcomes{Outcomes: &pb.OutcomesRequest{Credential: r.signCredential(key), Round: round}},
		ScopedQuery: r.node.Chain.SignMessage(key, protocol.DomainScopedQuery, &pb.ScopedQuery{
			Runtime: "kv", Account: key.PublicBytes(), Nonce: make([]byte, protocol.NonceSize),
			Kind: &pb.ScopedQuery_Events{Events: &pb.EventQuery{FirstRound: round}},
		}),
	}
}

func (r *scopedRuntime) openSession(request *pb.Request) *outbox {
	responses := newTestOutbox(r.service, "", func(int) {})
	r.t.Cleanup(responses.close)
	r.service.admitRequests([]*pb.Request{request}, responses)
	return responses
}

// answerPolls answers all polls as one group, as if they had the given age.
func (r *scopedRuntime) answerPolls(age time.Duration) (remainingCount int) {
	group, _ := r.polls.takeGroup(pollInterval)
	for index := range group {
		group[index].arrivalTime = time.Now().Add(-age)
	}
	r.answerGroup(group, r.tip.Round, maxIdlePollAge)
	return len(r.polls.polls)
}

const maxIdlePollAge = roundWaitTimeout - pollInterval

// youngAge keeps a poll from expiring on a slow machine.
const youngAge = -time.Hour

func takeAnswer(t *testing.T, responses *outbox) *pb.ScopedAnswer {
	response, answer := responses.takeResponses()[0].response, &pb.ScopedAnswer{}
	require.NotEmpty(t, response.GetAttested().GetAttestations(), "%v", response.GetRefusal())
	require.NoError(t, proto.Unmarshal(response.GetAttested().Answer, answer))
	return answer
}

func TestPollWaitsForAnItemOrItsTimeout(t *testing.T) {
	network := mocknet.Start(t)
	active, idle := network.GrantRoles("kv", "writer"), network.GrantRoles("kv", "reader")
	r := startScopedRuntime(t, network)
	activeSession, idleSession := r.openSession(r.buildPoll(active, r.tip.Round+1)), r.openSession(r.buildPoll(idle, r.tip.Round+1))
	require.Equal(t, 2, r.answerPolls(youngAge))
	r.finalizeRound(network.SignCall("kv", "put", `{"key":"a","value":1}`))
	require.Equal(t, 2, r.answerPolls(youngAge))
	require.Zero(t, r.seatRequestCount.Load(), "polls without items have cost attestations")

	r.finalizeRound(network.SignCallAs(active, "kv", "put", `{"key":"a","value":2}`))
	require.Equal(t, 1, r.answerPolls(youngAge))
	require.Len(t, takeAnswer(t, activeSession).Outcomes, 1)
	require.Zero(t, r.answerPolls(maxIdlePollAge))
	answer := takeAnswer(t, idleSession)
	require.Empty(t, answer.Outcomes)
	require.Equal(t, r.tip.Round+1, answer.NextRound)
}

func TestWaitingPollEndsWithItsRoleAndNeedsItsSignature(t *testing.T) {
	network := mocknet.Start(t)
	writer, revoked := network.GrantRoles("kv", "writer"), network.GrantRoles("kv", "reader")
	r := startScopedRuntime(t, network)
	forged := r.buildPoll(writer, r.tip.Round+1)
	forged.ScopedQuery.Signature[0]++
	forgedSession, revokedSession := r.openSession(forged), r.openSession(r.buildPoll(revoked, r.tip.Round+1))
	validSession := r.openSession(r.buildPoll(writer, r.tip.Round+1))
	r.finalizeRound(network.SignCallAs(writer, "kv", "put", `{"key":"a","value":2}`), network.SignRevocation("kv", revoked, "reader"))
	require.Zero(t, r.answerPolls(youngAge))
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE, forgedSession.takeResponses()[0].response.GetRefusal().GetCode())
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_FORBIDDEN, revokedSession.takeResponses()[0].response.GetRefusal().GetCode())
	require.Len(t, takeAnswer(t, validSession).Outcomes, 1)
}

func TestPollOfAClientThatDoesNotReadDelaysNoOther(t *testing.T) {
	network := mocknet.Start(t)
	writer := network.GrantRoles("kv", "writer")
	r := startScopedRuntime(t, network)
	stalledSession, session := r.openSession(r.buildPoll(writer, r.tip.Round+1)), r.openSession(r.buildPoll(writer, r.tip.Round+1))
	stalledSession.update(func() { stalledSession.resultBytes = protocol.MaxClientMessageBytes })
	r.finalizeRound(network.SignCallAs(writer, "kv", "put", `{"key":"a","value":2}`))
	require.Zero(t, r.answerPolls(youngAge))
	require.Len(t, takeAnswer(t, session).Outcomes, 1)
	require.Len(t, r.accounts.withRole.Get(writer.Public()).waitingQueries, 1, "the node has built an answer for a full outbox")
	stalledSession.update(func() { stalledSession.resultBytes = 0 })
	require.Len(t, takeAnswer(t, stalledSession).Outcomes, 1)
}

func TestOnlyAStreamThatHasCaughtUpAndExpectsToWaitIsAPoll(t *testing.T) {
	network := mocknet.Start(t)
	writer := network.GrantRoles("kv", "writer")
	r := startScopedRuntime(t, network)
	const tipRound = 100
	isPoll := func(round uint64, edit func(*pb.Request)) bool {
		request := r.buildPoll(writer, round)
		edit(request)
		return r.isPoll(&query{request: request, minRound: request.MinRound}, tipRound)
	}
	require.True(t, isPoll(tipRound+1, func(*pb.Request) {}))
	require.True(t, isPoll(tipRound-protocol.MaxEventRounds+1, func(*pb.Request) {}))
	require.False(t, isPoll(tipRound-protocol.MaxEventRounds, func(*pb.Request) {}))
	require.False(t, isPoll(1, func(request *pb.Request) { request.GetOutcomes().Round = tipRound }))
	require.False(t, isPoll(tipRound, func(request *pb.Request) { request.MinRound = tipRound }))
	require.True(t, isPoll(tipRound, func(request *pb.Request) { request.MinRound, request.GetOutcomes().IsPoll = tipRound, true }))
}

func TestFullMachineAnswersFewerPollsButEachWithinItsTimeout(t *testing.T) {
	for utilization, expectedInterval := range map[float64]time.Duration{0.5: pollInterval, 1: contendedPollInterval} {
		synctest.Test(t, func(t *testing.T) {
			network := startVirtualNetwork(t)
			active, idle := network.GrantRoles("kv", "writer"), network.GrantRoles("kv", "reader")
			r := startScopedRuntime(t, network)
			r.polls.isServed, r.node.Contention = false, cpuloadtest.NewSettledMeter(utilization)
			defer time.Sleep(time.Minute)
			r.finalizeRound(network.SignCallAs(active, "kv", "put", `{"key":"a","value":2}`))
			takeAnswer(t, r.openSession(r.buildPoll(active, r.tip.Round)))

			startTime := time.Now()
			time.Sleep(time.Millisecond)
			activeSession, idleSession := r.openSession(r.buildPoll(active, r.tip.Round)), r.openSession(r.buildPoll(idle, r.tip.Round))
			takeAnswer(t, activeSession)
			require.Equal(t, expectedInterval, time.Since(startTime))
			takeAnswer(t, idleSession)
			require.InDelta(t, 0.9, time.Since(startTime).Seconds(), 0.101)
		})
	}
}

func TestGroupsDivideThePollInterval(t *testing.T) {
	var queue pollQueue
	require.True(t, queue.addPolls(slices.Repeat([]poll{{}}, 2*maxGroupPolls+1)...))
	require.False(t, queue.addPolls())
	group, interval := queue.takeGroup(pollInterval)
	require.Len(t, group, (2*maxGroupPolls+1)/3)
	require.Equal(t, pollInterval/3, interval)
	for len(group) > 0 {
		group, _ = queue.takeGroup(pollInterval)
	}
	require.True(t, queue.addPolls(poll{}), "no goroutine would serve the poll")
}
