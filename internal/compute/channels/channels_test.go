package channels

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/compute/state"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// fixture is a chain on which pharmacy has the peers claims and other, and a Service for its newest round. Its clock
// moves only when the test says so. compute-0 hosts only pharmacy.
type fixture struct {
	*mocknet.Chain
	t           *testing.T
	lightClient *verify.LightClient
	registry    *protocol.Registry
	peers       *PeerStates
	siteKey     *protocol.PrivateKey
	fillCount   int
	nowUnixMs   atomic.Int64
	tip         atomic.Pointer[state.Snapshot]
	committees  atomic.Pointer[pb.RuntimeCommittees]
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	f.nowUnixMs.Store(time.Now().UnixMilli())
	f.Chain = mocknet.NewChain(t, ledgertest.Config{
		Runtimes: []string{"pharmacy", "claims", "other"},
		EditDescriptor: func(descriptor *pb.RuntimeDescriptor) {
			descriptor.Code = &pb.RuntimeDescriptor_Builtin{Builtin: "pharmacy"}
			protocol.SetLatestVersions(descriptor)
		},
	}, f.getTime)
	var err error
	f.lightClient, err = verify.NewLightClient(f.Genesis)
	require.NoError(t, err)
	f.registry, err = protocol.NewGenesisRegistry(f.Genesis)
	require.NoError(t, err)
	f.registry.Runtimes["pharmacy"].Peers = []string{"claims", "other"}
	f.registry.Nodes["compute-0"].Registration.Runtimes = []string{"pharmacy"}
	f.peers = &PeerStates{Ledger: f, EstimateTime: f.getTime}
	f.SetPeers("pharmacy", "claims", "other")
	f.siteKey = f.GrantRoles("pharmacy", "site:s")
	f.FinalizeRound("pharmacy", f.SignCallAs(f.siteKey, "pharmacy", "receive", `{"site":"s","product":"p","lot":"l","quantity":9999,"expiry":9,"day":1}`))
	return f
}

func (f *fixture) getTime() time.Time { return time.UnixMilli(f.nowUnixMs.Load()) }

func (f *fixture) GetRegistry() *protocol.Registry { return f.registry }

func (f *fixture) LightClient() *verify.LightClient { return f.lightClient }

func (f *fixture) ReadRange(context.Context, protocol.KeyRange) ([]*pb.Row, *pb.SignedBlock, error) {
	return []*pb.Row{{Value: protocol.Marshal(f.committees.Load())}}, f.GetNewestBlock().Signed, nil
}

func (f *fixture) UseTip(use func(*state.Snapshot) error) error { return use(f.tip.Load()) }

func (f *fixture) WaitForRound(uint64, <-chan time.Time) { time.Sleep(time.Millisecond) }

func (f *fixture) ReportDemand() {}

// sendCalls finalizes a round with one call to each of the peers.
func (f *fixture) sendCalls(peers ...string) {
	var transactions []*protocol.Transaction
	for _, peer := range peers {
		f.fillCount++
		transactions = append(transactions, f.SignCallAs(f.siteKey, "pharmacy", "dispense_and_bill", fmt.Sprintf(`{"site":"s","fill":"f%d","product":"p",`+
			`"lot":"l","quantity":1,"day":1,"bill":{"runtime":%q,"payer":"i","patient":"patient-of-%[2]s","amount":100}}`, f.fillCount, peer)))
	}
	finalized := f.FinalizeRound("pharmacy", transactions...)
	f.tip.Store(state.NewSnapshot(state.RoundState{Header: finalized.Data.Header, Version: finalized.AcquireState()}, finalized.Proof))
}

func (f *fixture) proveFreshness() {
	f.CommitBlock()
	f.tip.Load().Freshness.Store(f.CommitBlock().ProveTip("pharmacy"))
}

// buildDelivery returns an honest host's first answer, which the caller may modify.
func (f *fixture) buildDelivery(peer string, nextRequest uint64) *pb.Delivery {
	stream := channelStream{request: &pb.FollowChannelRequest{Runtime: "pharmacy", Peer: peer, NextRequest: nextRequest}}
	delivery, err := stream.buildDueDelivery(f.tip.Load())
	require.NoError(f.t, err)
	return proto.CloneOf(delivery)
}

