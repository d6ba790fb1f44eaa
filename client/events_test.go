package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var errCaughtUp = errors.New("caught up")

// emitDeposits finalizes one round with deposits of consecutive amounts, and one failed transaction.
func (f *fixture) emitDeposits(firstAmount, count int) {
	transactions := []*protocol.Transaction{f.SignCall("claims", "missing", fmt.Sprintf(`{"n":%d}`, firstAmount))}
	for amount := firstAmount; amount < firstAmount+count; amount++ {
		transactions = append(transactions, f.SignCall("claims", "deposit", fmt.Sprintf(`{"deposit":"d%d","party":"p","amount":%[1]d}`, amount)))
	}
	f.FinalizeRound("claims", transactions...)
	f.CommitBlock()
}

// addStream returns the cursor of a position in the runtime "claims".
func (f *fixture) addStream(position Cursor) Cursor {
	position.Stream = computeStreamID(f.client.chain, "claims")
	return position
}

func (f *fixture) collectEvents(cursor Cursor, afterBatch func(*EventBatch)) (events []Event) {
	require.ErrorIs(f.t, f.client.FollowEvents(f.ctx, f.AdminKey, "claims", cursor, func(batch *EventBatch) error {
		if events = append(events, batch.Events...); batch.CaughtUp {
			return errCaughtUp
		}
		afterBatch(batch)
		return nil
	}), errCaughtUp)
	return events
}

func ignoreBatch(*EventBatch) {}

func requireAmounts(t *testing.T, events []Event, firstAmount, count int) {
	require.Len(t, events, count)
	for index, event := range events {
		var deposit struct{ Amount int }
		require.NoError(t, json.Unmarshal(event.Data, &deposit))
		require.Equal(t, firstAmount+index, deposit.Amount)
	}
}

func TestEventsArriveOnceAndInOrderWhileNodesFail(t *testing.T) {
	f := newFixture(t, Options{})
	for round := range 20 {
		f.emitDeposits(1+round*15, 15)
		f.FinalizeRound("claims")
	}
	faults := []mocknet.Fault{
		mocknet.DropRequests,
		mocknet.AlterResponses(func(r *pb.Response) {
			r.GetOutcomes().Outcomes = r.GetOutcomes().Outcomes[:len(r.GetOutcomes().Outcomes)/2]
		}),
		mocknet.AlterResponses(func(r *pb.Response) { r.Round, r.RoundProof = 2, f.ListRounds("claims")[2].Proof }),
		mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_PRUNED),
	}
	events := f.collectEvents(Cursor{}, func(batch *EventBatch) {
		if batch.Cursor.Round%8 == 0 && batch.Cursor.Index == 0 && len(faults) > 0 {
			f.SetFault(faults[0], batch.Node)
			faults = faults[1:]
		}
	})
	require.Empty(t, faults)
	requireAmounts(t, events, 1, 300)
}

func TestEveryCursorResumesOnAnotherNode(t *testing.T) {
	f := newFixture(t, Options{})
	f.emitDeposits(1, 8)
	f.emitDeposits(9, 2)
	for index, event := range f.collectEvents(Cursor{}, ignoreBatch) {
		f.replaceClient(Options{Node: f.ComputeNodes[index%len(f.ComputeNodes)]})
		requireAmounts(t, f.collectEvents(event.Cursor, ignoreBatch), index+2, 9-index)
	}
	latest, err := f.client.GetLatestCursor(f.ctx, "claims")
	require.NoError(t, err)
	f.emitDeposits(11, 1)
	requireAmounts(t, f.collectEvents(latest, ignoreBatch), 11, 1)
}

func TestPrunedCursorIsAnError(t *testing.T) {
	f := newFixture(t, Options{})
	f.emitDeposits(1, 1)
	f.emitDeposits(2, 1)
	f.FirstRound.Store(4)
	err := f.client.FollowEvents(f.ctx, f.AdminKey, "claims", f.addStream(Cursor{Round: 3}), func(*EventBatch) error { return errCaughtUp })
	require.True(t, HasRefusalCode(err, pb.RefusalCode_REFUSAL_CODE_PRUNED), err)
	require.NoError(t, f.ctx.Err())
}

func FuzzCursorText(f *testing.F) {
	for _, seed := range []string{"1.0.0", " 7.3.2\r\n", "1.2", "1.2.3.4", "1.2.3.00FF00ff00ff00ff", "-1.0.0", "1.4294967296.0"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var cursor Cursor
		if cursor.UnmarshalText([]byte(text)) == nil {
			require.Equal(t, strings.ToLower(strings.TrimSpace(text)), cursor.String())
		} else {
			require.Zero(t, cursor)
		}
	})
}

func (f *fixture) fetchFirstBatch(runtime string, cursor Cursor) (first *EventBatch, err error) {
	err = f.client.FollowEvents(f.ctx, f.AdminKey, runtime, cursor, func(batch *EventBatch) error {
		first = batch
		return errCaughtUp
	})
	if first != nil {
		return first, nil
	}
	return nil, err
}

func TestStreamWithoutCursorStartsAtTheOldestRound(t *testing.T) {
	f := newFixture(t, Options{})
	firstDepositRound := len(f.ListRounds("claims"))
	for amount := 1; amount <= 9; amount++ {
		f.emitDeposits(amount, 1)
	}
	for prunedCount := range 9 {
		f.FirstRound.Store(uint64(firstDepositRound + prunedCount))
		requireAmounts(t, f.collectEvents(Cursor{}, ignoreBatch), 1+prunedCount, 9-prunedCount)
	}
}

func TestCursorFromElsewhereIsRefused(t *testing.T) {
	f := newFixture(t, Options{})
	other := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{ChainID: "other"}), Options{})
	ofOtherNetwork, err := other.client.GetLatestCursor(f.ctx, "claims")
	require.NoError(t, err)
	ofOtherRuntime, err := f.client.GetLatestCursor(f.ctx, "kv")
	require.NoError(t, err)
	f.emitDeposits(1, 2)
	tip := uint64(len(f.ListRounds("claims")) - 1)
	for _, cursor := range []Cursor{
		ofOtherNetwork, ofOtherRuntime, f.addStream(Cursor{Round: 99999}), f.addStream(Cursor{Round: tip + 1, Index: 1}),
		f.addStream(Cursor{Round: tip, Index: 4}), f.addStream(Cursor{Round: tip, Index: 1, EventIndex: 2}),
	} {
		_, err := f.fetchFirstBatch("claims", cursor)
		require.ErrorIs(t, err, ErrInvalidCursor, cursor)
	}
}

func TestCursorAheadOfALaggingNodeIsAccepted(t *testing.T) {
	f := newFixture(t, Options{Node: mocknet.Proposer})
	lagging := f.FinalizeRound("claims")
	f.preferProposer("claims")
	f.FinalizeRound("claims")
	f.emitDeposits(1, 1)
	f.SetFault(func(proto.Message, func() proto.Message) proto.Message {
		f.SetFault(nil, mocknet.Proposer)
		empty := &pb.Response_Outcomes{Outcomes: &pb.OutcomePage{}}
		return &pb.Response{Round: lagging.Number, NodeRound: lagging.Number, RoundProof: lagging.Proof, Kind: empty}
	}, mocknet.Proposer)
	requireAmounts(t, f.collectEvents(f.addStream(Cursor{Round: lagging.Number + 2}), ignoreBatch), 1, 1)
}
