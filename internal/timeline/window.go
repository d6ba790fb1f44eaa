package timeline

import (
	"cmp"
	"slices"
	"time"
)

// The events that a report derives from consecutive rounds.
const (
	EventHandover = "handover"
	EventTakeover = "takeover"
)

// maxOutage is the longest interval without transactions that is attributed to a takeover within it. In
// a longer one the runtime was more likely idle, and only the recorded admissions count.
const maxOutage = 10 * time.Second

// Window explains the slowest transaction of the rounds that were finalized in one interval.
type Window struct {
	StartTime time.Time `json:"start_time"`
	Round     uint64    `json:"round"`
	// Proposer is empty if its record is missing.
	Proposer  string            `json:"proposer,omitempty"`
	LatencyMs float64           `json:"latency_ms"`
	StagesMs  map[Stage]float64 `json:"stages_ms"`
	// Stage is the longest of StagesMs. Detail names the voter or the block that took longest in it.
	Stage  Stage  `json:"stage"`
	Detail string `json:"detail,omitempty"`
	// Events happened while the transaction waited. A takeover or handover is first, and the rest are by time.
	Events []string `json:"events,omitempty"`
}

// markProposerChanges sets outageStartedAt, and returns the handovers and takeovers.
func markProposerChanges(rounds []mergedRound) []Event {
	var events []Event
	var outageStartedAt Timestamp
	for index := 1; index < len(rounds); index++ {
		previous := &rounds[index-1]
		round := &rounds[index]
		switch {
		case round.Number != previous.Number+1:
			outageStartedAt = 0
		case round.Epoch != previous.Epoch:
			events = append(events, Event{EventHandover, round.FinalizedAt})
		case round.ProposerSeat != previous.ProposerSeat:
			events = append(events, Event{EventTakeover, round.FinalizedAt})
			if previous.TransactionCount > 0 {
				outageStartedAt = previous.StartedAt
			}
		}
		if round.TransactionCount > 0 {
			if measureInterval(outageStartedAt, round.StartedAt) <= maxOutage {
				round.outageStartedAt = outageStartedAt
			}
			outageStartedAt = 0
		}
	}
	return events
}

// listSlowestSpans returns the stages of the round's oldest transaction.
func (r *mergedRound) listSlowestSpans() []span {
	admittedAt := findEarliest(r.FirstAdmittedAt, r.StartedAt)
	firstSeenAt := findEarliest(r.firstSeenAt, admittedAt)
	spans := []span{
		{StageTakeover, measureInterval(r.outageStartedAt, firstSeenAt)},
		{StageForwarding, measureInterval(firstSeenAt, admittedAt)},
	}
	if r.IsProposer {
		return append(spans, r.listSpans(admittedAt)...)
	}
	return append(spans,
		span{StageAdmissionToBatch, measureInterval(admittedAt, r.StartedAt)},
		span{StageBatchToBlock, measureInterval(r.StartedAt, r.FinalizedAt)})
}

func (r *mergedRound) findWaitStart() Timestamp {
	return findEarliest(findEarliest(r.outageStartedAt, r.firstSeenAt), findEarliest(r.StartedAt, r.FinalizedAt))
}

func (r *mergedRound) findWaitEnd() Timestamp { return max(r.FinalizedAt, r.AnsweredAt) }

func (r *mergedRound) measureLatency() time.Duration {
	return measureInterval(r.findWaitStart(), r.findWaitEnd())
}

func (r *mergedRound) findWindowStart(windowDuration time.Duration) time.Time {
	return time.UnixMicro(int64(r.FinalizedAt)).UTC().Truncate(windowDuration)
}

// selectSlowestRounds returns the slowest round of each of the slowest windows. It reorders rounds.
func selectSlowestRounds(rounds []mergedRound, options ReportOptions) []mergedRound {
	slices.SortStableFunc(rounds, func(a, b mergedRound) int { return cmp.Compare(b.measureLatency(), a.measureLatency()) })
	var selected []mergedRound
	isSelected := map[time.Time]bool{}
	for _, round := range rounds {
		if len(selected) == options.WindowCount || round.measureLatency() == 0 {
			break
		}
		if startTime := round.findWindowStart(options.WindowDuration); !isSelected[startTime] {
			isSelected[startTime] = true
			selected = append(selected, round)
		}
	}
	return selected
}

func describeWindow(round mergedRound, events []Event, windowDuration time.Duration) Window {
	spans := round.listSlowestSpans()
	window := Window{
		StartTime: round.findWindowStart(windowDuration), Round: round.Number, Proposer: round.proposer,
		LatencyMs: convertToMs(round.measureLatency()), StagesMs: map[Stage]float64{},
		Stage:  findLongestSpan(spans).stage,
		Events: listEventNames(events, round.findWaitStart(), round.findWaitEnd()),
	}
	for _, measured := range spans {
		window.StagesMs[measured.stage] = convertToMs(measured.duration)
	}
	return window
}

func listEventNames(events []Event, start, end Timestamp) []string {
	// A record also stands for the repetitions that follow it.
	start -= Timestamp(minEventInterval.Microseconds())
	events = slices.DeleteFunc(slices.Clone(events), func(event Event) bool { return event.Time < start || event.Time > end })
	priorities := map[string]int{EventTakeover: 2, EventHandover: 1}
	slices.SortFunc(events, func(a, b Event) int {
		return cmp.Or(priorities[b.Name]-priorities[a.Name], cmp.Compare(a.Time, b.Time), cmp.Compare(a.Name, b.Name))
	})
	var names []string
	for _, event := range events {
		if !slices.Contains(names, event.Name) {
			names = append(names, event.Name)
		}
	}
	return names
}
