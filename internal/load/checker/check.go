package checker

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/internal/load/history"
	"github.com/maren-ledger/maren/internal/load/trace"
)

// Options relax a check. The zero value is the strictest.
type Options struct {
	// ClockTolerance is the largest offset between the clocks that recorded the history. One
	// event precedes another only if its timestamp is lower by more than this.
	ClockTolerance time.Duration
	// FaultyNodes are exempt from RuleNodeOrder, which depends on a node's unverified word.
	FaultyNodes []string
}

// checker holds the inputs. It is read-only once the runtimes are being checked.
type checker struct {
	options     Options
	toleranceUs int64
	trace       *trace.Reader
	history     *history.Reader
	*table
}

// runtimeChecker checks the rules that concern one runtime.
type runtimeChecker struct {
	*checker
	runtime trace.Runtime
	// answers holds the finalized entries, and unknown the transactions with an unknown outcome.
	answers, unknown []*entry

	violations    Violations
	replayedCount int
	unchecked     *Unchecked
}

// CheckHistory checks the history that consists of the files historyPaths. An error means that
// an input is unreadable or malformed; violations are in the Result.
func CheckHistory(tracePath string, historyPaths []string, options Options) (*Result, error) {
	if options.ClockTolerance < 0 {
		return nil, fmt.Errorf("clock_tolerance=%s is negative", options.ClockTolerance)
	}
	c := &checker{options: options, toleranceUs: options.ClockTolerance.Microseconds()}
	var err error
	if c.trace, err = trace.Open(tracePath); err != nil {
		return nil, err
	}
	defer c.trace.Close()
	if c.history, err = history.Open(historyPaths); err != nil {
		return nil, err
	}
	defer c.history.Close()

	result := &Result{}
	if c.table, err = readTable(c.trace, c.history, &result.Violations); err != nil {
		return nil, err
	}
	c.checkPhases(&result.Violations)
	runtimes := c.splitByRuntime(result)
	if err := checkRuntimes(runtimes); err != nil {
		return nil, err
	}
	result.mergeRuntimes(runtimes)
	return result, nil
}

func (c *checker) splitByRuntime(result *Result) []*runtimeChecker {
	var runtimes []*runtimeChecker
	for _, runtime := range c.trace.Header.Runtimes {
		runtimes = append(runtimes, &runtimeChecker{checker: c, runtime: runtime})
	}
	for e := range c.allEntries {
		result.RequestCount++
		switch r := runtimes[e.runtimeIndex]; e.status {
		case statusMissing:
			result.Violations.addf(RuleRecords, e.line.Number, "history has no record")
		case statusFinalized:
			r.answers = append(r.answers, e)
		case statusRefused:
			result.RefusedCount++
		case statusUnknown:
			result.UnknownCount++
			if !e.isRead {
				r.unknown = append(r.unknown, e)
			}
		}
	}
	return runtimes
}

// checkRuntimes starts with the largest runtime, which determines the total time.
func checkRuntimes(runtimes []*runtimeChecker) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	bySize := func(a, b *runtimeChecker) int { return cmp.Compare(len(b.answers), len(a.answers)) }
	for _, r := range slices.SortedFunc(slices.Values(runtimes), bySize) {
		group.Go(func() error {
			verified := buildTimeline(r.answers, getRound, r.toleranceUs)
			r.checkRealTime(verified)
			r.checkNodeOrder()
			r.checkAuditRounds()
			return r.replayRounds(r.listCandidates(verified))
		})
	}
	return group.Wait()
}

func (r *Result) mergeRuntimes(runtimes []*runtimeChecker) {
	r.Verdict = Correct
	for _, runtime := range runtimes {
		r.ReplayedCount += runtime.replayedCount
		r.Violations.Count += runtime.violations.Count
		r.Violations.Listed = append(r.Violations.Listed, runtime.violations.Listed...)
		if runtime.unchecked != nil {
			r.Verdict, r.Unchecked = Inconclusive, append(r.Unchecked, *runtime.unchecked)
		}
	}
	if r.Violations.Count > 0 {
		r.Verdict = Incorrect
	}
}
