package follower

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/goruntime"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxPrefetchedRanges bounds the answers that a node's runtimes hold or await, besides the one that each needs next.
// An answer has up to protocol.MaxChunkBytes, or one round.
const maxPrefetchedRanges = 32

// BackfillLimits is what the backfills of all of a node's runtimes share. Their syncs use the verifiers too.
type BackfillLimits struct {
	prefetches *semaphore.Weighted
	verifiers  *cpuload.Throttle
}

// NewBackfillLimits leaves a quarter of the cores to the rounds, or more on a busy machine. contention may be nil.
func NewBackfillLimits(contention *cpuload.ContentionMeter) BackfillLimits {
	return BackfillLimits{
		prefetches: semaphore.NewWeighted(maxPrefetchedRanges),
		verifiers:  cpuload.NewThrottle(float64(goruntime.GetCoreCount())*3/4, contention),
	}
}

// rangeFetcher fetches and verifies the rounds of a long gap from many hosts at once, and returns them newest first. It
// only gains time: where it returns nothing, a roundFetcher asks every host, and its answers alone decide that
// a round is absent. It is not safe for concurrent use.
type rangeFetcher struct {
	limits    BackfillLimits
	sources   sourceSelector
	listHosts func() []string
	// fetchRange returns at least one verified round, and the time for which it has waited for the host.
	fetchRange func(ctx context.Context, host string, request rangeRequest) ([]roundlog.Round, time.Duration, error)

	// ranges descend without a gap.
	ranges []*roundRange
	// The length of a range follows the size of the rounds. maxRangeCount grows with each answer, so that a slow link
	// raises the timeout before many requests share it.
	rangeLength   uint64
	maxRangeCount int
	results       chan rangeResult
	workers       sync.WaitGroup
	ctx           context.Context
	cancel        context.CancelFunc
}

type rangeRequest struct {
	lastRound, roundCount uint64
	timeout               time.Duration
}

// roundRange waits for a host, then for its answer, and then has all its rounds.
type roundRange struct {
	rangeRequest
	isRequested bool
	// isPrefetch means that the range holds one of BackfillLimits.prefetches.
	isPrefetch bool
	rounds     []roundlog.Round
}

type rangeResult struct {
	requested *roundRange
	source    source
	rounds    []roundlog.Round
	duration  time.Duration
	err       error
}

func newRangeFetcher(fetcher *roundFetcher) *rangeFetcher {
	// The other fetcher changes its fields while requests run.
	shared := newRoundFetcher(fetcher.Config)
	shared.changes = fetcher.changes
	return &rangeFetcher{
		limits: shared.BackfillLimits, sources: newSourceSelector(shared.getOperator), listHosts: shared.Peers.ListSources,
		fetchRange: shared.fetchRange,
	}
}

// takeRounds returns descending rounds from lastRound on and above endRound, or nil if no host delivers them promptly.
// It continues below them until stop.
func (f *rangeFetcher) takeRounds(ctx context.Context, lastRound, endRound uint64) []roundlog.Round {
	if len(f.ranges) == 0 || f.ranges[0].lastRound != lastRound {
		if f.stop(); lastRound-endRound <= protocol.MaxFetchRounds {
			return nil
		}
		f.ctx, f.cancel = context.WithCancel(ctx)
		f.results, f.rangeLength, f.maxRangeCount = make(chan rangeResult, 1+maxPrefetchedRanges), protocol.MaxFetchRounds, 1
		f.ranges = []*roundRange{{rangeRequest: rangeRequest{lastRound: lastRound, roundCount: f.rangeLength}}}
	}
	for {
		for len(f.results) > 0 {
			f.handleResult(<-f.results)
		}
		f.extendRanges(endRound)
		f.startRequests()
		if first := f.ranges[0]; first.rounds != nil {
			f.releaseRange(first)
			f.ranges = slices.Delete(f.ranges, 0, 1)
			return first.rounds
		}
		if !f.sources.hasRequests() || ctx.Err() != nil {
			f.stop()
			return nil
		}
		f.handleResult(<-f.results)
	}
}

// extendRanges keeps a range after the first, so that the next call continues.
func (f *rangeFetcher) extendRanges(endRound uint64) {
	for len(f.ranges) <= f.maxRangeCount {
		last := f.ranges[len(f.ranges)-1]
		lastRound := last.lastRound - last.roundCount
		if lastRound <= endRound {
			return
		}
		f.ranges = append(f.ranges, &roundRange{rangeRequest: rangeRequest{lastRound: lastRound, roundCount: min(f.rangeLength, lastRound-endRound)}})
	}
}

