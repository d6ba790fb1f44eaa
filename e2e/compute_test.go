package e2e

import (
	"context"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// requiredVoter is a node whose vote every round needs. Tests call it without the client library,
// which would hide its refusals.
type requiredVoter struct {
	*network
	ctx     context.Context
	service pb.RuntimeServiceClient
	client  *client.Client
	chain   *protocol.Chain
	key     *protocol.PrivateKey
}

const essentialNodeName = "compute-0"

func startEssentialNode(t *testing.T) requiredVoter {
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "4+0", "--epoch", "1h")
	networkClient, opened := n.openClient(client.Options{})
	registry, err := protocol.NewGenesisRegistry(opened.Genesis)
	require.NoError(t, err)
	connection, err := transport.Dial(registry.Nodes[essentialNodeName].Registration, nil)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connection.Close()) })
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return requiredVoter{n, ctx, pb.NewRuntimeServiceClient(connection), networkClient, protocol.NewChain(opened.Genesis.ChainId), opened.GetDefaultAccountKey()}
}

func (e requiredVoter) sendRequest(request *pb.Request) *pb.Response {
	request.Runtime = "kv"
	response, err := e.service.Call(e.ctx, request, grpc.WaitForReady(true))
	assert.NoError(e.t, err)
	return response
}

func (e requiredVoter) signCredential() *pb.Signed {
	return e.chain.SignMessage(e.key, protocol.DomainCredential, &pb.Credential{
		Account: e.key.PublicBytes(), Runtime: "kv", Node: essentialNodeName, ExpiryUnixMs: time.Now().Add(waitTimeout).UnixMilli(),
	})
}

func (e requiredVoter) readRound(minRound, exactRound uint64) *pb.Response {
	return e.sendRequest(&pb.Request{MinRound: minRound, Kind: &pb.Request_Read{Read: &pb.ReadRequest{Credential: e.signCredential(), Limit: 1, Round: exactRound}}})
}

func (e requiredVoter) incrementCounter() (round uint64) {
	result, err := e.client.ExecuteCall(e.ctx, e.key, client.Call{Runtime: "kv", Method: "increment", Args: []byte(`{"key":"k","delta":1}`)})
	require.NoError(e.t, err)
	return result.Round
}

func TestRestartedNodeAnswersFromItsVerifiedTipOnlyAndVotesInTheRunningEpoch(t *testing.T) {
	t.Parallel()
	e := startEssentialNode(t)
	for _, stopCommand := range []string{"kill", "wipe"} {
		round := e.incrementCounter()
		e.run("devnet", stopCommand, essentialNodeName)
		// The other two validators still serve the latest block, but include no nonce.
		e.run("devnet", "pause", "validator-0", "validator-1")
		e.run("devnet", "start", essentialNodeName)
		for range 10 {
			require.NotNil(t, e.readRound(0, 0).GetRefusal())
			time.Sleep(pollInterval)
		}
		e.run("devnet", "resume", "validator-0", "validator-1")
		var first *pb.Response
		e.waitUntil("the node answers", func() bool {
			first = e.readRound(0, 0)
			return first.GetRead() != nil
		})
		require.GreaterOrEqual(t, first.Round, round)
	}
	round := e.incrementCounter()
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_BEHIND, e.readRound(round+1000, 0).GetRefusal().GetCode())
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_BEHIND, e.readRound(0, round+1000).GetRefusal().GetCode())
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_PRUNED, e.readRound(0, 1).GetRefusal().GetCode())
}

func TestNodeThatCannotWriteStopsWithoutFailingTheTransaction(t *testing.T) {
	t.Parallel()
	e := startEssentialNode(t)
	node := devnet.Node{Name: essentialNodeName, Path: e.getNodePath(essentialNodeName)}
	pid, err := node.FindPID()
	require.NoError(t, err)
	require.NotZero(t, pid)
	require.NoError(t, exec.Command("prlimit", "--fsize=0", "--pid", strconv.Itoa(pid)).Run())
	transaction := e.start("tx", "kv", "increment", `{"key":"k","delta":1}`, "--timeout", waitTimeout.String())
	e.waitUntil("the node stops", func() bool {
		isRunning, err := node.IsRunning()
		return !isRunning && err == nil
	})
	e.run("devnet", "start", essentialNodeName)
	require.Zero(t, transaction.wait(), &transaction.stderr)
	require.Equal(t, "1", e.run("get", "kv", "k"))
}

