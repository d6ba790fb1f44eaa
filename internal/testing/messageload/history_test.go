package messageload

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newHistory has two sends that the source has finalized in reverse order, a rejected one, and one without a receipt.
func newHistory() *history {
	start := time.Unix(1000, 0)
	observe := func(account string, delay time.Duration) []observation {
		return []observation{{index: 1, id: "b", account: account, observedAt: start.Add(delay)}, {index: 0, id: "a", account: account, observedAt: start.Add(2 * delay)}}
	}
	return &history{
		sends: []send{
			{receiptAt: start, messageIDs: []string{"a"}}, {receiptAt: start, messageIDs: []string{"b"}},
			{errorCode: "channel_full"}, {failure: errors.New("timeout")},
		},
		finalizedSends: observe("site", 0), calls: observe("pharmacy", time.Second), replies: observe("site", 2*time.Second),
		amounts: map[int]int{0: firstAmount, 1: firstAmount + 1}, sourceAccount: "pharmacy",
	}
}

func TestReportOfACorrectHistory(t *testing.T) {
	h := newHistory()
	require.True(t, h.isDrained())
	report := h.buildReport()
	require.Empty(t, report.Violations)
	require.Equal(t, []int{2, 1, 1}, []int{report.SentCount, report.RejectedCount, report.UnknownCount})
	require.Equal(t, Latency{P50: 1000, P99: 2000, Max: 2000}, report.Call)
}

func TestReportNamesEachViolatedPromise(t *testing.T) {
	for expected, edit := range map[string]func(*history){
		"call_count=1":                func(h *history) { h.calls = h.calls[:1] },
		"call_count=3":                func(h *history) { h.calls = append(h.calls, h.calls[0]) },
		"reply_count=1":               func(h *history) { h.replies = h.replies[:1] },
		"call at position=0":          func(h *history) { slices.Reverse(h.calls) },
		"account=stranger":            func(h *history) { h.calls[0].account = "stranger" },
		`error="duplicate_claim"`:     func(h *history) { h.replies[0].errorCode = "duplicate_claim" },
		"message_id=c":                func(h *history) { h.replies[0].id = "c" },
		"amount=7":                    func(h *history) { h.amounts[1] = 7 },
		"claim_count=3":               func(h *history) { h.amounts[2] = firstAmount + 2 },
		`index=2 has error="channel_`: func(h *history) { h.finalizedSends = append(h.finalizedSends, observation{index: 2}) },
	} {
		h := newHistory()
		edit(h)
		violations := h.buildReport().Violations
		require.NotEmpty(t, violations, expected)
		require.Contains(t, violations[0], expected)
	}
}
