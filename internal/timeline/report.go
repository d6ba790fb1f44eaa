package timeline

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// ReportOptions selects what a Report covers.
type ReportOptions struct {
	// Runtime is empty to select all runtimes.
	Runtime string
	// Since excludes the rounds and blocks that ended before it.
	Since Timestamp
	// WindowDuration is at least a microsecond, and WindowCount is not negative.
	WindowDuration time.Duration
	WindowCount    int
}

// Report summarizes the records of several nodes.
type Report struct {
	Blocks   []StageSummary  `json:"blocks"`
	Runtimes []RuntimeReport `json:"runtimes"`
}

// RuntimeReport weights each round by its transactions, and lists the slowest window first.
type RuntimeReport struct {
	Runtime    string `json:"runtime"`
	RoundCount int    `json:"round_count"`
	// IncompleteRoundCount counts the rounds that lack their proposer's record, and so most stages.
	IncompleteRoundCount int            `json:"incomplete_round_count"`
	TransactionCount     uint64         `json:"transaction_count"`
	Stages               []StageSummary `json:"stages"`
	Windows              []Window       `json:"windows"`
}

// BuildReport covers the rounds with transactions. It fails if no node has options.Runtime.
func (m *Merged) BuildReport(options ReportOptions) (*Report, error) {
	names := slices.Sorted(maps.Keys(m.runtimes))
	if options.Runtime != "" {
		if m.runtimes[options.Runtime] == nil {
			return nil, fmt.Errorf("runtime=%q is not among the recorded runtimes %q", options.Runtime, names)
		}
		names = []string{options.Runtime}
	}
	report := &Report{Blocks: m.summarizeBlocks(options.Since), Runtimes: []RuntimeReport{}}
	for _, name := range names {
		report.Runtimes = append(report.Runtimes, m.buildRuntimeReport(name, options))
	}
	return report, nil
}

func (m *Merged) summarizeBlocks(since Timestamp) []StageSummary {
	var samples stageSamples
	for _, records := range m.blocks {
		for _, block := range records {
			if block.CommittedAt >= since {
				samples.addSpans(1, block.listSpans()...)
			}
		}
	}
	return samples.summarizeStages()
}

func (m *Merged) buildRuntimeReport(name string, options ReportOptions) RuntimeReport {
	runtime := m.runtimes[name]
	rounds := runtime.listRounds()
	changes := markProposerChanges(rounds)
	events := slices.AppendSeq(changes, maps.Keys(runtime.events))
	rounds = slices.DeleteFunc(rounds, func(round mergedRound) bool {
		return round.TransactionCount == 0 || round.FinalizedAt < options.Since
	})

	report := RuntimeReport{Runtime: name, RoundCount: len(rounds), Windows: []Window{}}
	var stages, votes stageSamples
	for _, round := range rounds {
		report.TransactionCount += uint64(round.TransactionCount)
		if round.IsProposer {
			stages.addSpans(round.TransactionCount, round.listSpans(round.MeanAdmittedAt)...)
		} else {
			report.IncompleteRoundCount++
		}
		for _, record := range runtime.rounds[round.Number] {
			if record.ExecutedAt != 0 {
				votes.addSpans(round.TransactionCount, span{StageVote, measureInterval(record.StartedAt, record.ExecutedAt)})
			}
		}
	}
	report.Stages = append(stages.summarizeStages(), votes.summarizeStages()...)
	for _, round := range selectSlowestRounds(rounds, options) {
		window := describeWindow(round, events, options.WindowDuration)
		switch window.Stage {
		case StageBatchToQuorum:
			window.Detail = runtime.rounds[round.Number].describeLastVote(round)
		case StageCommitmentToBlock, StageBatchToBlock:
			window.Detail = m.describeSlowestBlock(round)
		}
		report.Windows = append(report.Windows, window)
	}
	return report
}
