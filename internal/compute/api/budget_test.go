package api

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestEveryRequestKindIsChargedToItsAddressOrAccount(t *testing.T) {
	const address = "192.0.2.1:1"
	network := mocknet.Start(t)
	executed := network.SignCall("kv", "put", `{"key":"key","value":1}`)
	network.FinalizeRound("kv", executed)
	r := startRuntime(t, network)
	credential := r.signCredential(network.AdminKey)
	valid := []*pb.Request{
		{Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: executed.Signed}}},
		{Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Limit: 1}}},
		{Kind: &pb.Request_Receipt{Receipt: &pb.ReceiptRequest{Credential: credential, TransactionId: executed.ID[:]}}},
		{Kind: &pb.Request_Outcomes{Outcomes: &pb.OutcomesRequest{Credential: credential, Round: 1}}},
		{Kind: &pb.Request_Changes{Changes: &pb.ChangesRequest{Credential: credential, FirstRound: 1, RoundCount: 1}}},
	}
	require.Len(t, valid, len(mocknet.ListKinds(&pb.Request{})), "add a valid request of the new kind")

	for _, unsigned := range mocknet.ListKinds(&pb.Request{Runtime: "kv"}) {
		responses := newTestOutbox(r.service, address, func(int) {})
		r.service.admitRequests([]*pb.Request{unsigned}, responses)
		require.True(t, responses.caller.sentUnauthorized.Load(), "%T", unsigned.Kind)
	}
	for _, request := range valid {
		require.NotNil(t, r.sendRequest(address, request).GetRoundProof(), "%T", request.Kind)
	}
	queries := r.accounts.withRole.Get(executed.Account).queries
	require.True(t, queries.TryBeginTask())
	queries.EndTask(10 * time.Minute)
	r.accounts.repetitions.Get(repetitionOwner{executed.Account, ratelimit.ParseSource(address)}).Charge(int(time.Minute))
	for _, request := range valid {
		require.Nil(t, r.sendRequest(address, request).GetRoundProof(), "%T", request.Kind)
	}

	// Repetitions by others block neither the signer's own, nor any new transaction.
	require.NotNil(t, r.sendRequest("192.0.2.2:1", valid[0]).GetOutcome())
	pending := &pb.Request{Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: network.SignCall("kv", "put", "{}").Signed}}}
	require.Nil(t, r.sendRequest(address, pending))
	require.Contains(t, r.sendRequest(address, pending).GetRefusal().GetMessage(), "max_repetition_work_per_second")
}

func TestRepetitionsOfALargeTransactionUseUpTheirBudget(t *testing.T) {
	r := startRuntime(t, mocknet.Start(t))
	large := r.network.SignCall("kv", "put", strings.Repeat(" ", protocol.MaxTransactionBytes/2))
	// This rate is so low that the speed of the machine does not matter.
	r.accounts.withRole.Get(large.Account).repetitions = ratelimit.NewBucket(int(time.Microsecond), 10_000)
	request := &pb.Request{Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: large.Signed}}}
	for range 6 {
		require.Nil(t, r.sendRequest("", request))
	}
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_OVERLOADED, r.sendRequest("", request).GetRefusal().GetCode())
}

func TestAccountWithoutARoleWaitsForNoRound(t *testing.T) {
	r := startRuntime(t, mocknet.Start(t))
	read := &pb.Request_Read{Read: &pb.ReadRequest{Credential: r.signCredential(protocol.GeneratePrivateKey()), Limit: 1}}
	require.NotNil(t, r.sendRequest("", &pb.Request{MinRound: 1 << 40, Kind: read}).GetRefusal())
}

func TestLookupOfAMissingReceiptIsChargedForTheWholeHistory(t *testing.T) {
	const segmentCount = 20
	r := startRuntime(t, mocknet.Start(t))
	for index := range uint64(segmentCount) {
		// Rounds that are this far apart share no segment.
		data := &pb.RoundData{Header: &pb.RoundHeader{Input: &pb.RoundInput{Round: (index + 1) << 20}}}
		require.NoError(t, r.log.AppendRound(roundlog.Round{Data: data, Proof: r.tip.Proof}))
	}
	var work ratelimit.WorkMeter
	response, _, err := r.proveOutcome(r.tip, protocol.Hash{}, &work)
	require.NoError(t, err)
	require.Nil(t, response)
	require.Greater(t, work.Cost, 3*segmentCount*protocol.SeekCost)
}