func (f *fixture) verifyProposal(delivery *pb.Delivery) error {
	descriptor := &pb.RuntimeDescriptor{Name: "claims", Peers: []string{"other", "pharmacy"}}
	proposal := &pb.Proposal{Input: &pb.RoundInput{TimeUnixMs: f.nowUnixMs.Load()}, Batch: protocol.EncodeBatchDelivery(delivery)}
	return f.peers.VerifyDeliveries(f.t.Context(), descriptor, proposal)
}

// localHost calls a Service without a network, and passes each delivery through edit.
type localHost struct {
	*fixture
	caller string
	edit   func(*pb.Delivery)
}

type localStream struct {
	grpc.ServerStream
	grpc.ClientStream
	ctx        context.Context
	edit       func(*pb.Delivery)
	deliveries chan *pb.Delivery
	err        error
}

func (h localHost) Follow(ctx context.Context, request *pb.FollowChannelRequest, _ ...grpc.CallOption) (pb.ChannelService_FollowClient, error) {
	service := NewService(ServiceConfig{
		Peers:        h.peers,
		IdentifyPeer: func(context.Context) (string, error) { return h.caller, nil },
		FindSource:   func(string) Source { return h.fixture },
	})
	stream := &localStream{ctx: ctx, edit: h.edit, deliveries: make(chan *pb.Delivery)}
	ended := make(chan struct{})
	h.t.Cleanup(func() { <-ended })
	go func() {
		stream.err = service.Follow(request, stream)
		close(stream.deliveries)
		close(ended)
	}()
	return stream, nil
}

func (s *localStream) Context() context.Context { return s.ctx }

func (s *localStream) SendMsg(any) error { return io.ErrClosedPipe }

func (s *localStream) RecvMsg(any) error { return io.EOF }

func (s *localStream) Send(delivery *pb.Delivery) error {
	if delivery = proto.CloneOf(delivery); s.edit != nil {
		s.edit(delivery)
	}
	select {
	case s.deliveries <- delivery:
	case <-s.ctx.Done():
	}
	return s.ctx.Err()
}

func (s *localStream) Recv() (*pb.Delivery, error) {
	if delivery, isOpen := <-s.deliveries; isOpen {
		return delivery, nil
	}
	return nil, s.err
}

func TestSeatVotesOnlyForProvedRows(t *testing.T) {
	f := newFixture(t)
	f.sendCalls("claims")
	earlier := f.buildDelivery("claims", 0)
	f.sendCalls("claims", "other", "claims")
	require.NoError(t, f.verifyProposal(f.buildDelivery("claims", 0)))
	require.NoError(t, f.verifyProposal(earlier))

	for name, edit := range map[string]func(*pb.Delivery){
		"altered call":    func(d *pb.Delivery) { d.Requests.Rows[1].Value[40] ^= 1 },
		"omitted call":    func(d *pb.Delivery) { d.Requests.Rows = slices.Delete(d.Requests.Rows, 1, 2) },
		"altered channel": func(d *pb.Delivery) { d.Channel.Rows[0].Value = protocol.Marshal(&pb.Channel{AnsweredCount: 9}) },
		"invented reply": func(d *pb.Delivery) {
			d.Replies = &pb.RangeProof{Rows: []*pb.Row{{Key: protocol.EncodeReplyKey("claims", 0)}}}
		},
		"calls as replies":   func(d *pb.Delivery) { d.Replies = d.Requests },
		"calls to another":   func(d *pb.Delivery) { d.Requests = f.buildDelivery("other", 0).Requests },
		"channel of another": func(d *pb.Delivery) { d.Channel = f.buildDelivery("other", 0).Channel },
		"another source":     func(d *pb.Delivery) { d.Source = "other" },
		"no peer":            func(d *pb.Delivery) { d.Source = "claims" },
		"earlier round":      func(d *pb.Delivery) { d.Finality = earlier.Finality },
		"no finality":        func(d *pb.Delivery) { d.Finality = nil },
		"empty finality":     func(d *pb.Delivery) { d.Finality = &pb.Delivery_Tip{} },
		"unsigned block":     func(d *pb.Delivery) { d.GetRound().Block.Header.AppHash[0] ^= 1 },
		"false retirement":   func(d *pb.Delivery) { d.IsLast = true },
	} {
		delivery := f.buildDelivery("claims", 0)
		edit(delivery)
		require.Error(t, f.verifyProposal(delivery), name)
	}
}

