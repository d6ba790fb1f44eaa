package follower

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute/peers"
	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// testHost is a Follower of kv with the least Replica that applies rounds.
type testHost struct {
	*Follower
	t             *testing.T
	network       *mocknet.Network
	directory     *nodedir.Directory
	progressReads atomic.Int64

	mutex     sync.Mutex
	tip       *state.Snapshot
	ledgerTip LedgerTip
	proofs    map[uint64]*pb.RoundProof
}

func startHost(t *testing.T, network *mocknet.Network, name string) *testHost {
	h := &testHost{t: t, network: network, proofs: map[uint64]*pb.RoundProof{}}
	h.directory = &nodedir.Directory{Path: t.TempDir(), DataPath: t.TempDir(), Config: nodedir.DefaultConfig()}
	ledger, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	connections := transport.NewConnections(network.NodeKeys[name].Node, ledger.GetRegistry)
	t.Cleanup(connections.Close)
	hosts := peers.NewSet(peers.Config{Node: name, Runtime: "kv", Ledger: ledger, Links: peers.NewLinks(ledger, connections, nil)})
	t.Cleanup(hosts.Close)
	hosts.UpdateHosts(&pb.RuntimeCommittees{})
	logger := slog.New(slog.DiscardHandler)
	storage, tip, err := state.Open(state.Config{
		Chain: network.Chain.Chain, Directory: h.directory.GetRuntimeDirectory("kv"), Retention: h.directory.Config.Compute,
		Logger: logger, ReportFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, storage.Close()) })
	h.tip = tip
	h.Follower = New(t.Context(), Config{
		Chain: network.Chain.Chain, Node: name, Runtime: "kv", Settings: h.directory.Config.Compute, Replica: h,
		Storage: storage, Ledger: ledger, Peers: hosts, Connections: connections, Metrics: prometheus.NewRegistry(),
		Logger: logger, LogFailure: func(string, error) {},
	})
	t.Cleanup(h.Close)
	h.Start()
	return h
}

// startSource replaces a mock node by a host that has applied all rounds of kv, and serves them to requester.
func startSource(t *testing.T, network *mocknet.Network, name, requester string) {
	h := startHost(t, network, name)
	for _, round := range network.ListRounds("kv")[1:] {
		h.deliverRounds(ledgerclient.Round{Header: round.Data.Header, Proof: round.Proof})
		h.HandleOwnMessage(newDataMessage(round.Data))
	}
	server, err := transport.NewServer(network.NodeKeys[name].Node, h.Ledger.GetRegistry)
	require.NoError(t, err)
	pb.RegisterSyncServiceServer(server, NewSyncService(SyncServiceConfig{
		Chain: h.Chain, Directory: h.directory,
		IdentifyPeer: func(context.Context) (string, error) { return requester, nil },
		FindFollower: func(string) *Follower { return h.Follower },
	}))
	network.Nodes[name].Stop()
	listener, err := net.Listen("tcp", h.Ledger.GetRegistry().Nodes[name].Registration.Address)
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(serving.Wait)
	t.Cleanup(server.Stop)
}

// proveLedgerTip gives the host the newest header, but no proof of any round.
func (h *testHost) proveLedgerTip() *pb.RoundHeader {
	rounds := h.network.ListRounds("kv")
	tip := &pb.RuntimeTip{Header: rounds[len(rounds)-1].Data.Header}
	rows := &ledgerclient.State{Runtimes: map[string]ledgerclient.RuntimeState{"kv": {Tip: tip}}}
	h.Inbox.AddUpdate(ledgerclient.Update{Block: h.network.CommitBlock().Signed, State: rows})
	return tip.Header
}

func (h *testHost) GetProgress() Progress {
	h.progressReads.Add(1)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return Progress{AppliedRound: h.tip.Round, FinalizedRound: h.ledgerTip.GetRound(), LedgerTip: h.ledgerTip, IsSynced: true}
}

func (h *testHost) AcquireTip() *state.Snapshot {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.tip.Retain()
}

func (h *testHost) HandleDelivery(_ context.Context, delivery Delivery) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if delivery.State != nil {
		h.ledgerTip = LedgerTip{Header: delivery.State.Runtimes["kv"].Tip.Header, Block: delivery.StateBlock}
	}
	for _, round := range delivery.Rounds {
		h.proofs[round.Header.Input.Round] = round.Proof
	}
}

func (h *testHost) HandleOwnMessage(message *pb.PeerMessage) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	data := message.GetRoundData()
	version, err := state.ApplyRounds(h.tip.Version, data)
	if !assert.NoError(h.t, err) {
		return
	}
	outcomes, err := protocol.DecodeOutcomes(data.Outcomes)
	assert.NoError(h.t, err)
	h.tip.Release()
	h.tip = state.NewSnapshot(state.RoundState{Header: data.Header, Version: version}, h.proofs[data.Header.Input.Round])
	h.Storage.QueueRounds(h.tip, roundlog.Round{Data: data, Proof: h.tip.Proof, Outcomes: outcomes})
	h.HandleApplied(data)
}

func (*testHost) ExecuteProposal(state.RoundState, *pb.Proposal) (state.RoundState, error) {
	return state.RoundState{}, errors.ErrUnsupported
}

func (*testHost) HandleSyncChange() {}

func (h *testHost) HaltRuntime(err error) { h.t.Error(err) }

func (*testHost) RequestRound(*protocol.Transaction) error { return errors.ErrUnsupported }

func TestStalledReplicaGetsRoundsFromAnotherHostAndIsThenLeftIdle(t *testing.T) {
	network := mocknet.Start(t)
	startSource(t, network, "compute-0", "compute-1")
	lagging := startHost(t, network, "compute-1")
	tip := lagging.proveLedgerTip()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, lagging.appliedRound.WaitFor(ctx, tip.Input.Round))
	require.True(t, lagging.getTip().Version.Root().Equal(tip.Output.StateRoot))

	isIdle := func() bool { return lagging.progressReads.Swap(0) == 0 }
	require.Eventually(t, isIdle, time.Minute, 3*stallInterval)
}

func TestEmptyReplicaSyncsALongHistoryInsteadOfReplayingIt(t *testing.T) {
	network := mocknet.Start(t)
	for range maxInitialReplayRounds {
		network.FinalizeRound("kv")
	}
	startSource(t, network, "compute-0", "compute-1")
	empty := startHost(t, network, "compute-1")
	tip := empty.proveLedgerTip()
	require.Eventually(t, empty.NeedsReopening, time.Minute, 10*time.Millisecond)
	require.Equal(t, tip.Input.Round, empty.GetSyncedRound())
	require.Zero(t, empty.GetProgress().AppliedRound)
}
