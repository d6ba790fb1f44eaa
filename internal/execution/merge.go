package execution

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// minParallelWrites is the number of writes that take about half a millisecond to merge and check.
const minParallelWrites = 2048

// runTasks calls run with each index below count. It runs the first task itself, which thus waits for no thread to wake.
func runTasks(count int, isParallel bool, run func(index int)) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for index := count - 1; index >= 0; index-- {
		if isParallel && index > 0 {
			workers.Go(func() { run(index) })
		} else {
			run(index)
		}
	}
}

// mergeWrites returns the partitions' writes in key order, and whether they are those of serial execution.
func mergeWrites(partitions []*partition) (_ []*pb.Write, isValid bool) {
	if len(partitions) == 1 {
		return partitions[0].result.Writes, true
	}
	hasEndedEarly := func(p *partition) bool { return len(p.result.Outcomes) < len(p.indexes) }
	if sumUsage(partitions).hasReachedLimit() || haveReachedMessageShare(partitions) || slices.ContainsFunc(partitions, hasEndedEarly) {
		return nil, false
	}
	ranges, writes := splitByKey(partitions)
	isParallel := len(writes) >= minParallelWrites
	filters := make([]writeFilter, len(partitions))
	var hasConflict atomic.Bool
	runTasks(len(partitions), isParallel, func(index int) {
		filters[index] = newWriteFilter(partitions[index].result.Writes)
		if hasDuplicate := ranges[index].mergeInputs(); hasDuplicate {
			hasConflict.Store(true)
		}
	})
	runTasks(len(partitions), isParallel, func(index int) {
		if hasReadConflict(partitions[index], partitions, filters) {
			hasConflict.Store(true)
		}
	})
	return writes, !hasConflict.Load()
}

// writeRange holds each partition's writes in one range of keys, and the room for their merge.
type writeRange struct {
	inputs [maxPartitions][]*pb.Write
	output []*pb.Write
}

// splitByKey returns one range for each partition. Their outputs are consecutive parts of merged.
func splitByKey(partitions []*partition) (ranges []writeRange, merged []*pb.Write) {
	var remaining [maxPartitions][]*pb.Write
	var longest []*pb.Write
	count := 0
	for index, p := range partitions {
		remaining[index] = p.result.Writes
		count += len(p.result.Writes)
		if len(p.result.Writes) > len(longest) {
			longest = p.result.Writes
		}
	}
	// The spare capacity is for insertWrites.
	merged = make([]*pb.Write, count, count+count/16)
	ranges = make([]writeRange, len(partitions))
	start := 0
	for rangeIndex := range ranges {
		endIndex := len(longest) * (rangeIndex + 1) / len(ranges)
		end := start
		for index, writes := range remaining {
			length := len(writes)
			if endIndex < len(longest) {
				length, _ = searchWrites(writes, longest[endIndex].Key)
			}
			ranges[rangeIndex].inputs[index], remaining[index] = writes[:length], writes[length:]
			end += length
		}
		ranges[rangeIndex].output, start = merged[start:end], end
	}
	return ranges, merged
}

// mergeInputs fills the output, unless two inputs have the same key.
func (r writeRange) mergeInputs() (hasDuplicate bool) {
	for position := range r.output {
		lowest := -1
		for index, writes := range r.inputs {
			if len(writes) == 0 {
				continue
			}
			order := -1
			if lowest >= 0 {
				order = bytes.Compare(writes[0].Key, r.inputs[lowest][0].Key)
			}
			if order == 0 {
				return true
			} else if order < 0 {
				lowest = index
			}
		}
		r.output[position], r.inputs[lowest] = r.inputs[lowest][0], r.inputs[lowest][1:]
	}
	return false
}

// insertWrites adds writes of new keys, in any order, to sorted ones. It moves each sorted write once.
func insertWrites(sorted, added []*pb.Write) []*pb.Write {
	slices.SortFunc(added, compareWrites)
	end := len(sorted)
	sorted = append(sorted, added...)
	for addedIndex, write := range slices.Backward(added) {
		start, _ := searchWrites(sorted[:end], write.Key)
		copy(sorted[start+addedIndex+1:], sorted[start:end])
		sorted[start+addedIndex], end = write, start
	}
	return sorted
}
