package execution

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution/wasm"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/sdk"
)

type testSend struct {
	Peer     string `sdk:"peer"`
	Method   string `sdk:"method"`
	Handler  string `sdk:"handler"`
	Key      string `sdk:"key"`
	Size     int64  `sdk:"size"`
	Count    int64  `sdk:"count"`
	Deadline int64  `sdk:"deadline"`
	Fails    bool   `sdk:"fails"`
}

type testCall struct {
	Key     string `sdk:"key"`
	Padding string `sdk:"padding"`
}

type testCount struct {
	Count int64 `sdk:"count"`
}

var (
	callCounts  = sdk.NewTable[int64]("calls/")
	replyCounts = sdk.NewTable[int64]("replies/")
	testCalls   = map[string]*sdk.Call[testCall]{
		"count": sdk.NewCall[testCall]("count"), "echo": sdk.NewCall[testCall]("echo"), "lie": sdk.NewCall[testCall]("lie"),
		"burn": sdk.NewCall[testCall]("burn"), "take_reply": sdk.NewCall[testCall]("take_reply"), "grant_role": sdk.NewCall[testCall]("grant_role"),
	}
)

func countCall(tx *sdk.Transaction, args testCall) (testCount, error) {
	count, _ := callCounts.Get(tx, args.Key)
	callCounts.Set(tx, args.Key, count+1)
	return testCount{count + 1}, nil
}

var messagingApplication = builtin{
	"send": sdk.NewMethod("", func(tx *sdk.Transaction, args testSend) (result struct{}, err error) {
		for index := int64(0); index < args.Count && err == nil; index++ {
			call := testCall{args.Key, strings.Repeat("x", int(args.Size))}
			_, err = testCalls[args.Method].Send(tx, args.Peer, call, sdk.SendOptions{ReplyHandler: args.Handler, DeadlineUnixMs: args.Deadline})
		}
		if args.Fails {
			err = sdk.Error("failed")
		}
		return result, err
	}),
	"count": sdk.NewMethod("", countCall),
	"burn":  sdk.NewMethod("", countCall),
	"echo": sdk.NewMethod("", func(tx *sdk.Transaction, args testCall) (testCall, error) {
		callCounts.Set(tx, args.Key, 1)
		return testCall{tx.GetCallingRuntime(), args.Padding + args.Padding}, nil
	}),
	"lie": sdk.NewMethod("", func(*sdk.Transaction, testCall) (struct{}, error) { return struct{}{}, sdk.ErrNotExecuted }),
	"take_reply": sdk.NewReplyHandler(func(tx *sdk.Transaction, reply sdk.Reply[testCall, testCount]) error {
		count, _ := replyCounts.Get(tx, reply.Args.Key)
		replyCounts.Set(tx, reply.Args.Key, count+1)
		return nil
	}),
}

// meteredApplication gives the method burn nearly the fuel of a whole transaction, and count with padding a fifth of a round's.
type meteredApplication struct{}

func (meteredApplication) Execute(engineVersion uint32, tx *sdk.Transaction, method string, args []byte) (wasm.Result, error) {
	result, err := messagingApplication.Execute(engineVersion, tx, method, args)
	if method == "burn" {
		result.Fuel = protocol.MaxTransactionFuel - 1
	} else if method == "count" && bytes.Contains(args, []byte(`"x"`)) {
		result.Fuel = protocol.MaxRoundFuel / 5
	}
	return result, err
}

// peerRuntime executes rounds with deliveries. Each of them also executes as one partition, with the same result.
type peerRuntime struct {
	*testRuntime
	serial *Engine
}

func newPeerRuntime(t *testing.T, name string, peers ...string) *peerRuntime {
	descriptor := newDescriptor()
	descriptor.Name, descriptor.Peers = name, peers
	backend := newBuiltinBackend(meteredApplication{})
	r := &peerRuntime{newTestRuntime(t, newEngine(testChain, descriptor, backend, 2)), newEngine(testChain, descriptor, backend, 1<<30)}
	r.executeDeliveries(nil)
	return r
}

func (r *peerRuntime) getName() string { return r.engine.descriptor.Name }

