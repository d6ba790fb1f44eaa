package follower

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	simulatedRoundTrip = 30 * time.Millisecond
	// simulatedRoundDuration is the time for which a round occupies its host's link.
	simulatedRoundDuration = time.Millisecond
)

// simulatedHost is honest and holds every round by default.
type simulatedHost struct {
	delay         time.Duration
	code          codes.Code
	maxRoundCount uint64
	prunedRound   uint64

	freeTime time.Time
}

// simulatedHosts names each host OPERATOR/NODE.
type simulatedHosts struct {
	mutex sync.Mutex
	hosts map[string]*simulatedHost
	// heldCount counts the answers that are awaited or not yet taken.
	heldCount, maxHeldCount int
}

func (s *simulatedHosts) fetchRange(ctx context.Context, name string, request rangeRequest) (rounds []roundlog.Round, _ time.Duration, _ error) {
	s.mutex.Lock()
	host, startTime := s.hosts[name], time.Now()
	for number := request.lastRound; number > max(host.prunedRound, request.lastRound-request.roundCount); number-- {
		if uint64(len(rounds)) < host.maxRoundCount || host.maxRoundCount == 0 {
			rounds = append(rounds, roundlog.Round{Data: &pb.RoundData{Header: &pb.RoundHeader{Input: &pb.RoundInput{Round: number}}}})
		}
	}
	host.freeTime = startTime.Add(max(0, host.freeTime.Sub(startTime)) + time.Duration(len(rounds))*simulatedRoundDuration)
	duration, code := host.freeTime.Sub(startTime)+simulatedRoundTrip+host.delay, host.code
	if duration > request.timeout {
		duration, code = request.timeout, codes.DeadlineExceeded
	} else if len(rounds) == 0 {
		code = codes.NotFound
	}
	if code == codes.OK {
		s.heldCount++
		s.maxHeldCount = max(s.maxHeldCount, s.heldCount)
	}
	s.mutex.Unlock()
	select {
	case <-time.After(duration):
		return rounds, duration, status.Error(code, "")
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
}

// takeAllRounds returns the first round that the fetcher has not delivered.
func (s *simulatedHosts) takeAllRounds(t *testing.T, limits BackfillLimits, lastRound, endRound uint64) uint64 {
	fetcher := &rangeFetcher{
		limits: limits, fetchRange: s.fetchRange, listHosts: func() []string { return slices.Sorted(maps.Keys(s.hosts)) },
		sources: newSourceSelector(func(host string) string { return strings.Split(host, "/")[0] }),
	}
	defer fetcher.stop()
	for lastRound > endRound {
		rounds := fetcher.takeRounds(t.Context(), lastRound, endRound)
		if rounds == nil {
			break
		}
		s.mutex.Lock()
		s.heldCount--
		s.mutex.Unlock()
		for _, round := range rounds {
			require.Equal(t, lastRound, round.Data.Header.Input.Round)
			lastRound--
		}
	}
	return lastRound
}

func TestRangesComeFromAllHonestHostsAtOnceWhateverAnotherOperatorDoes(t *testing.T) {
	const roundCount, honestCount = 50_000, 4
	for name, faulty := range map[string]simulatedHost{
		"silent":       {delay: time.Hour},
		"slow":         {delay: MinRoundFetchTimeout - 200*time.Millisecond},
		"invalid":      {code: codes.DataLoss},
		"stopped":      {code: codes.Unavailable},
		"late refusal": {code: codes.Unavailable, delay: MinRoundFetchTimeout / 2},
		"short":        {maxRoundCount: 1},
		"pruned":       {prunedRound: roundCount * 9 / 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &simulatedHosts{hosts: map[string]*simulatedHost{"b/0": {}, "c/0": {}, "d/0": {}, "e/0": {}}}
			for node := range 20 {
				s.hosts["a/"+string(rune('a'+node))] = new(faulty)
			}
			limits, startTime := NewBackfillLimits(nil), time.Now()
			require.EqualValues(t, 7, s.takeAllRounds(t, limits, roundCount, 7), name)
			require.Less(t, time.Since(startTime), roundCount*simulatedRoundDuration/honestCount*9/8+MinRoundFetchTimeout, name)
			require.LessOrEqual(t, s.maxHeldCount, 1+maxPrefetchedRanges, name)
			require.True(t, limits.prefetches.TryAcquire(maxPrefetchedRanges), name)
		})
	}
}

func TestRangesEndAtTheOldestRoundThatAnyHostHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, limits := &simulatedHosts{hosts: map[string]*simulatedHost{"a/0": {prunedRound: 3000}, "a/1": {prunedRound: 1234}, "b/0": {prunedRound: 4000}}}, NewBackfillLimits(nil)
		require.EqualValues(t, 1234, s.takeAllRounds(t, limits, 5000, 0))
		require.True(t, limits.prefetches.TryAcquire(maxPrefetchedRanges))
	})
}

func TestRangesArriveWhileOtherRuntimesHoldAllPrefetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, limits := &simulatedHosts{hosts: map[string]*simulatedHost{"a/0": {maxRoundCount: 10}, "b/0": {}}}, NewBackfillLimits(nil)
		require.True(t, limits.prefetches.TryAcquire(maxPrefetchedRanges))
		require.Zero(t, s.takeAllRounds(t, limits, 5000, 0))
		require.Equal(t, 1, s.maxHeldCount)
	})
}