func TestFullPoolRefusesAtOnceAndLosesNoAdmittedTransaction(t *testing.T) {
	t.Parallel()
	// One account may use half of the pool's 64 MiB.
	const sentCount, admittedCount, paddingBytes = 40, 34, 1_000_000
	e := startEssentialNode(t)
	e.run("devnet", "pause", "validator-0", "validator-1")
	responses := make(chan *pb.Response, sentCount)
	for range sentCount {
		transaction, err := e.client.SignTransaction(e.key, client.Call{
			Runtime: "kv", Method: "increment", Args: []byte(`{"key":"k","delta":1` + strings.Repeat(" ", paddingBytes) + `}`),
		})
		require.NoError(t, err)
		go func() {
			responses <- e.sendRequest(&pb.Request{Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction.Signed}}})
		}()
	}
	for range sentCount - admittedCount {
		require.Equal(t, pb.RefusalCode_REFUSAL_CODE_OVERLOADED, (<-responses).GetRefusal().GetCode())
	}
	e.run("devnet", "resume", "validator-0", "validator-1")
	for range admittedCount {
		require.NotNil(t, (<-responses).GetOutcome())
	}
}

func TestSyncingNodeAnswersNothingWhileEveryChunkIsCorrupt(t *testing.T) {
	t.Parallel()
	e := startEssentialNode(t)
	setPeerFaults := func(kind string) {
		for _, peer := range []string{"compute-1", "compute-2", "compute-3"} {
			e.run("devnet", "fault", peer, kind)
		}
	}
	var round uint64
	for round <= protocol.MaxFetchRounds+1 {
		round = e.incrementCounter()
	}
	setPeerFaults("corrupt-chunks")
	e.run("devnet", "wipe", essentialNodeName)
	e.run("devnet", "start", essentialNodeName)
	e.waitUntil("every peer's chunk is rejected", func() bool {
		require.NotNil(t, e.readRound(0, 0).GetRefusal())
		return strings.Count(e.readCurrentLog(essentialNodeName), "kind=invalid") == 3
	})
	require.Equal(t, pb.RefusalCode_REFUSAL_CODE_SYNCING, e.readRound(0, 0).GetRefusal().GetCode())

	// A restart ends the peers' bans.
	setPeerFaults("none")
	e.run("devnet", "restart", essentialNodeName)
	require.GreaterOrEqual(t, e.readRound(0, 0).Round, round)
}

func TestRestartKeepsReadinessForAnElectionThatFollowsAnOutage(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--compute-nodes", "4", "--committee", "2+1", "--epoch", "1h", "--runtimes", "1", "--engine", "wasm")
	_, opened := n.openClient(client.Options{})
	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	waitForStatement := func(description string, isExpected func(*pb.NodeStatement) bool) *pb.NodeStatement {
		status := &pb.NodeStatus{}
		n.waitUntil(description, func() bool {
			found, err := ledger.ReadRow(t.Context(), protocol.TableStatuses.Key("compute-0"), status)
			return err == nil && found && isExpected(status.Statement)
		})
		return status.Statement
	}
	before := waitForStatement("the node is ready", func(statement *pb.NodeStatement) bool {
		return len(statement.ReadyRuntimes) == 1 && len(statement.CompiledWasmHashes) == 1
	})
	n.run("devnet", "ready", "compute-0")
	n.run("devnet", "restart", "compute-0")
	after := waitForStatement("the node has a new nonce", func(statement *pb.NodeStatement) bool { return string(statement.Nonce) != string(before.Nonce) })
	require.Equal(t, before.Sequence+1, after.Sequence)
	require.Equal(t, before.ReadyRuntimes, after.ReadyRuntimes)
	require.Equal(t, before.CompiledWasmHashes, after.CompiledWasmHashes)
}
