package bulk

import (
	"slices"
)

// overlap is what an earlier file has in common with the checked one.
type overlap struct {
	*indexEntry
	// keylessHashes holds the shared lines without an idempotency_key, as often as the earlier file has them.
	keylessHashes []uint64
	// keyedHashes holds the shared lines with an idempotency_key.
	keyedHashes []uint64
}

// overlapList keeps the order of the index, the newest first.
type overlapList []overlap

// findOverlaps compares every line of a file with every line of the entries.
func (i fileIndex) findOverlaps(entries []*indexEntry, file fileSummary) (overlaps overlapList, err error) {
	for _, earlier := range entries {
		hashes, err := i.readHashes(earlier)
		if err != nil {
			return nil, err
		}
		found := overlap{earlier, filterHashes(hashes, file.keylessHashes), filterHashes(file.keyedHashes, hashes)}
		if len(found.keylessHashes) > 0 || len(found.keyedHashes) > 0 {
			overlaps = append(overlaps, found)
		}
	}
	return overlaps, nil
}

func (l overlapList) filterOverlaps(isIncluded func(overlap) bool) overlapList {
	return slices.DeleteFunc(slices.Clone(l), func(o overlap) bool { return !isIncluded(o) })
}

func (l overlapList) filterKeyless() overlapList {
	return l.filterOverlaps(func(o overlap) bool { return len(o.keylessHashes) > 0 })
}

func (l overlapList) filterRun(runID string) overlapList {
	return l.filterOverlaps(func(o overlap) bool { return o.RunID == runID })
}

// mergeHashes returns the union of all keylessHashes.
func (l overlapList) mergeHashes() []uint64 {
	switch len(l) {
	case 0:
		return nil
	case 1:
		return l[0].keylessHashes
	}
	return computeUnion(l[:len(l)/2].mergeHashes(), l[len(l)/2:].mergeHashes())
}

// findLargest returns the newest of the overlaps with the most keylessHashes. The list must not be empty.
func (l overlapList) findLargest() overlap {
	return slices.MaxFunc(l, func(a, b overlap) int { return len(a.keylessHashes) - len(b.keylessHashes) })
}

// listCoveringRuns returns the IDs of the runs that have every keyless line of the list, the newest first.
func (l overlapList) listCoveringRuns() (runIDs []string) {
	hashCount := countDistinctHashes(l.mergeHashes())
	isVisited := map[string]bool{}
	for _, o := range l {
		if !isVisited[o.RunID] && countDistinctHashes(l.filterRun(o.RunID).mergeHashes()) == hashCount {
			runIDs = append(runIDs, o.RunID)
		}
		isVisited[o.RunID] = true
	}
	return runIDs
}
