package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// describeLastVote names the last node to finish the round's execution before the quorum, if any is known.
func (records roundRecords) describeLastVote(round mergedRound) string {
	quorumAt := cmp.Or(round.SubmittedAt, round.FinalizedAt)
	var description string
	var latest Timestamp
	for _, node := range slices.Sorted(maps.Keys(records)) {
		record := records[node]
		if record.ExecutedAt > latest && record.ExecutedAt <= quorumAt {
			latest = record.ExecutedAt
			description = fmt.Sprintf("last voter %s started after %d ms and took %d ms", node,
				measureInterval(round.StartedAt, record.StartedAt).Milliseconds(),
				measureInterval(record.StartedAt, record.ExecutedAt).Milliseconds())
		}
	}
	return description
}

// describeSlowestBlock names the height that took most of the commitment's wait, if any is known.
func (m *Merged) describeSlowestBlock(round mergedRound) string {
	submittedAt := cmp.Or(round.SubmittedAt, round.StartedAt)
	var slowest Block
	var longestWait time.Duration
	var blockCount int
	for height := round.Height; m.blocks[height] != nil; height-- {
		block := m.findMedianBlock(height)
		if block.CommittedAt <= submittedAt {
			break
		}
		blockCount++
		if wait := measureInterval(max(block.StartedAt, submittedAt), block.CommittedAt); wait >= longestWait {
			longestWait = wait
			slowest = *block
		}
	}
	if blockCount == 0 {
		return ""
	}
	// The proposal stage includes idle time before the submission.
	slowest.Proposal -= measureInterval(slowest.StartedAt, submittedAt)
	longest := findLongestSpan(slowest.listSpans())
	return fmt.Sprintf("slowest of %d blocks: height=%d proposer=%s consensus_rounds=%d %s=%d ms", blockCount,
		slowest.Height, slowest.Proposer, slowest.RoundCount, longest.stage, longest.duration.Milliseconds())
}

// findMedianBlock selects by commit time, since a minority of slow validators delays no receipt.
func (m *Merged) findMedianBlock(height uint64) *Block {
	blocks := slices.SortedFunc(maps.Values(m.blocks[height]), func(a, b *Block) int {
		return cmp.Compare(a.CommittedAt, b.CommittedAt)
	})
	return blocks[(len(blocks)-1)/2]
}
