package client

import (
	"cmp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestScopedEventsAreEvaluatedNoEarlierThanTheHighestVerifiedRound(t *testing.T) {
	f, north := newScopedFixture(t, Options{}, 1)
	f.CommitBlock()
	grant, err := f.client.SignTransaction(f.AdminKey, NewGrantCall("claims", north.Public(), "provider:south"))
	require.NoError(t, err)
	// The preferred host answers from the round before the grant, which the client knows of by then.
	grantRound := uint64(len(f.ListRounds("claims")))
	f.client.RaiseHighestRound("claims", grantRound)
	f.preferProposer("claims")
	finalizeGrant := sync.OnceFunc(func() { f.FinalizeRound("claims", grant) })
	f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
		finalizeGrant()
		return answer()
	}, f.ComputeNodes...)
	f.client.scopedReaders.Add(reader{north.Public(), "claims"}, struct{}{})
	f.SetFault(func(request proto.Message, _ func() proto.Message) proto.Message {
		response := f.AttestQuery("claims", request.(*pb.Request).ScopedQuery, 0b111)
		response.NodeRound = response.Round
		return response
	}, mocknet.Proposer)

	batch, err := f.client.fetchFirstEvents(f.ctx, north, "claims", Cursor{Round: 1})
	require.NoError(t, err)
	require.Len(t, batch.Events, 2)
}

func TestScopedStreamDeliversEveryRoundBelowAGap(t *testing.T) {
	f, north := newScopedFixture(t, Options{}, 1)
	const laterClaimCount = protocol.MaxEventRounds + 5
	for index := range laterClaimCount {
		f.SubmitClaims(north, "north", "acme", "later"+strconv.Itoa(index))
	}
	missingRound := f.FinalizeRound("claims").Number
	f.SubmitClaims(north, "north", "acme", "last")
	for _, test := range []struct {
		oldestRound uint64
		cursor      Cursor
	}{{1, Cursor{}}, {1, Cursor{Round: 1}}, {3, Cursor{}}} {
		// As on a real host, one missing round fails the whole page.
		f.SetFault(func(message proto.Message, answer func() proto.Message) proto.Message {
			request, _ := message.(*pb.Request)
			query := &pb.ScopedQuery{}
			if proto.Unmarshal(request.GetScopedQuery().GetBody(), query) != nil || query.GetEvents() == nil {
				return answer()
			}
			events, nextRound := query.GetEvents(), missingRound+1
			lastRound := cmp.Or(events.LastRound, events.FirstRound+protocol.MaxEventRounds-1)
			if events.FirstRound < test.oldestRound {
				nextRound = test.oldestRound
			}
			return refuseMissingRounds(nextRound, func(firstRound uint64) bool {
				return firstRound > missingRound || firstRound >= test.oldestRound && lastRound < missingRound
			})(message, answer)
		}, f.ComputeNodes...)

		eventCount, nextRound := 0, uint64(0)
		err := f.client.FollowEvents(f.ctx, north, "claims", test.cursor, func(batch *EventBatch) error {
			for _, event := range batch.Events {
				if strings.Contains(string(event.Data), `"later`) {
					eventCount++
				}
			}
			if nextRound = batch.Cursor.Round; batch.CaughtUp {
				return errCaughtUp
			}
			return nil
		})
		require.Equal(t, laterClaimCount, eventCount, "%+v", test)
		require.Equal(t, missingRound, nextRound)
		require.True(t, HasRefusalCode(err, prunedCode), err)
	}
}