func (r *peerRuntime) readChannel(peer *peerRuntime) *pb.Channel {
	channels, err := ReadChannels(r.state)
	require.NoError(r.t, err)
	return channels[peer.getName()]
}

func (r *peerRuntime) listRows(keys protocol.KeyRange) (rows []*pb.Row) {
	require.NoError(r.t, r.state.Scan(keys, func(key, value []byte) bool {
		rows = append(rows, &pb.Row{Key: key, Value: value})
		return true
	}))
	return rows
}

// buildDelivery returns the first rows for a peer, without the proofs that the engine does not read.
func (r *peerRuntime) buildDelivery(peer *peerRuntime, maxCount int) *pb.Delivery {
	name, own := peer.getName(), peer.readChannel(r)
	listRange := func(encodeKey func(string, uint64) []byte, start uint64) *pb.RangeProof {
		return &pb.RangeProof{Rows: r.listRows(protocol.KeyRange{Start: encodeKey(name, start), End: encodeKey(name, start+uint64(maxCount))})}
	}
	return &pb.Delivery{
		Source: r.getName(), Channel: &pb.RangeProof{Rows: r.listRows(protocol.NewPointRange(protocol.EncodeChannelKey(name)))},
		Requests: listRange(protocol.EncodeRequestKey, own.ExecutedCount), Replies: listRange(protocol.EncodeReplyKey, own.AnsweredCount),
	}
}

// executeDeliveries returns each outcome's result or error code, and for a reply those of the call before them.
func (r *peerRuntime) executeDeliveries(deliveries []*pb.Delivery, transactions ...*protocol.Transaction) (answers []string) {
	proposal := r.newProposal()
	for _, delivery := range slices.Backward(deliveries) {
		proposal.Batch = append(protocol.EncodeBatchDelivery(delivery), proposal.Batch...)
	}
	effects, err := r.engine.ExecuteRound(r.t.Context(), r.state, r.parent, proposal, transactions)
	require.NoError(r.t, err)
	expected, err := cmp.Or(r.serial, r.engine).ExecuteRound(r.t.Context(), r.state, r.parent, proposal, transactions)
	require.NoError(r.t, err)
	require.EqualExportedValues(r.t, expected.BuildRoundData(protocol.Hash{}).Header.Output, effects.BuildRoundData(protocol.Hash{}).Header.Output)
	r.state = r.state.Apply(effects.WriteLog)
	r.parent = effects.BuildRoundData(protocol.Hash{}).Header
	r.outcomes, err = protocol.DecodeOutcomes(effects.Outcomes)
	require.NoError(r.t, err)
	for _, outcome := range r.outcomes {
		answer := outcome.Error + string(outcome.Result)
		if reply := outcome.Reply; reply != nil {
			answer = reply.Error + string(reply.Result) + " " + answer
		}
		answers = append(answers, answer)
	}
	return answers
}

func (r *peerRuntime) receiveFrom(peer *peerRuntime, transactions ...*protocol.Transaction) []string {
	return r.executeDeliveries([]*pb.Delivery{peer.buildDelivery(r, protocol.MaxDeliveredRows)}, transactions...)
}

func (r *peerRuntime) newSend(send testSend, edits ...func(*pb.TransactionBody)) *protocol.Transaction {
	args := fmt.Sprintf(`{"peer":%q,"method":%q,"handler":%q,"key":%q,"size":%d,"count":%d,"deadline":%d,"fails":%t}`,
		cmp.Or(send.Peer, "b"), cmp.Or(send.Method, "count"), send.Handler, send.Key, send.Size, max(send.Count, 1), send.Deadline, send.Fails)
	return r.newTransaction("send", args, edits...)
}

func (r *peerRuntime) sendCalls(sends ...testSend) []string {
	var transactions []*protocol.Transaction
	for _, send := range sends {
		transactions = append(transactions, r.newSend(send))
	}
	return r.executeDeliveries(nil, transactions...)
}

func connectRuntimes(t *testing.T) (a, b *peerRuntime) {
	return newPeerRuntime(t, "a", "b"), newPeerRuntime(t, "b", "a")
}