func TestDeliveryNeedsARecentBlock(t *testing.T) {
	f := newFixture(t)
	f.sendCalls("claims")
	f.nowUnixMs.Add(protocol.MaxDeliveryAge.Milliseconds() + 1000)
	require.ErrorAs(t, f.verifyProposal(f.buildDelivery("claims", 0)), new(*verify.StaleError))
	f.proveFreshness()
	require.NoError(t, f.verifyProposal(f.buildDelivery("claims", 0)))
}

func TestOnlyATipAfterTheRetirementIsTheLast(t *testing.T) {
	f := newFixture(t)
	f.sendCalls("claims")
	f.proveFreshness()
	early := f.buildDelivery("claims", 0)
	f.committees.Store(&pb.RuntimeCommittees{RetiredHeight: early.GetTip().Block.Header.Height})
	f.registry.Runtimes["pharmacy"].Retired = true
	f.proveFreshness()
	last := f.buildDelivery("claims", 0)
	early.IsLast, last.IsLast = true, true
	require.ErrorContains(t, f.verifyProposal(early), "is_last")
	require.NoError(t, f.verifyProposal(last))
}

func TestDeliveryShowsNoOtherRow(t *testing.T) {
	f := newFixture(t)
	f.sendCalls("other", "claims", "other", "claims")
	for peer, third := range map[string]string{"claims": "other", "other": "claims"} {
		for nextRequest := range uint64(3) {
			delivery := f.buildDelivery(peer, nextRequest)
			require.Len(t, delivery.Requests.GetRows(), int(2-nextRequest))
			delivery.Finality = nil
			encoded := string(protocol.Marshal(delivery))
			require.NotContains(t, encoded, third)
			require.NotContains(t, encoded, "\x03\x00\x02"+protocol.UpperSentinelKey, "the proof opens the neighbor below the channels")
		}
	}
}

func TestOnlyUnconvictedHostsOfThePeerGetItsChannel(t *testing.T) {
	f := newFixture(t)
	f.sendCalls("claims")
	f.committees.Store(&pb.RuntimeCommittees{Convictions: []*pb.Conviction{{Operator: f.registry.Nodes["compute-2"].Registration.Operator}}})
	probe := func(caller, runtime, peer string) codes.Code {
		stream, err := localHost{fixture: f, caller: caller}.Follow(t.Context(), &pb.FollowChannelRequest{Runtime: runtime, Peer: peer, IsProbe: true})
		require.NoError(t, err)
		_, err = stream.Recv()
		return status.Code(err)
	}
	require.Equal(t, codes.OK, probe("compute-1", "pharmacy", "claims"))
	for _, caller := range []string{"compute-0", "compute-2", "validator-0", "unregistered"} {
		require.Equal(t, codes.PermissionDenied, probe(caller, "pharmacy", "claims"), caller)
	}
	require.Equal(t, codes.PermissionDenied, probe("compute-1", "other", "claims"))

	f.nowUnixMs.Add(2 * maxPeerStateAge.Milliseconds())
	require.Equal(t, codes.Unavailable, probe("compute-1", "pharmacy", "claims"), "the node may have missed a conviction")
}

// recordingMachine holds the rows of the deliveries that continue each other.
type recordingMachine struct {
	mutex        sync.Mutex
	rows         []*pb.Row
	encoded      [][]byte
	pendingCount int
}

func (*recordingMachine) GetAppliedChannel(string) *pb.Channel { return nil }

func (m *recordingMachine) GetChannelCursor(string) round.ChannelCursor {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return round.ChannelCursor{NextRequest: uint64(len(m.rows))}
}

