package timeline

import (
	"cmp"
	"slices"
	"time"
)

// StageSummary describes the durations of one stage.
type StageSummary struct {
	Stage       Stage   `json:"stage"`
	SampleCount int     `json:"sample_count"`
	MeanMs      float64 `json:"mean_ms"`
	P99Ms       float64 `json:"p99_ms"`
	MaxMs       float64 `json:"max_ms"`
}

type sample struct {
	duration time.Duration
	weight   uint64
}

// stageSamples keeps the stages in the order of their first samples.
type stageSamples struct {
	stages  []Stage
	samples [][]sample
}

// addSpans requires a positive weight.
func (s *stageSamples) addSpans(weight uint32, spans ...span) {
	for _, measured := range spans {
		index := slices.Index(s.stages, measured.stage)
		if index < 0 {
			index = len(s.stages)
			s.stages = append(s.stages, measured.stage)
			s.samples = append(s.samples, nil)
		}
		s.samples[index] = append(s.samples[index], sample{measured.duration, uint64(weight)})
	}
}

func (s *stageSamples) summarizeStages() []StageSummary {
	summaries := []StageSummary{}
	for index, stage := range s.stages {
		summaries = append(summaries, summarizeStage(stage, s.samples[index]))
	}
	return summaries
}

func summarizeStage(stage Stage, samples []sample) StageSummary {
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(b.duration, a.duration) })
	summary := StageSummary{Stage: stage, SampleCount: len(samples), MaxMs: convertToMs(samples[0].duration)}
	var totalWeight uint64
	var totalMs float64
	for _, measured := range samples {
		totalWeight += measured.weight
		totalMs += convertToMs(measured.duration) * float64(measured.weight)
	}
	summary.MeanMs = totalMs / float64(totalWeight)
	var slowerWeight uint64
	for _, measured := range samples {
		slowerWeight += measured.weight
		if 100*slowerWeight > totalWeight {
			summary.P99Ms = convertToMs(measured.duration)
			break
		}
	}
	return summary
}

func convertToMs(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
