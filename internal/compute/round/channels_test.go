package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round/liveness"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// channelScenario is a seat of a runtime with the peer "source". The test decides the channel's row after each round.
type channelScenario struct {
	*scenario
	descriptor *pb.RuntimeDescriptor
}

func startChannelScenario(t *testing.T, node string) channelScenario {
	start := "start node=" + node + " primary=(p1,p2) backup=(b1) engine=2"
	_, args := parseCommand(t, start)
	s := channelScenario{newScenario(args), proto.CloneOf(testDescriptor)}
	s.t, s.view.Descriptor = t, s.descriptor
	s.descriptor.Peers, s.descriptor.MaxBatchTransactions = []string{"source"}, 100
	s.machine.window.applied.channels = protocol.Channels{"source": {}}
	s.runLine(start)
	return s
}

func (s channelScenario) runLine(line string) string {
	require.NoError(s.t, s.runCommand(parseCommand(s.t.(*testing.T), line)))
	return s.advanceBy(0)
}

func (s channelScenario) endJob(input string, channel *pb.Channel) string {
	s.stateNames[s.jobs[input]] = input + ":aa"
	s.machine.HandleResult(s.now, Result{State: s.jobs[input], Data: s.buildData(input + ":aa"), Channels: protocol.Channels{"source": channel}})
	return s.advanceBy(0)
}

// buildDelivery has the requests [start, end).
func (s channelScenario) buildDelivery(start, end uint64) *ProvedDelivery {
	message := &pb.Delivery{
		Source: "source", Requests: &pb.RangeProof{},
		Channel: &pb.RangeProof{Rows: []*pb.Row{{Key: protocol.EncodeChannelKey("kv"), Value: protocol.Marshal(&pb.Channel{SentCount: end})}}},
	}
	for sequence := start; sequence < end; sequence++ {
		message.Requests.Rows = append(message.Requests.Rows, &pb.Row{Key: protocol.EncodeRequestKey("kv", sequence)})
	}
	delivery, err := protocol.DecodeDelivery("kv", message)
	require.NoError(s.t, err)
	return &ProvedDelivery{Delivery: delivery, Encoded: protocol.EncodeBatchDelivery(message), BlockTime: s.now}
}

// listProposedStarts returns the first sequence of each delivery in a proposal.
func (s channelScenario) listProposedStarts(input string) (starts []uint64) {
	require.Contains(s.t, s.proposals, input)
	deliveries, err := protocol.DecodeDeliveries(s.descriptor, s.proposals[input].Batch)
	require.NoError(s.t, err)
	for _, delivery := range deliveries {
		starts = append(starts, delivery.Requests.Start)
	}
	return starts
}

func TestProposerDeliversWhatTheParentHasNotExecuted(t *testing.T) {
	s := startChannelScenario(t, "p1")
	require.ErrorIs(t, s.machine.AddDelivery(s.now, s.buildDelivery(1, 2)), ErrDeliveryGap)
	for _, delivery := range []*ProvedDelivery{s.buildDelivery(0, 2), s.buildDelivery(0, 1), s.buildDelivery(2, 4)} {
		require.NoError(t, s.machine.AddDelivery(s.now, delivery))
	}
	require.Equal(t, ChannelCursor{NextRequest: 4}, s.machine.GetChannelCursor("source"))
	s.advanceBy(0)
	require.Equal(t, []uint64{0, 2}, s.listProposedStarts("2/p1"))

	s.endJob("2/p1", &pb.Channel{ExecutedCount: 3})
	s.advanceBy(protocol.MaxBlockInterval)
	require.Equal(t, []uint64{2}, s.listProposedStarts("3/p1"), "the round has reached its share before the last message")
	s.endJob("3/p1", &pb.Channel{ExecutedCount: 4})
	s.advanceBy(protocol.MaxBlockInterval)
	require.NotContains(t, s.proposals, "4/p1")
}

func TestFailedRoundPausesDeliveriesAndBlamesNoTransaction(t *testing.T) {
	s := startChannelScenario(t, "p1")
	require.NoError(t, s.machine.AddDelivery(s.now, s.buildDelivery(0, 1)))
	s.runLine("transactions names=(a1)")
	s.runLine("failure input=2/p1")
	s.advanceBy(protocol.MaxBlockInterval)
	require.Empty(t, s.listProposedStarts("2/p1'"))
	s.endJob("2/p1'", &pb.Channel{})
	s.advanceBy(deliveryPause)
	require.Equal(t, []uint64{0}, s.listProposedStarts("3/p1"))
}

func TestInboxIsBoundedInSizeAndAge(t *testing.T) {
	s := startChannelScenario(t, "p2")
	large := s.buildDelivery(0, 1)
	large.Encoded = make([]byte, maxInboxBytes)
	require.NoError(t, s.machine.AddDelivery(s.now, large))
	require.ErrorIs(t, s.machine.AddDelivery(s.now, s.buildDelivery(1, 2)), ErrInboxFull)
	s.advanceBy(maxHeldDeliveryAge + time.Second)
	s.runLine("wait")
	require.Equal(t, ChannelCursor{}, s.machine.GetChannelCursor("source"))
}

// superviseProposer lets p1 finalize a round every 100 ms, while probes show pending messages for probeDuration. It
// reports whether p2 turns against p1.
func superviseProposer(t *testing.T, probeDuration time.Duration, getChannel func(number uint64) *pb.Channel) (isReplacing bool) {
	s := startChannelScenario(t, "p2")
	parent := "1/p1:aa"
	for number := uint64(2); number < 100; number++ {
		if elapsed := time.Duration(number-2) * 100 * time.Millisecond; elapsed%ChannelProbeInterval == 0 && elapsed < probeDuration {
			executedCount := s.machine.GetAppliedChannel("source").ExecutedCount
			pending := s.buildDelivery(executedCount, executedCount+1)
			pending.Channel.SentCount = executedCount + 1000
			s.machine.HandlePendingDelivery(s.now, pending.Delivery)
		}
		s.runLine("ledger")
		s.runLine("proposal from=p1 parent=" + parent)
		input := fmt.Sprintf("%d/p1", number)
		parent = input + ":aa"
		s.endJob(input, getChannel(number))
		s.runLine("finalized header=" + parent)
		s.advanceBy(100 * time.Millisecond)
		if s.machine.leadership.detector.State() == liveness.StateReplacing {
			return true
		}
	}
	return false
}

func TestProposerThatOmitsMessagesIsReplaced(t *testing.T) {
	require.True(t, superviseProposer(t, time.Hour, func(uint64) *pb.Channel { return &pb.Channel{} }))
	require.True(t, superviseProposer(t, time.Hour, func(number uint64) *pb.Channel {
		return &pb.Channel{ExecutedCount: number, ServedCost: number * protocol.RoundCost / protocol.DefaultBatchTransactions}
	}), "one message in each round does not settle a backlog")
}

func TestProposerIsNotBlamedForABacklogOrAnUnreachablePeer(t *testing.T) {
	require.False(t, superviseProposer(t, time.Hour, func(number uint64) *pb.Channel {
		return &pb.Channel{ExecutedCount: number, ServedCost: number * protocol.RoundCost / 2}
	}))
	require.False(t, superviseProposer(t, time.Hour, func(number uint64) *pb.Channel { return &pb.Channel{ExecutedCount: 200 * number} }))
	require.False(t, superviseProposer(t, ChannelProbeInterval, func(uint64) *pb.Channel { return &pb.Channel{} }))
}
