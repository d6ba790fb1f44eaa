package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
	"github.com/maren-ledger/maren/protocol"
)

const (
	maxRate = 1e7
	// minRateInterval is the shortest step, and the shortest time for which a runtime is hot.
	minRateInterval = 100 * time.Millisecond
)

// RateStep changes the mean rate over all runtimes, from Start on.
type RateStep struct {
	Start time.Duration
	Rate  float64
}

// AddRateSteps parses the form "30s=50000,90s=10000".
func (o *Options) AddRateSteps(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		startText, rateText, _ := strings.Cut(text, "=")
		start, startErr := time.ParseDuration(startText)
		rate, rateErr := strconv.ParseFloat(rateText, 64)
		if startErr != nil || rateErr != nil {
			return fmt.Errorf("step=%.80q, expected START=RATE, such as 30s=50000", text)
		}
		o.RateSteps = append(o.RateSteps, RateStep{Start: start, Rate: rate})
	}
	return nil
}

func (o Options) validateSchedule() error {
	var previousStart time.Duration
	for _, step := range o.RateSteps {
		if step.Start < previousStart+minRateInterval || step.Start > o.Duration-minRateInterval {
			return fmt.Errorf("rate_steps: start=%s must be at least %s after the previous step's start=%s, and as long before the end, duration=%s",
				step.Start, minRateInterval, previousStart, o.Duration)
		}
		if err := protocol.CheckBounds("rate_steps: rate", step.Rate, 0, maxRate); err != nil {
			return err
		}
		previousStart = step.Start
	}
	if (o.HotShare > 0 || o.DominantShare > 0) && o.RuntimeCount < 2 {
		return fmt.Errorf("hot_share=%v and dominant_share=%v need at least 2 runtimes, but runtimes=%d", o.HotShare, o.DominantShare, o.RuntimeCount)
	}
	return cmp.Or(
		protocol.CheckBounds("rate_steps: count", len(o.RateSteps), 0, trace.MaxStepCount-1),
		protocol.CheckBounds("hot_share", o.HotShare, 0, 1),
		protocol.CheckBounds("hot_interval", o.HotInterval, minRateInterval, maxDuration),
		protocol.CheckBounds("dominant_share", o.DominantShare, 0, 1),
	)
}

// listSteps covers Duration. Without RateSteps it returns one step.
func (o Options) listSteps() []trace.Step {
	steps := []trace.Step{{EndUs: o.Duration.Microseconds(), Rate: o.Rate}}
	for index, step := range o.RateSteps {
		steps[index].EndUs = step.Start.Microseconds()
		steps = append(steps, trace.Step{StartUs: step.Start.Microseconds(), EndUs: o.Duration.Microseconds(), Rate: step.Rate})
	}
	return steps
}

// schedule gives each runtime's transaction rate at each time. It is read-only.
type schedule struct {
	steps []trace.Step
	// shares divides the load that is not the hot runtime's extra share.
	shares        []float64
	hotShare      float64
	hotIntervalUs int64
	// hotOrder is the permutation of runtime indexes through which hotShare cycles.
	hotOrder []int
}

func newSchedule(options Options) *schedule {
	shares := listZipfShares(options.RuntimeCount)
	if options.DominantShare > 0 {
		scale := (1 - options.DominantShare) / (1 - shares[0])
		for index := range shares {
			shares[index] *= scale
		}
		shares[0] = options.DominantShare
	}
	// The lower streams of the seed belong to the runtimes.
	random := rand.New(rand.NewPCG(options.Seed, math.MaxUint64))
	return &schedule{
		steps: options.listSteps(), shares: shares,
		hotShare: options.HotShare, hotIntervalUs: options.HotInterval.Microseconds(), hotOrder: random.Perm(options.RuntimeCount),
	}
}

// getRate returns a runtime's transactions per second from nowUs until endUs.
func (s *schedule) getRate(runtimeIndex int, nowUs int64) (rate float64, endUs int64) {
	step := s.steps[sort.Search(len(s.steps)-1, func(index int) bool { return s.steps[index].EndUs > nowUs })]
	if s.hotShare == 0 {
		return step.Rate * s.shares[runtimeIndex], step.EndUs
	}
	intervalIndex := nowUs / s.hotIntervalUs
	share := s.shares[runtimeIndex] * (1 - s.hotShare)
	if s.hotOrder[intervalIndex%int64(len(s.hotOrder))] == runtimeIndex {
		share += s.hotShare
	}
	return step.Rate * share, min(step.EndUs, (intervalIndex+1)*s.hotIntervalUs)
}

// drawArrival returns the next time of a Poisson process with rateFactor times the runtime's
// transaction rate, or +Inf from Duration on. The process is memoryless, so it restarts where the rate changes.
func (r *runtime) drawArrival(previousUs, rateFactor float64) float64 {
	for {
		rate, endUs := r.schedule.getRate(r.index, int64(previousUs))
		// A rate of -0 passes validation, and would give -Inf.
		if nextUs := previousUs + r.random.ExpFloat64()*1e6/math.Abs(rate*rateFactor); nextUs < float64(endUs) {
			return nextUs
		}
		if endUs >= r.Duration.Microseconds() {
			return math.Inf(1)
		}
		previousUs = float64(endUs)
	}
}
