package report

import (
	"fmt"
	"slices"

	"github.com/maren-ledger/maren/internal/testing/load/history"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
)

// Subscribers summarizes the event streams of a run.
type Subscribers struct {
	Count        int `json:"count"`
	StalledCount int `json:"stalled_count"`
	// UnfinishedCount counts the subscribers that were still behind at the timeout.
	UnfinishedCount int `json:"unfinished_count"`
	EventCount      int `json:"event_count"`
	// Lag is the time from an event's round until its subscriber has verified it. The p99 is Infinite if a
	// subscriber is unfinished, since the events that it lacks have no sample.
	Lag Distribution `json:"lag"`
	// CatchUp has a sample for each late subscriber.
	CatchUp Distribution `json:"catch_up"`
}

func (c *Collector) addStreamRange(stream *history.StreamRange) {
	index := slices.IndexFunc(c.runtimes, func(runtime trace.Runtime) bool { return runtime.Name == stream.Runtime })
	if index < 0 || !c.shard.HasRuntime(index) {
		return
	}
	s := &c.subscribers
	s.EventCount += stream.Events.Count
	for _, lag := range stream.Lags {
		s.Lag.addLatencies(Latency(lag[0]*1000), int(lag[1]))
	}
	catchUp := Latency(stream.CatchUpMs * 1000)
	switch stream.Ending {
	case "":
		return
	case history.Stalled:
		s.StalledCount++
	case history.Unfinished:
		s.UnfinishedCount++
		catchUp = Infinite
	case history.Complete:
	}
	s.Count++
	if stream.IsLate {
		s.CatchUp.addLatency(catchUp)
	}
}

func (s *Subscribers) addSubscribers(other Subscribers) {
	s.Count += other.Count
	s.StalledCount += other.StalledCount
	s.UnfinishedCount += other.UnfinishedCount
	s.EventCount += other.EventCount
	s.Lag.addDistribution(other.Lag)
	s.CatchUp.addDistribution(other.CatchUp)
}

func (s *Subscribers) computeFigures() {
	s.Lag.computePercentiles()
	s.CatchUp.computePercentiles()
	if s.UnfinishedCount > 0 {
		s.Lag.P99, s.Lag.Max = Infinite, Infinite
	}
}

// String returns the figures in one line.
func (s Subscribers) String() string {
	text := fmt.Sprintf("subscribers: %d (%d stalled, %d unfinished) got %d events, lag p50 %s ms, p99 %s ms, max %s ms",
		s.Count, s.StalledCount, s.UnfinishedCount, s.EventCount, s.Lag.P50, s.Lag.P99, s.Lag.Max)
	if s.CatchUp.Count > 0 {
		text += fmt.Sprintf("; %d late ones caught up after p50 %s ms, max %s ms", s.CatchUp.Count, s.CatchUp.P50, s.CatchUp.Max)
	}
	return text
}