// requireNoMessageRows also requires that the counters of the windows are gone.
func (r *peerRuntime) requireNoMessageRows() {
	require.Empty(r.t, r.listRows(protocol.KeyRange{Start: protocol.ChannelsRange.End}))
	require.Empty(r.t, r.listRows(protocol.NewPrefixRange([]byte(windowUsagePrefix))))
}

// The relayer repeats, reorders, truncates and omits the deliveries of three runtimes that call each other.
func TestMessagesExecuteOnceAndInOrderWhateverIsDelivered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(selectCount(20, 4)) {
		random := rand.New(rand.NewPCG(seed, 1))
		runtimes := []*peerRuntime{newPeerRuntime(t, "a", "b", "c"), newPeerRuntime(t, "b", "a", "c"), newPeerRuntime(t, "c", "a", "b")}
		// These hold message IDs by the names of the source and the destination.
		sent, executed, answered := map[string][]string{}, map[string][]string{}, map[string][]string{}
		results := map[string]string{}
		captured := map[*peerRuntime][]*pb.Delivery{}
		executeRound := func(r *peerRuntime, deliveries []*pb.Delivery, transactions []*protocol.Transaction, peers map[protocol.Hash]string) {
			r.executeDeliveries(deliveries, transactions...)
			for _, outcome := range r.outcomes {
				id := string(outcome.TransactionId)
				switch {
				case outcome.Reply != nil:
					answered[r.getName()+outcome.Peer] = append(answered[r.getName()+outcome.Peer], id)
					require.Equal(t, results[id], string(outcome.Reply.Result))
					require.Equal(t, admin[:], outcome.Account)
				case outcome.Peer != "":
					executed[outcome.Peer+r.getName()], results[id] = append(executed[outcome.Peer+r.getName()], id), string(outcome.Result)
					require.Equal(t, testChain.DeriveRuntimeAccount(outcome.Peer), protocol.PublicKey(outcome.Account))
				default:
					require.Equal(t, outcome.Error == "", len(outcome.MessageIds) > 0)
					for _, messageID := range outcome.MessageIds {
						channel := r.getName() + peers[protocol.Hash(outcome.TransactionId)]
						sent[channel] = append(sent[channel], string(messageID))
					}
				}
			}
		}
		for range 60 {
			index := random.IntN(len(runtimes))
			r, peer := runtimes[index], runtimes[(index+1+random.IntN(2))%len(runtimes)]
			delivery := peer.buildDelivery(r, random.IntN(40))
			if rows := delivery.Requests.Rows; len(rows) > 1 && random.IntN(4) == 0 {
				delivery.Requests.Rows = rows[1:]
			}
			captured[r] = append(captured[r], delivery)
			deliveries := []*pb.Delivery{captured[r][random.IntN(len(captured[r]))], delivery, delivery}[:random.IntN(4)]
			var transactions []*protocol.Transaction
			peers := map[protocol.Hash]string{}
			for range random.IntN(12) {
				send := testSend{Peer: peer.getName(), Handler: "take_reply", Key: fmt.Sprint(random.IntN(30)), Count: 1 + random.Int64N(2), Fails: random.IntN(5) == 0}
				transactions = append(transactions, r.newSend(send))
				peers[transactions[len(transactions)-1].ID] = send.Peer
			}
			executeRound(r, deliveries, transactions, peers)
		}
		for range 3 {
			for index, r := range runtimes {
				executeRound(r, []*pb.Delivery{runtimes[(index+1)%3].buildDelivery(r, 1000), runtimes[(index+2)%3].buildDelivery(r, 1000)}, nil, nil)
			}
		}
		require.NotEmpty(t, sent)
		require.Equal(t, sent, executed)
		require.Equal(t, sent, answered)
		for _, r := range runtimes {
			r.requireNoMessageRows()
		}
	}
}

