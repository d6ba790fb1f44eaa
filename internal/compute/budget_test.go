package compute

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/timeline"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// servingReplica is compute-1's replica of kv, at the tip of a mock network. compute-0 has the only seat.
type servingReplica struct {
	*replica
	t       *testing.T
	network *mocknet.Network
	service *runtimeService
}

func startServingReplica(t *testing.T, network *mocknet.Network) servingReplica {
	n := newStorageNode(t, network.Chain)
	n.name = "compute-1"
	n.directory.Path = t.TempDir()
	n.directory.Genesis = network.Genesis
	n.directory.Keys = network.NodeKeys[n.name]
	n.metrics = prometheus.NewRegistry()
	n.timeline = timeline.NewRecorder(network.Genesis.ChainId, n.name)
	n.startupNonce = []byte("nonce")
	n.evidence = openTestEvidenceFile(t, n.directory.DataPath)
	n.credentials = newCache[string, *pb.Credential](cachedCredentialCount)
	var err error
	n.ledger, err = ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	t.Cleanup(n.ledger.Close)
	n.peers = transport.NewConnections(n.directory.Keys.Node, n.ledger.GetRegistry)
	n.syncPeers = n.peers
	t.Cleanup(n.peers.Close)
	require.NoError(t, storeRounds(t, n, network.Chain).close())
	r, err := openReplica(n, "kv")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.close()) })
	n.replicas.Store(&map[string]*replica{"kv": r})

	block := network.CommitBlock()
	seat := &pb.Member{Node: "compute-0", Operator: n.getOperator("compute-0"), NodeKey: network.NodeKeys["compute-0"].Node.PublicBytes()}
	view := round.LedgerView{
		Height: block.Signed.Header.Height, BlockTime: time.Now(), Nonce: n.startupNonce, Tip: r.getTip().header,
		Committees: &pb.RuntimeCommittees{Current: &pb.Committee{
			Epoch: 1, Quorum: 1, Members: []*pb.Member{seat}, DescriptorHash: r.getTip().header.Input.DescriptorHash,
		}},
		Descriptor: n.ledger.GetRegistry().Runtimes["kv"],
	}
	r.recordEvent(func(now time.Time) { r.handleView(now, view, block.ProveTip("kv")) })
	return servingReplica{r, t, network, newRuntimeService(n)}
}

// newTestOutbox returns the outbox of a new session from address.
func newTestOutbox(service *runtimeService, address string, chargeBytes func(int)) *outbox {
	responses := newOutbox(chargeBytes)
	service.identifyCaller(&responses.caller, ratelimit.ParseSource(address), func(time.Duration) {})
	return responses
}

// sendRequest returns the response, or nil if the request waits.
func (r servingReplica) sendRequest(address string, request *pb.Request) *pb.Response {
	request.Runtime = "kv"
	responses := newTestOutbox(r.service, address, func(int) {})
	defer responses.close()
	r.node.admitRequests([]*pb.Request{request}, responses)
	responses.endInput()
	if taken := responses.takeResponses(); len(taken) > 0 {
		return taken[0].response
	}
	return nil
}

func (r servingReplica) signCredential(key *protocol.PrivateKey) *pb.Signed {
	return r.node.chain.SignMessage(key, protocol.DomainCredential, &pb.Credential{
		Account: key.PublicBytes(), Runtime: "kv", Node: r.node.name, ExpiryUnixMs: time.Now().Add(4 * time.Minute).UnixMilli(),
	})
}

// listKinds returns one message for each field of its oneof "kind", which is set and empty.
func listKinds[Message proto.Message](empty Message) (messages []Message) {
	fields := empty.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range fields.Len() {
		message := proto.CloneOf(empty)
		message.ProtoReflect().Mutable(fields.Get(index))
		messages = append(messages, message)
	}
	return messages
}

// exhaustAllowance puts an allowance into a debt that outlasts the test.
func exhaustAllowance(t *testing.T, allowance *ratelimit.Allowance) {
	require.NoError(t, allowance.BeginTask(t.Context()))
	allowance.EndTask(10 * time.Minute)
}

func TestEveryPeerMessageWaitsForTheBudgetOfItsOperator(t *testing.T) {
	r := startServingReplica(t, mocknet.Start(t))
	service := newPeerService(r.node)
	budget := r.peers.findPeer("compute-2").budget
	exhaustAllowance(t, budget.hostMessages)
	require.True(t, budget.forwarding.freeBytes.TryAcquire(maxForwardedBytes))
	exhaustAllowance(t, service.strayMessages.Get(r.node.getOperator("compute-2")))
	queue := newForwardingQueue(t.Context(), (*replica).submitTransactions)
	defer queue.close()

	for _, message := range listKinds(&pb.PeerMessage{}) {
		_, isDeclared := r.estimateMessageCost(message)
		require.True(t, isDeclared, "add %T to estimateMessageCost", message.Kind)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		for _, runtime := range []string{"kv", "unknown"} {
			envelope := &pb.PeerEnvelope{Runtime: runtime, Message: message}
			require.ErrorIs(t, service.handleEnvelope(ctx, "compute-2", envelope, queue), context.DeadlineExceeded, "%T", message.Kind)
			require.NoError(t, service.handleEnvelope(t.Context(), "compute-3", envelope, queue), "%T", message.Kind)
		}
		cancel()
	}
}

