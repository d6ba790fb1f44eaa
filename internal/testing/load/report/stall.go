package report

import (
	"cmp"
	"slices"
)

// findLongestStall returns the longest time during which some transaction was pending and no
// receipt arrived. A transaction is pending from its scheduled time until it ends.
func findLongestStall(transactions []sample) Latency {
	arrivals := make([]int64, len(transactions))
	for index, transaction := range transactions {
		arrivals[index] = transaction.scheduledUs
	}
	slices.Sort(arrivals)
	slices.SortFunc(transactions, func(a, b sample) int { return cmp.Compare(a.finishedUs, b.finishedUs) })

	var longestUs, stallStartUs int64
	for index, transaction := range transactions {
		// After index transactions have ended, none is pending until the arrival of that index.
		if index == 0 || arrivals[index] > transactions[index-1].finishedUs {
			stallStartUs = arrivals[index]
		}
		longestUs = max(longestUs, transaction.finishedUs-stallStartUs)
		if transaction.finalized {
			stallStartUs = transaction.finishedUs
		}
	}
	return Latency(longestUs)
}