func TestSendIsRefusedWithTheReason(t *testing.T) {
	a, b := connectRuntimes(t)
	require.Equal(t, []string{"unknown_peer", "message_too_large", "message_too_large", "failed"}, a.sendCalls(
		testSend{Peer: "c"}, testSend{Size: protocol.MaxCallBytes}, testSend{Handler: strings.Repeat("h", protocol.MaxMethodBytes+1)}, testSend{Fails: true}))
	require.Equal(t, []string{"limit_exceeded"}, a.sendCalls(testSend{Count: protocol.MaxEffectBytes / sendOverheadBytes}))
	require.Zero(t, a.readChannel(b).SentCount)

	alone := newPeerRuntime(t, "alone")
	require.Equal(t, []string{"unknown_peer"}, alone.sendCalls(testSend{}))
	require.Empty(t, alone.listRows(protocol.NewPrefixRange([]byte{protocol.ChannelSpace})))
}

func TestEveryEndOfACallIsAReply(t *testing.T) {
	a, b := connectRuntimes(t)
	b.timeUnixMs += 1000
	a.sendCalls(
		testSend{Key: "late", Deadline: b.timeUnixMs - 1, Handler: "take_reply"},
		testSend{Key: "timely", Deadline: b.timeUnixMs, Handler: "removed"},
		testSend{Key: "large", Method: "echo", Size: protocol.MaxCallBytes / 2},
		testSend{Key: "small", Method: "echo", Size: 1},
		testSend{Method: "lie"}, testSend{Method: "take_reply"}, testSend{Method: "grant_role"},
	)
	results := []string{"deadline_expired", `{"count":1}`, "reply_too_large", `{"key":"a","padding":"xx"}`, "trap", "unknown_method", "invalid_args"}
	require.Equal(t, results, b.receiveFrom(a))
	require.Len(t, b.listRows(protocol.NewPrefixRange([]byte("acalls/"))), 2, "only the successful calls keep their writes")

	replies := a.receiveFrom(b, a.newTransaction("take_reply", `{"args":{"key":"late"},"result":null,"error":"x"}`))
	for index, result := range results {
		handlerResult := "{}"
		if index == 1 {
			handlerResult = "unknown_method"
		}
		require.Equal(t, result+" "+handlerResult, replies[index])
	}
	require.Equal(t, "unknown_method", replies[len(results)], "a signer cannot call a handler")
	require.Equal(t, []byte("1"), a.listRows(protocol.NewPointRange([]byte("areplies/late")))[0].Value)
}

func TestAccountsShareTheWindowOfAChannel(t *testing.T) {
	t.Parallel()
	a, b := connectRuntimes(t)
	a.serial, b.serial = nil, nil
	a.executeDeliveries(nil, a.newTransaction("grant_role", `{"role":"user"}`, func(body *pb.TransactionBody) { body.Target = member[:] }))
	const halfWindow = protocol.ChannelWindowBytes / protocol.MinRequestBytes / 2
	a.sendCalls(slices.Repeat([]testSend{{Count: halfWindow / 8}}, 7)...)
	require.Equal(t, []string{"{}", "{}"}, a.sendCalls(testSend{Count: halfWindow / 8}, testSend{}), "the state before the round decides")

	asMember := func(body *pb.TransactionBody) { body.Account = member[:] }
	require.Equal(t, []string{"channel_full", "{}"}, a.executeDeliveries(nil, a.newSend(testSend{}), a.newSend(testSend{}, asMember)))
	b.receiveFrom(a)
	a.receiveFrom(b)
	require.Equal(t, []string{"{}"}, a.sendCalls(testSend{}))
}

func TestMessagesGetHalfOfARound(t *testing.T) {
	a, b := connectRuntimes(t)
	a.sendCalls(testSend{Method: "burn", Key: "1"}, testSend{Method: "burn", Key: "2"}, testSend{Key: "3"}, testSend{Key: "4", Count: 9})
	burn := func() *protocol.Transaction {
		return b.newTransaction("burn", fmt.Sprintf(`{"key":"own%d","padding":""}`, b.nonce))
	}
	require.Len(t, b.receiveFrom(a, burn(), burn(), burn()), 4)
	require.Len(t, protocol.OmitMessages(b.outcomes), 2, "the transactions keep half of the fuel")
	require.EqualValues(t, 2, b.readChannel(a).ExecutedCount)

	b.engine.descriptor.MaxBatchTransactions = 8
	require.Len(t, b.receiveFrom(a), 4)
	require.False(t, b.parent.Output.Full, "messages do not excuse the omission of a transaction")
}

