package report

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// Latency is normal from the first of normalSeconds consecutive seconds in which the worst runtime's
// p99 is at most normalFactor times that of the first step.
const (
	normalSeconds = 3
	normalFactor  = 2
)

// Step summarizes the transactions that were scheduled in one step of the rate.
type Step struct {
	trace.Step
	Distribution
	// ReceiptCount counts the receipts that arrived during the step, whenever they were scheduled.
	ReceiptCount int `json:"receipt_count"`
	// Goodput is ReceiptCount divided by the step's duration in seconds.
	Goodput      float64 `json:"goodput_per_second"`
	WorstP99     Latency `json:"worst_p99_ms"`
	WorstRuntime string  `json:"worst_runtime"`
	// WorstP99BySecond has the highest p99 of any runtime for each second since the step's start.
	WorstP99BySecond []Latency `json:"-"`
	// Recovery is the time from the step's start until latency is normal, or Infinite if that is not
	// within the step. It is set if the previous step has a higher rate than this one and the first.
	Recovery *Latency `json:"recovery_ms,omitempty"`
}

// findStep returns len(steps) if no step includes atUs.
func findStep(steps []Step, atUs int64) int {
	return sort.Search(len(steps), func(index int) bool { return steps[index].EndUs > atUs })
}

func summarizeSteps(runtime string, schedule []trace.Step, transactions []sample) (steps []Step) {
	for _, step := range schedule {
		steps = append(steps, Step{Step: step, WorstRuntime: runtime})
	}
	secondsByStep := make([][]Distribution, len(steps))
	for _, transaction := range transactions {
		if index := findStep(steps, transaction.scheduledUs); index < len(steps) {
			steps[index].addLatency(transaction.getLatency())
			second := int((transaction.scheduledUs - steps[index].StartUs) / 1e6)
			secondsByStep[index] = extendSlice(secondsByStep[index], second+1)
			secondsByStep[index][second].addLatency(transaction.getLatency())
		}
		if index := findStep(steps, transaction.finishedUs); index < len(steps) && transaction.finalized {
			steps[index].ReceiptCount++
		}
	}
	for index := range steps {
		step := &steps[index]
		step.computePercentiles()
		step.WorstP99 = step.P99
		for _, second := range secondsByStep[index] {
			second.computePercentiles()
			step.WorstP99BySecond = append(step.WorstP99BySecond, second.P99)
		}
	}
	return steps
}

// extendSlice appends zero values up to length.
func extendSlice[Value any](values []Value, length int) []Value {
	return append(values, make([]Value, max(0, length-len(values)))...)
}

func (r *Report) addSteps(added []Step) error {
	if len(r.Steps) == 0 {
		for _, step := range added {
			r.Steps = append(r.Steps, Step{Step: step.Step, WorstRuntime: step.WorstRuntime})
		}
	}
	if len(added) > 0 && !slices.EqualFunc(r.Steps, added, func(a, b Step) bool { return a.Step == b.Step }) {
		return errors.New("the shards have different steps of the rate, so they are not of one trace")
	}
	for index, part := range added {
		step := &r.Steps[index]
		step.addDistribution(part.Distribution)
		step.ReceiptCount += part.ReceiptCount
		if part.WorstP99 > step.WorstP99 || part.WorstP99 == step.WorstP99 && part.WorstRuntime < step.WorstRuntime {
			step.WorstP99, step.WorstRuntime = part.WorstP99, part.WorstRuntime
		}
		step.WorstP99BySecond = extendSlice(step.WorstP99BySecond, len(part.WorstP99BySecond))
		for second, p99 := range part.WorstP99BySecond {
			step.WorstP99BySecond[second] = max(step.WorstP99BySecond[second], p99)
		}
	}
	return nil
}

func computeStepFigures(steps []Step) {
	for index := range steps {
		step, first := &steps[index], &steps[0]
		step.computePercentiles()
		step.Goodput = float64(step.ReceiptCount) * 1e6 / float64(step.EndUs-step.StartUs)
		hasBaseline := first.Count > 0 && first.WorstP99 != Infinite
		if index > 0 && steps[index-1].Rate > max(step.Rate, first.Rate) && hasBaseline && step.Count > 0 {
			step.Recovery = new(findRecovery(step.WorstP99BySecond, normalFactor*first.WorstP99))
		}
	}
}

func findRecovery(worstP99BySecond []Latency, maxNormal Latency) Latency {
	for second := 0; second+normalSeconds <= len(worstP99BySecond); second++ {
		if slices.Max(worstP99BySecond[second:second+normalSeconds]) <= maxNormal {
			return Latency(second) * 1e6
		}
	}
	return Infinite
}

// String returns the step's figures in one line.
func (s Step) String() string {
	text := fmt.Sprintf("step from %g to %g s at %.0f tx/s: goodput %.0f tx/s, p50 %s ms, worst p99 %s ms (%s)",
		float64(s.StartUs)/1e6, float64(s.EndUs)/1e6, s.Rate, s.Goodput, s.P50, s.WorstP99, s.WorstRuntime)
	switch {
	case s.Recovery == nil:
		return text
	case *s.Recovery == Infinite:
		return text + ", not normal within the step"
	}
	return fmt.Sprintf("%s, normal after %d s", text, *s.Recovery/1e6)
}
