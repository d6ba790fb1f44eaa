package messageload

import (
	"fmt"
	"slices"
	"time"
)

// maxViolations bounds a report.
const maxViolations = 20

// send is one transaction, as its sender saw it.
type send struct {
	scheduledAt, receiptAt time.Time
	// failure is set if there is no receipt.
	failure    error
	errorCode  string
	messageIDs []string
}

func (s send) hasSucceeded() bool { return s.failure == nil && s.errorCode == "" }

// observation is a proved event about the send with an index.
type observation struct {
	index                  int
	id, account, errorCode string
	observedAt             time.Time
}

// history is the record of a run. Each list of observations is in the order of its runtime's outcomes.
type history struct {
	sends                          []send
	finalizedSends, calls, replies []observation
	// amounts holds the destination's claims by index.
	amounts       map[int]int
	sourceAccount string
}

// Latency is in milliseconds.
type Latency struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

func (l Latency) String() string {
	return fmt.Sprintf("p50=%.0fms p99=%.0fms max=%.0fms", l.P50, l.P99, l.Max)
}

// Report is the result of a run.
type Report struct {
	// Each transaction has sent its message, has been rejected by the source, or has no receipt.
	SentCount     int `json:"sent_count"`
	RejectedCount int `json:"rejected_count"`
	UnknownCount  int `json:"unknown_count"`
	// Send runs from a transaction's scheduled time to its receipt. Call and Reply run from that receipt until the client
	// has verified the outcome in the destination, and that of the reply in the source.
	Send       Latency  `json:"send"`
	Call       Latency  `json:"call"`
	Reply      Latency  `json:"reply"`
	Violations []string `json:"violations"`
}

func (r *Report) addViolation(format string, arguments ...any) {
	if len(r.Violations) < maxViolations {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

func (h *history) isDrained() bool {
	count := len(h.finalizedSends)
	for _, sent := range h.sends {
		if sent.hasSucceeded() {
			count--
		}
	}
	return count >= 0 && min(len(h.calls), len(h.replies)) >= len(h.finalizedSends)
}

func (h *history) buildReport() *Report {
	report := &Report{}
	h.checkReceipts(report)
	report.Call = h.checkSequence(report, "call", h.calls, func(observation) string { return h.sourceAccount })
	report.Reply = h.checkSequence(report, "reply", h.replies, func(finalized observation) string { return finalized.account })
	for _, finalized := range h.finalizedSends {
		if amount := h.amounts[finalized.index]; amount != firstAmount+finalized.index {
			report.addViolation("the claim of index=%d has amount=%d, expected %d", finalized.index, amount, firstAmount+finalized.index)
		}
	}
	if len(h.amounts) != len(h.finalizedSends) {
		report.addViolation("the destination holds claim_count=%d, expected %d", len(h.amounts), len(h.finalizedSends))
	}
	return report
}

// checkReceipts requires that exactly the successful transactions have sent one message each.
func (h *history) checkReceipts(report *Report) {
	counts := map[int]int{}
	for _, finalized := range h.finalizedSends {
		counts[finalized.index]++
	}
	var latencies []time.Duration
	for index, sent := range h.sends {
		expectedCount := 0
		switch {
		case sent.failure != nil:
			report.UnknownCount++
			continue
		case sent.errorCode != "":
			report.RejectedCount++
		default:
			report.SentCount++
			expectedCount, latencies = 1, append(latencies, sent.receiptAt.Sub(sent.scheduledAt))
		}
		if counts[index] != expectedCount || len(sent.messageIDs) != expectedCount {
			report.addViolation("index=%d has error=%q, but event_count=%d and message_count=%d", index, sent.errorCode, counts[index], len(sent.messageIDs))
		}
	}
	report.Send = summarizeLatencies(latencies)
}

// checkSequence requires one observation without an error for each finalized send, in the same order.
func (h *history) checkSequence(report *Report, kind string, observations []observation, getAccount func(finalized observation) string) Latency {
	if len(observations) != len(h.finalizedSends) {
		report.addViolation("%s_count=%d, expected %d", kind, len(observations), len(h.finalizedSends))
	}
	var latencies []time.Duration
	for position, observed := range observations[:min(len(observations), len(h.finalizedSends))] {
		finalized := h.finalizedSends[position]
		if observed.index != finalized.index || observed.account != getAccount(finalized) || observed.errorCode != "" {
			report.addViolation("the %s at position=%d has index=%d account=%s error=%q, expected index=%d account=%s",
				kind, position, observed.index, observed.account, observed.errorCode, finalized.index, getAccount(finalized))
		} else if sent := h.sends[observed.index]; sent.hasSucceeded() {
			latencies = append(latencies, observed.observedAt.Sub(sent.receiptAt))
			if !slices.Equal(sent.messageIDs, []string{observed.id}) {
				report.addViolation("the %s of index=%d has message_id=%s, expected %s", kind, observed.index, observed.id, sent.messageIDs)
			}
		}
	}
	return summarizeLatencies(latencies)
}

func summarizeLatencies(latencies []time.Duration) Latency {
	if len(latencies) == 0 {
		return Latency{}
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 {
		return float64(latencies[(len(latencies)*percent+99)/100-1]) / float64(time.Millisecond)
	}
	return Latency{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}