func TestPartitionsTogetherStayWithinTheShareOfMessages(t *testing.T) {
	a, b := connectRuntimes(t)
	// The first round teaches the keys, so that the second is divided.
	for paddingSize, expectedCount := range []int{4, 3} {
		var sends []testSend
		for index := range 4 {
			sends = append(sends, testSend{Key: fmt.Sprint("key-", paddingSize, index), Size: int64(paddingSize)})
		}
		a.sendCalls(sends...)
		require.Len(t, b.receiveFrom(a), expectedCount)
	}
}

func TestPeersTakeTurnsWithinARound(t *testing.T) {
	a, b, c := newPeerRuntime(t, "a", "b"), newPeerRuntime(t, "b", "a", "c"), newPeerRuntime(t, "c", "b")
	a.sendCalls(testSend{Count: 20})
	c.sendCalls(testSend{Count: 20})
	b.engine.descriptor.MaxBatchTransactions = 12
	b.executeDeliveries([]*pb.Delivery{a.buildDelivery(b, 20), c.buildDelivery(b, 20)})
	require.Equal(t, []uint64{3, 3}, []uint64{b.readChannel(a).ExecutedCount, b.readChannel(c).ExecutedCount})
}

func TestRetirementEndsEachCallWithItsTrueResult(t *testing.T) {
	a, b := connectRuntimes(t)
	a.sendCalls(testSend{Count: 2})
	b.receiveFrom(a, b.newSend(testSend{Peer: "a"}))
	a.sendCalls(testSend{})

	last := b.buildDelivery(a, 1)
	last.IsLast = true
	require.Equal(t, []string{`{"count":1} {}`, `{"count":1}`}, a.executeDeliveries([]*pb.Delivery{last}))
	require.Equal(t, []string{"peer_retired"}, a.sendCalls(testSend{}), "the second reply is still due")
	require.False(t, protocol.HasLocalChannelWork(a.engine.descriptor, "b", a.readChannel(b)))
	require.Equal(t, []string{`{"count":2} {}`, "not_executed {}"}, a.receiveFrom(b))
	a.requireNoMessageRows()
}

func TestRemovalOfAPeerEndsItsCalls(t *testing.T) {
	a, b := connectRuntimes(t)
	b.sendCalls(testSend{Peer: "a"})
	a.receiveFrom(b, a.newSend(testSend{Count: 2, Handler: "take_reply"}))
	a.engine.descriptor.Peers, a.engine.descriptor.RemovedPeers = nil, []string{"b"}
	require.True(t, protocol.HasLocalChannelWork(a.engine.descriptor, "b", a.readChannel(b)))
	require.Equal(t, []string{"outcome_unknown {}", "outcome_unknown {}", "peer_retired"}, a.sendCalls(testSend{}))
	require.False(t, protocol.HasLocalChannelWork(a.engine.descriptor, "b", a.readChannel(b)))
	a.requireNoMessageRows()
}

func TestRowsOfACapturedPeerFailNoRound(t *testing.T) {
	a, b := connectRuntimes(t)
	a.sendCalls(testSend{Count: 3})
	victim := a.newTransaction("count", `{"key":"own","padding":""}`)
	request := protocol.Marshal(&pb.ChannelRequest{OriginId: victim.ID[:], Method: "count", Args: victim.Body.Args})
	buildRows := func(encodeKey func(string, uint64) []byte, values ...[]byte) *pb.RangeProof {
		proof := &pb.RangeProof{}
		for sequence, value := range values {
			proof.Rows = append(proof.Rows, &pb.Row{Key: encodeKey("a", uint64(sequence)), Value: value})
		}
		return proof
	}
	encodeReply := func(result, code string) []byte {
		return protocol.Marshal(&pb.ChannelReply{Result: &pb.CallResult{Result: []byte(result), Error: code}})
	}
	delivery := b.buildDelivery(a, 0)
	delivery.Channel.Rows[0].Value = protocol.Marshal(&pb.Channel{AnsweredCount: 1 << 60})
	delivery.Requests = buildRows(protocol.EncodeRequestKey, []byte{0xff}, request, request)
	delivery.Replies = buildRows(protocol.EncodeReplyKey, []byte{0xff}, encodeReply(`{},"error":"injected"`, ""), encodeReply("", "Not a code"), encodeReply("{}", ""))
	require.Equal(t, []string{"outcome_unknown {}", "invalid_args", "outcome_unknown {}", `{"count":1}`, "outcome_unknown {}", `{"count":2}`},
		a.executeDeliveries([]*pb.Delivery{delivery}, victim))
	require.NotEqual(t, victim.ID[:], a.outcomes[3].TransactionId)
	require.Equal(t, []string{`{"count":3}`}, a.executeDeliveries([]*pb.Delivery{delivery}))
	require.True(t, proto.Equal(&pb.Channel{SentCount: 3, AnsweredCount: 3, ExecutedCount: 3, AcknowledgedCount: 2}, omitSaltAndCost(a.readChannel(b))))
}