func TestEveryRequestKindIsChargedToItsAddressOrAccount(t *testing.T) {
	const address = "192.0.2.1:1"
	network := mocknet.Start(t)
	executed := network.SignCall("kv", "put", `{"key":"key","value":1}`)
	network.FinalizeRound("kv", executed)
	r := startServingReplica(t, network)
	credential := r.signCredential(network.AdminKey)
	valid := []*pb.Request{
		{Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: executed.Signed}}},
		{Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: credential, Limit: 1}}},
		{Kind: &pb.Request_Receipt{Receipt: &pb.ReceiptRequest{Credential: credential, TransactionId: executed.ID[:]}}},
		{Kind: &pb.Request_Outcomes{Outcomes: &pb.OutcomesRequest{Credential: credential, Round: 1}}},
	}
	require.Len(t, valid, len(listKinds(&pb.Request{})), "add a valid request of the new kind")

	for _, unsigned := range listKinds(&pb.Request{Runtime: "kv"}) {
		responses := newTestOutbox(r.service, address, func(int) {})
		r.node.admitRequests([]*pb.Request{unsigned}, responses)
		require.True(t, responses.caller.sentUnauthorized.Load(), "%T", unsigned.Kind)
	}
	for _, request := range valid {
		require.NotNil(t, r.sendRequest(address, request).GetRoundProof(), "%T", request.Kind)
	}
	exhaustAllowance(t, r.accounts.withRole.Get(executed.Account).queries)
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
	r := startServingReplica(t, mocknet.Start(t))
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
	r := startServingReplica(t, mocknet.Start(t))
	read := &pb.Request_Read{Read: &pb.ReadRequest{Credential: r.signCredential(protocol.GeneratePrivateKey()), Limit: 1}}
	require.NotNil(t, r.sendRequest("", &pb.Request{MinRound: 1 << 40, Kind: read}).GetRefusal())
}

func TestLookupOfAMissingReceiptIsChargedForTheWholeHistory(t *testing.T) {
	const weekRoundCount = 7 * 24 * 3600 * 25
	r := startServingReplica(t, mocknet.Start(t))
	tip := &snapshot{round: weekRoundCount, logged: r.getTip().logged}
	var work workMeter
	response, _, err := r.proveOutcome(tip, protocol.Hash{}, &work)
	require.NoError(t, err)
	require.Nil(t, response)
	require.Greater(t, work.cost, 9*time.Millisecond)
}

func TestOperatorDownloadsOnlyABoundedMultipleOfTheState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stateChunkCount = 1000
		budget := newOperatorBudget("")
		chunkCount := 0
		for budget.takeChunk(stateChunkCount * protocol.MaxChunkBytes) {
			chunkCount++
		}
		require.Equal(t, minChunkBurst+chunkCopiesPerDay*stateChunkCount, chunkCount)
	})
}

func TestConvictedHostIsNoSource(t *testing.T) {
	r := startServingReplica(t, mocknet.Start(t))
	require.Contains(t, r.peers.listSources(), "compute-2")
	r.peers.updateHosts(&pb.RuntimeCommittees{Convictions: []*pb.Conviction{{Operator: r.node.getOperator("compute-2")}}})
	require.NotContains(t, r.peers.listSources(), "compute-2")
}

func TestInvalidMessageIsRejectedWithoutTheLockAndCostsItsOperator(t *testing.T) {
	r := startServingReplica(t, mocknet.Start(t))
	service := newPeerService(r.node)
	header := proto.CloneOf(r.getTip().header)
	header.Input.Round++
	forged := r.network.AdminKey.Sign(protocol.Hash{})
	signature := r.network.NodeKeys["compute-0"].Node.Sign(r.node.chain.HashInput(header.Input))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, message := range []*pb.PeerMessage{
		{Kind: &pb.PeerMessage_Commitment{Commitment: &pb.Commitment{Header: header, SignerSeats: 1, Signatures: forged}}},
		{Kind: &pb.PeerMessage_Proposal{Proposal: &pb.Proposal{Input: header.Input, Signature: forged}}},
		{Kind: &pb.PeerMessage_Proposal{Proposal: &pb.Proposal{Input: header.Input, Signature: signature, Batch: []byte("other")}}},
		{Kind: &pb.PeerMessage_RoundData{RoundData: &pb.RoundData{Header: header}}},
	} {
		// This allowance covers 200 valid messages, and hardly refills.
		allowance := ratelimit.NewAllowance(time.Millisecond, 20, 1)
		r.peers.findPeer("compute-2").budget.hostMessages = allowance
		require.NoError(t, service.handleEnvelope(t.Context(), "compute-2", &pb.PeerEnvelope{Runtime: "kv", Message: message}, nil))
		require.False(t, allowance.TryBeginTask(), "%T", message.Kind)
	}
}