func (f *rangeFetcher) releaseRange(released *roundRange) {
	if released.isPrefetch {
		released.isPrefetch = false
		f.limits.prefetches.Release(1)
	}
}

func (f *rangeFetcher) startRequests() {
	hosts := f.listHosts()
	for index, waiting := range f.ranges[:min(len(f.ranges), f.maxRangeCount)] {
		if waiting.isRequested {
			continue
		}
		if waiting.isPrefetch = index > 0 && f.limits.prefetches.TryAcquire(1); index > 0 && !waiting.isPrefetch {
			return
		}
		chosen, found := f.sources.beginRequest(time.Now(), hosts, waiting.lastRound)
		if !found {
			f.releaseRange(waiting)
			return
		}
		waiting.isRequested, waiting.timeout = true, f.sources.getTimeout()
		ctx, results, request := f.ctx, f.results, waiting.rangeRequest
		f.workers.Go(func() {
			rounds, duration, err := f.fetchRange(ctx, chosen.host, request)
			results <- rangeResult{requested: waiting, source: chosen, rounds: rounds, duration: duration, err: err}
		})
	}
}

func (f *rangeFetcher) handleResult(result rangeResult) {
	requested, receivedCount := result.requested, uint64(len(result.rounds))
	if result.err != nil {
		f.sources.recordFailure(time.Now(), result.source, requested.lastRound, result.duration, status.Code(result.err))
		requested.isRequested = false
		f.releaseRange(requested)
		return
	}
	f.sources.recordAnswer(result.source, result.duration, len(result.rounds))
	f.maxRangeCount = min(f.maxRangeCount+1, 1+maxPrefetchedRanges)
	sizeBytes := 1
	for _, round := range result.rounds {
		sizeBytes += round.CountDataBytes()
	}
	// The margin lets most ranges fit into one answer.
	f.rangeLength = min(max(1, receivedCount*protocol.MaxChunkBytes*2/3/uint64(sizeBytes)), protocol.MaxFetchRounds)
	remainder := &roundRange{rangeRequest: rangeRequest{lastRound: requested.lastRound - receivedCount, roundCount: requested.roundCount - receivedCount}}
	requested.rounds, requested.roundCount = result.rounds, receivedCount
	if remainder.roundCount > 0 {
		f.ranges = slices.Insert(f.ranges, slices.Index(f.ranges, requested)+1, remainder)
	}
}

// stop drops what was fetched ahead.
func (f *rangeFetcher) stop() {
	if f.cancel != nil {
		f.cancel()
	}
	f.workers.Wait()
	for _, dropped := range f.ranges {
		f.releaseRange(dropped)
	}
	f.ranges = nil
	f.sources.reset()
}

// fetchRange implements the field of rangeFetcher. Its calls may overlap with each other.
func (f *roundFetcher) fetchRange(ctx context.Context, host string, planned rangeRequest) ([]roundlog.Round, time.Duration, error) {
	request := f.buildRequest(planned.lastRound, planned.roundCount, true)
	request.IsBulk = true
	var answer []*pb.StoredRound
	startTime := time.Now()
	_, err := f.askHost(ctx, host, planned.timeout, request, func(_ context.Context, stored []*pb.StoredRound) error {
		answer = stored
		return nil
	})
	duration := time.Since(startTime)
	if err != nil {
		return nil, duration, err
	}
	endTask, err := f.BackfillLimits.verifiers.BeginTask(ctx)
	if err != nil {
		return nil, duration, err
	}
	defer endTask()
	// A proof of an unknown validator set makes the verifier wait for the validators.
	ctx, cancel := context.WithTimeout(ctx, MinRoundFetchTimeout)
	defer cancel()
	rounds, err := f.verifyRounds(ctx, request, answer)
	if err == nil {
		rounds, err = f.changes.selectComplete(rounds...)
	} else if status.Code(err) != codes.NotFound {
		f.Logger.Debug("backfilled rounds not verified", "peer", host, "round", planned.lastRound)
		err = status.Error(codes.DataLoss, "the rounds are not verified")
	}
	return rounds, duration, err
}