func omitSaltAndCost(channel *pb.Channel) *pb.Channel {
	channel.Salt, channel.ServedCost = nil, 0
	return channel
}

func TestEveryChannelRowDependsOnTheSecret(t *testing.T) {
	listRows := func(entropy byte) []*pb.Row {
		a, b := connectRuntimes(t)
		b.sendCalls(testSend{Peer: "a"})
		a.entropy[0] = entropy
		a.receiveFrom(b, a.newSend(testSend{}))
		return a.listRows(protocol.NewPrefixRange([]byte{protocol.ChannelSpace}))
	}
	first, second := listRows(1), listRows(2)
	require.Len(t, first, 3)
	for index, row := range first {
		require.Equal(t, row.Key, second[index].Key)
		require.False(t, bytes.Equal(row.Value, second[index].Value), "key=%q", row.Key)
	}
}

func TestModulesExchangeMessagesLikeBuiltinApplications(t *testing.T) {
	t.Parallel()
	billDispensings := func(newRuntime func(testing.TB, string) *testRuntime) (answers []string, rows []*pb.Row) {
		pharmacy, claims := &peerRuntime{testRuntime: newRuntime(t, "pharmacy")}, &peerRuntime{testRuntime: newRuntime(t, "claims")}
		pharmacy.engine.descriptor.Name, pharmacy.engine.descriptor.Peers = "pharmacy", []string{"claims"}
		claims.engine.descriptor.Name, claims.engine.descriptor.Peers = "claims", []string{"pharmacy"}
		account := testChain.DeriveRuntimeAccount("pharmacy")
		claims.executeCall("grant_role", `{"role":"dispenser"}`, func(body *pb.TransactionBody) { body.Target = account[:] })
		pharmacy.grantRoles("site:s")
		pharmacy.executeCall("receive", `{"site":"s","product":"p","lot":"l","quantity":9,"expiry":9,"day":1}`)
		for index, runtime := range []string{"claims", "other", "claims"} {
			answers = append(answers, pharmacy.executeCall("dispense_and_bill", fmt.Sprintf(`{"site":"s","fill":"f%d","product":"p","lot":"l","quantity":1,`+
				`"day":1,"bill":{"runtime":%q,"payer":"i","patient":"x","amount":5}}`, index, runtime)))
		}
		answers = slices.Concat(answers, claims.receiveFrom(pharmacy), pharmacy.receiveFrom(claims))
		applicationRows := protocol.NewPrefixRange([]byte{protocol.ApplicationSpace})
		return answers, append(pharmacy.listRows(applicationRows), claims.listRows(applicationRows)...)
	}
	answers, rows := billDispensings(newBuiltinRuntime)
	require.Equal(t, []string{
		`{"stock":8}`, "unknown_peer", `{"stock":7}`, `{"status":"submitted"}`, "duplicate_service", `{"status":"submitted"} {}`, "duplicate_service {}",
	}, answers)
	moduleAnswers, moduleRows := billDispensings(newWasmRuntime)
	require.Equal(t, answers, moduleAnswers)
	require.EqualExportedValues(t, rows, moduleRows)
}
