package trace

import "fmt"

// MaxStepCount bounds the steps of a trace.
const MaxStepCount = 1000

// Step is a part of the timed phase with one mean rate, which a report also summarizes by itself.
type Step struct {
	StartUs int64 `json:"start_us"`
	EndUs   int64 `json:"end_us"`
	// Rate is in transactions per second, over all runtimes.
	Rate float64 `json:"rate"`
}

// validateSteps requires that the steps start at 0, and that each starts where the previous one ends.
func validateSteps(steps []Step) error {
	if len(steps) > MaxStepCount {
		return fmt.Errorf("step_count=%d exceeds %d", len(steps), MaxStepCount)
	}
	var previousEndUs int64
	for index, step := range steps {
		if step.StartUs != previousEndUs || step.EndUs <= step.StartUs || step.EndUs > MaxAtUs {
			return fmt.Errorf("step %d has start_us=%d and end_us=%d, expected start_us=%d and a later end_us of at most %d",
				index, step.StartUs, step.EndUs, previousEndUs, MaxAtUs)
		}
		previousEndUs = step.EndUs
	}
	return nil
}
