package execution

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var (
	testChain = protocol.NewChain("engine-test")
	admin     = protocol.PublicKey{0xad}
	member    = protocol.PublicKey{2}
)

// testRuntime executes rounds on an in-memory state.
type testRuntime struct {
	t          testing.TB
	engine     *Engine
	state      *storetest.Map
	parent     *pb.RoundHeader
	timeUnixMs int64
	nonce      uint64
	entropy    [protocol.BatchEntropySize]byte
	// outcomes are those of the latest round.
	outcomes []*pb.Outcome
}

func newDescriptor() *pb.RuntimeDescriptor {
	return &pb.RuntimeDescriptor{
		Name: "test", EngineVersion: protocol.LatestEngineVersion,
		MaxBatchTransactions: 4096, MaxBatchBytes: protocol.MaxBatchBytes, Admins: [][]byte{admin[:]},
	}
}

func newTestRuntime(t testing.TB, engine *Engine) *testRuntime {
	return &testRuntime{t: t, engine: engine, state: storetest.NewMap(), timeUnixMs: 1_800_000_000_000}
}

func newBuiltinRuntime(t testing.TB, name string) *testRuntime {
	descriptor := newDescriptor()
	descriptor.Code = &pb.RuntimeDescriptor_Builtin{Builtin: name}
	protocol.SetLatestVersions(descriptor)
	engine, err := Load(testChain, descriptor)
	require.NoError(t, err)
	return newTestRuntime(t, engine)
}

// newTransaction returns a transaction of admin with an unchecked signature.
func (r *testRuntime) newTransaction(method, args string, edits ...func(*pb.TransactionBody)) *protocol.Transaction {
	r.nonce++
	body := &pb.TransactionBody{
		Runtime: "test", Account: admin[:], Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), r.nonce),
		ExpiryUnixMs: r.timeUnixMs + 60_000, Method: method, Args: []byte(args), Target: admin[:],
	}
	for _, edit := range edits {
		edit(body)
	}
	transaction, err := testChain.DecodeTransaction("test", &pb.Signed{Body: protocol.Marshal(body), Signature: make([]byte, protocol.SignatureSize)})
	require.NoError(r.t, err)
	return transaction
}

func (r *testRuntime) newInput() *pb.RoundInput {
	return &pb.RoundInput{Runtime: "test", Round: r.parent.GetInput().GetRound() + 1, TimeUnixMs: r.timeUnixMs}
}

// newProposal omits the batch's transactions, which the engine takes in decoded form.
func (r *testRuntime) newProposal() *pb.Proposal {
	return &pb.Proposal{Input: r.newInput(), Batch: protocol.EncodeBatch(r.entropy[:], nil)}
}

// executeRound applies a round and returns each outcome's result or error code.
func (r *testRuntime) executeRound(transactions ...*protocol.Transaction) (answers []string) {
	effects, err := r.engine.ExecuteRound(r.t.Context(), r.state, r.parent, r.newProposal(), transactions)
	require.NoError(r.t, err)
	r.state = r.state.Apply(effects.WriteLog)
	data := effects.BuildRoundData(r.state.Digest())
	_, err = testChain.CheckRoundData(&pb.RoundData{Header: fillHashes(data.Header), WriteLog: data.WriteLog, Outcomes: data.Outcomes})
	require.NoError(r.t, err)
	require.LessOrEqual(r.t, proto.Size(data), protocol.MaxPeerMessageBytes)
	r.parent = data.Header
	r.outcomes, err = protocol.DecodeOutcomes(data.Outcomes)
	require.NoError(r.t, err)
	for _, outcome := range r.outcomes {
		answer := outcome.Error + string(outcome.Result)
		if repetition := outcome.Repetition; repetition != nil {
			answer += formatRepetition(repetition.TransactionId, repetition.Round)
		}
		answers = append(answers, answer)
	}
	return answers
}

func fillHashes(header *pb.RoundHeader) *pb.RoundHeader {
	zero := make([]byte, protocol.HashSize)
	header.Input.DescriptorHash, header.Input.ParentHash, header.Input.BatchHash = zero, zero, zero
	return header
}

func (r *testRuntime) executeCall(method, args string, edits ...func(*pb.TransactionBody)) string {
	answers := r.executeRound(r.newTransaction(method, args, edits...))
	require.Len(r.t, answers, 1)
	return answers[0]
}

func (r *testRuntime) grantRoles(roles ...string) {
	for _, role := range roles {
		require.JSONEq(r.t, `{"changed":true}`, r.executeCall("grant_role", `{"role":"`+role+`"}`))
	}
}
