package main

import (
	"cmp"
	"slices"

	"github.com/maren-ledger/maren/internal/timeline"
)

// spread collects when each node has finished a phase of each round or block.
type spread struct {
	phase    string
	starts   map[uint64]timeline.Timestamp
	finishes map[uint64][]finish
}

type finish struct {
	node string
	time timeline.Timestamp
}

// spreadSummary holds medians over the rounds or blocks, in milliseconds since their starts.
type spreadSummary struct {
	halfMs, ninetyPercentMs, lastMs float64
	// lastNode is the node that was last most often, in lastShare of the rounds or blocks.
	lastNode  string
	lastShare float64
}

// listSpreads covers the blocks, and the rounds of one runtime.
func listSpreads(snapshots []*timeline.Snapshot, runtime string) []*spread {
	roundStarts, blockStarts := map[uint64]timeline.Timestamp{}, map[uint64]timeline.Timestamp{}
	executed := &spread{"Voters have executed a round, from its start", roundStarts, map[uint64][]finish{}}
	committed := &spread{"Validators have stored a block, from the first one", blockStarts, map[uint64][]finish{}}
	finalized := &spread{"Hosts have finalized a round, from its start", roundStarts, map[uint64][]finish{}}
	for _, snapshot := range snapshots {
		for _, block := range snapshot.Blocks {
			blockStarts[block.Height] = min(block.CommittedAt, cmp.Or(blockStarts[block.Height], block.CommittedAt))
			committed.addFinish(block.Height, snapshot.Node, block.CommittedAt)
		}
		for _, round := range snapshot.Runtimes[runtime].Rounds {
			if round.IsProposer {
				roundStarts[round.Number] = round.StartedAt
			}
			executed.addFinish(round.Number, snapshot.Node, round.ExecutedAt)
			finalized.addFinish(round.Number, snapshot.Node, round.FinalizedAt)
		}
	}
	return []*spread{executed, committed, finalized}
}

// addFinish ignores an unknown time.
func (s *spread) addFinish(number uint64, node string, time timeline.Timestamp) {
	if time != 0 {
		s.finishes[number] = append(s.finishes[number], finish{node, time})
	}
}

func (s *spread) summarize() (summary spreadSummary) {
	delaysMs, lastCounts := map[int][]float64{}, map[string]int{}
	for number, finishes := range s.finishes {
		if s.starts[number] == 0 {
			continue
		}
		slices.SortFunc(finishes, func(a, b finish) int { return cmp.Compare(a.time, b.time) })
		for _, percent := range []int{50, 90, 100} {
			delaysMs[percent] = append(delaysMs[percent], float64(getQuantile(finishes, percent).time-s.starts[number])/1000)
		}
		last := getQuantile(finishes, 100).node
		if lastCounts[last]++; lastCounts[last] > lastCounts[summary.lastNode] {
			summary.lastNode = last
		}
	}
	if len(lastCounts) > 0 {
		findMedian := func(percent int) float64 { return getQuantile(slices.Sorted(slices.Values(delaysMs[percent])), 50) }
		summary.halfMs, summary.ninetyPercentMs, summary.lastMs = findMedian(50), findMedian(90), findMedian(100)
		summary.lastShare = float64(lastCounts[summary.lastNode]) / float64(len(delaysMs[100]))
	}
	return summary
}
