//go:build !purego

package edbatch

import (
	"math/bits"
	"sync"
)

const (
	// addendCount is the number of table entries whose sum is one signature's R.
	addendCount = keyDigitCount + baseDigitCount
	// prefetchSteps is the number of additions that hide the latency of memory.
	prefetchSteps = 4
)

// candidate is a well-formed entry whose key has a table.
type candidate struct {
	entryIndex int
	table      *pointTable
}

// recomputation computes [s]B - [k]A for groups of 1, 2, 4 or 8 signatures. Signature i of a group of n takes the
// lanes i, i+n, and so on, so that no lane is idle.
type recomputation struct {
	calculator
	gathered     affineAddends
	sources      [addendCount][laneCount]*affineAddend
	negatedLanes [addendCount]laneSet
	candidates   []candidate
	// nonces holds the result of each group.
	nonces []points
}

var recomputations = sync.Pool{New: func() any { return new(recomputation) }}

// confirmInVectors is confirmByTables with AVX-512 IFMA.
func confirmInVectors(entries []Entry, verdicts []bool) {
	r := recomputations.Get().(*recomputation)
	defer recomputations.Put(r)
	r.candidates, r.nonces = r.candidates[:0], r.nonces[:0]
	for index, entry := range entries {
		if table := vectorTables.findKeyTable(entry); table != nil {
			r.candidates = append(r.candidates, candidate{entryIndex: index, table: table})
		}
	}
	if len(r.candidates) == 0 {
		return
	}
	for _, group := range r.iterateGroups {
		for slot, member := range group {
			r.selectAddends(entries[member.entryIndex], member.table, slot, len(group))
		}
		r.nonces = append(r.nonces, *identity)
		r.sumAddends(&r.nonces[len(r.nonces)-1], len(group))
	}
	r.normalizePoints(r.nonces)
	for groupIndex, group := range r.iterateGroups {
		for slot, member := range group {
			encoded := (*[pointSize]byte)(entries[member.entryIndex].Signature)
			verdicts[member.entryIndex] = r.nonces[groupIndex].hasEncoding(slot, encoded)
		}
	}
}

func (r *recomputation) iterateGroups(yield func(groupIndex int, group []candidate) bool) {
	for groupIndex, rest := 0, r.candidates; len(rest) > 0; groupIndex++ {
		size := min(laneCount, 1<<(bits.Len(uint(len(rest)))-1))
		if !yield(groupIndex, rest[:size]) {
			return
		}
		rest = rest[size:]
	}
}

func (r *recomputation) selectAddends(entry Entry, table *pointTable, slot, groupSize int) {
	keyDigits, baseDigits := computeDigits(entry)
	index := uint(slot)
	selectDigits := func(table *pointTable, digits []int8, sign int) {
		for position, digit := range digits {
			// The signs are random, so a branch on them would be mispredicted.
			value := sign * int(digit)
			signMask := value >> 8
			step, lane := index/laneCount, index%laneCount
			r.sources[step][lane] = table.getMultiple(position, (value^signMask)-signMask)
			r.negatedLanes[step] |= laneSet(signMask) & (1 << lane)
			index += uint(groupSize)
		}
	}
	selectDigits(table, keyDigits[:], -1)
	selectDigits(vectorTables.getBaseTable(), baseDigits[:], 1)
}

// sumAddends adds the selected addends of each signature to its first lane of total, and resets the selection.
func (r *recomputation) sumAddends(total *points, groupSize int) {
	stepCount := addendCount * groupSize / laneCount
	for step := -prefetchSteps; step < stepCount; step++ {
		if step+prefetchSteps < stepCount {
			prefetchAddends(&r.sources[step+prefetchSteps])
		}
		if step >= 0 {
			gatherAddends(&r.gathered, &r.sources[step], r.negatedLanes[step])
			addAffinePoints(&r.calculator, total, total, &r.gathered)
		}
	}
	clear(r.negatedLanes[:stepCount])
	r.combineLanes(total, groupSize)
}
