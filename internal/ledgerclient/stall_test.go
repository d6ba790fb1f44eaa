package ledgerclient

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestOnlyABusyRuntimeStallsAndOnlyForAWhile(t *testing.T) {
	const period = 100 * time.Millisecond
	update := Update{Rounds: make([]Round, 1), Schedule: &pb.BlockSchedule{PeriodUs: uint32(period.Microseconds())}}
	var detector stallDetector
	var now time.Duration
	observeRounds := func(gap time.Duration) {
		for range minBusyRounds {
			require.False(t, detector.isStalled(now+gap))
			now += gap
			detector.observeUpdate(now, update)
		}
	}
	observeRounds(3 * period)
	observeRounds(2 * period)
	detector.observeUpdate(now+period, Update{})
	require.True(t, detector.isStalled(now+3*period))
	require.False(t, detector.isStalled(now+3*period+maxStallDuration))

	update.Schedule.PeriodUs = uint32(time.Hour.Microseconds())
	detector.observeUpdate(now, update)
	require.True(t, detector.isStalled(now+500*time.Millisecond), "a false period")
}

func TestStandbyIsInAnotherRegionIfThereIsOne(t *testing.T) {
	ranking := &validatorRanking{regions: map[string]string{"a": "east", "b": "east", "c": "east", "d": "west"}}
	require.Equal(t, "d", ranking.selectStandby([]string{"a", "b", "c", "d"}))
	require.Equal(t, "c", ranking.selectStandby([]string{"a", "b", "c"}))
	require.Empty(t, ranking.selectStandby([]string{"a", "b"}))
}

func TestCommitmentThatSilentValidatorsHaveLostReachesTheStandby(t *testing.T) {
	f := newFixture(t)
	var hasArrived atomic.Bool
	f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if _, isSubmission := request.(*pb.LedgerSubmission); isSubmission {
			hasArrived.Store(true)
			return nil
		}
		return answer()
	}, f.ranked[feedCount:]...)
	var isSilent atomic.Bool
	f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
		if isSilent.Load() {
			return nil
		}
		return answer()
	}, f.ranked[:feedCount]...)
	roundCount := 0
	f.followRounds(t, func(update Update) bool {
		if roundCount += len(update.Rounds); roundCount >= minBusyRounds && !isSilent.Swap(true) {
			f.client.Submit(&pb.LedgerTransaction{Kind: &pb.LedgerTransaction_Commitment{Commitment: &pb.Commitment{}}}, false)
		}
		return hasArrived.Load()
	})
}

func TestRefusedFeedIsReportedOnlyWhileNoBlocksArrive(t *testing.T) {
	f := newFixture(t)
	errorCount := 0
	f.client.options.HandleFeedError = func() { errorCount++ }
	for name, test := range map[string]struct {
		feedHeight, deliveredHeight uint64
		silence                     time.Duration
		expectedCount               int
	}{
		"refused while blocks arrive":    {0, 5, 0, 0},
		"refused before the first block": {0, 0, 0, 1},
		"refused while all are silent":   {0, 5, silenceTimeout, 1},
		"ended":                          {5, 5, 0, 1},
	} {
		errorCount = 0
		source := &feed{validator: f.ranked[0], stream: &feedStream{cancel: func() {}}, feedHealth: feedHealth{height: test.feedHeight}}
		merger := &follower{client: f.client, height: test.deliveredHeight, now: test.silence}
		require.NoError(t, merger.handleEvent(f.ctx, feedEvent{source: source, stream: source.stream, err: io.EOF}))
		require.Equal(t, test.expectedCount, errorCount, name)
	}
}
