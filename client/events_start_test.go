package client

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// refuseMissingRounds returns the Fault of a host that states nextRound in each refusal.
func refuseMissingRounds(nextRound uint64, isHeld func(round uint64) bool) mocknet.Fault {
	return func(message proto.Message, answer func() proto.Message) proto.Message {
		if request, _ := message.(*pb.Request); request.GetOutcomes() == nil || isHeld(request.GetOutcomes().Round) {
			return answer()
		}
		return &pb.Response{Kind: &pb.Response_Refusal{Refusal: &pb.Refusal{Code: prunedCode, NextRound: nextRound}}}
	}
}

func TestStreamWithoutCursorStartsBelowAGap(t *testing.T) {
	f := newFixture(t, Options{})
	for len(f.ListRounds("claims")) <= 30 {
		f.FinalizeRound("claims")
	}
	for _, otherHint := range []uint64{30, 0, 1, 3, 7, math.MaxUint64} {
		f.SetFault(refuseMissingRounds(otherHint, func(round uint64) bool { return round >= 30 }), f.ComputeNodes...)
		f.SetFault(refuseMissingRounds(5, func(round uint64) bool { return round >= 5 && round <= 8 || round >= 30 }), f.ComputeNodes[0])
		var startRounds []uint64
		err := f.client.FollowEvents(f.ctx, f.AdminKey, "claims", Cursor{}, func(batch *EventBatch) error {
			if startRounds = append(startRounds, batch.Start.Round); batch.CaughtUp {
				return errCaughtUp
			}
			return nil
		})
		require.Equal(t, []uint64{5, 6, 7, 8}, startRounds, "other_hint=%d", otherHint)
		require.True(t, HasRefusalCode(err, prunedCode), err)
	}
}

func TestHintHidesNoRoundsOfAHostThatGivesNone(t *testing.T) {
	f := newFixture(t, Options{})
	for len(f.ListRounds("claims")) <= 30 {
		f.FinalizeRound("claims")
	}
	f.SetFault(refuseMissingRounds(20, func(round uint64) bool { return round >= 20 }), f.ComputeNodes...)
	f.SetFault(refuseMissingRounds(0, func(round uint64) bool { return round >= 5 }), f.ComputeNodes[0])
	batch, err := f.fetchFirstBatch("claims", Cursor{})
	require.NoError(t, err)
	require.EqualValues(t, 5, batch.Start.Round)
}

// A host of an earlier release states no next_round.
func TestOpenBugStreamSkipsRoundsBelowTheGapOfAnEarlierRelease(t *testing.T) {
	f := newFixture(t, Options{})
	for len(f.ListRounds("claims")) <= 30 {
		f.FinalizeRound("claims")
	}
	checkStartRound := func(nextRound uint64) error {
		f.SetFault(refuseMissingRounds(nextRound, func(round uint64) bool { return round >= 5 && round <= 8 || round >= 30 }), f.ComputeNodes...)
		batch, err := f.fetchFirstBatch("claims", Cursor{})
		require.NoError(t, err)
		if batch.Start.Round != 5 {
			return fmt.Errorf("the stream skips the held rounds below round=%d", batch.Start.Round)
		}
		return nil
	}
	require.NoError(t, checkStartRound(5))
	knownbug.ExpectFailure(t, "storage4-3", "skips the held rounds below round=30", checkStartRound(0))
}