func (m *recordingMachine) AddDelivery(delivery *round.ProvedDelivery) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.encoded = append(m.encoded, delivery.Encoded)
	for delivery.Requests.Contains(uint64(len(m.rows))) {
		m.rows = append(m.rows, delivery.Requests.Rows[uint64(len(m.rows))-delivery.Requests.Start])
	}
	return nil
}

func (m *recordingMachine) HandlePendingDelivery(*protocol.Delivery) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pendingCount++
}

func (f *fixture) startRelay(connect func(host string) pb.ChannelServiceClient) *recordingMachine {
	machine := &recordingMachine{}
	relay := NewRelay(RelayConfig{
		Node: "compute-1", Runtime: "claims", Peers: f.peers, Machine: machine, Logger: slog.New(slog.DiscardHandler),
		Connect: func(host string) (pb.ChannelServiceClient, error) { return connect(host), nil },
	})
	f.t.Cleanup(relay.Wait)
	relay.SetDuties(f.t.Context(), round.ChannelDuties{Descriptor: &pb.RuntimeDescriptor{Peers: []string{"pharmacy"}}, IsLeading: true})
	return machine
}

func (m *recordingMachine) waitForRows(t *testing.T, count int) {
	require.Eventually(t, func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return len(m.rows) == count && m.pendingCount > 0
	}, time.Minute, time.Millisecond)
}

func TestRelayFindsTheOneHonestHost(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.sendCalls("claims")
	stale := f.buildDelivery("claims", 0)
	f.nowUnixMs.Add(2 * maxServedAge.Milliseconds())
	f.sendCalls(slices.Repeat([]string{"claims"}, protocol.MaxDeliveredRows)...)
	expected := f.buildDelivery("claims", 0).Requests.Rows
	require.Less(t, len(expected), protocol.MaxDeliveredRows, "the rows must need several deliveries")
	lies := map[string]func(*pb.Delivery){
		"compute-0": func(d *pb.Delivery) { d.Requests = nil },
		"compute-1": func(d *pb.Delivery) { d.Channel.Rows[0].Value[1] ^= 1 },
		"compute-2": func(d *pb.Delivery) { d.Reset(); proto.Merge(d, stale) },
		"compute-3": func(d *pb.Delivery) {
			for _, row := range d.Requests.GetRows() {
				row.Value = bytes.Replace(row.Value, []byte(":100"), []byte(":900"), 1)
			}
		},
		"compute-4": (*pb.Delivery).Reset,
	}
	machine := f.startRelay(func(host string) pb.ChannelServiceClient { return localHost{f, "compute-1", lies[host]} })
	machine.waitForRows(t, 1+protocol.MaxDeliveredRows)
	f.sendCalls("claims")
	machine.waitForRows(t, 2+protocol.MaxDeliveredRows)
	machine.mutex.Lock()
	defer machine.mutex.Unlock()
	require.EqualExportedValues(t, expected, machine.rows[:len(expected)])
}

// A light client that knows a block ignores the precommits of another copy, which a seat that does not would refuse.
func TestRelayProposesOnlyTheVerifiedCopyOfABlock(t *testing.T) {
	f := newFixture(t)
	f.sendCalls("claims")
	require.NoError(t, f.verifyProposal(f.buildDelivery("claims", 0)))
	machine := f.startRelay(func(string) pb.ChannelServiceClient {
		return localHost{f, "compute-1", func(d *pb.Delivery) { d.GetRound().Block.Precommits = nil }}
	})
	machine.waitForRows(t, 1)
	machine.mutex.Lock()
	defer machine.mutex.Unlock()
	deliveries, err := protocol.DecodeDeliveries(&pb.RuntimeDescriptor{Name: "claims", Peers: []string{"pharmacy"}}, machine.encoded[0])
	require.NoError(t, err)
	fresh, err := verify.NewLightClient(f.Genesis)
	require.NoError(t, err)
	require.NoError(t, fresh.CheckDelivery(deliveries[0], f.getTime(), 0))
}
