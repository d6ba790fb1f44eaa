package execution

import "slices"

// disjointSets is a union-find structure. An entry is the element's parent, or for a root the negated
// size of its set.
type disjointSets []int

func newDisjointSets(elementCount int) disjointSets { return slices.Repeat([]int{-1}, elementCount) }

func (s disjointSets) findRoot(element int) int {
	for s[element] >= 0 {
		element = s[element]
	}
	return element
}

func (s disjointSets) mergeSets(first, second int) {
	larger, smaller := s.findRoot(first), s.findRoot(second)
	if s[larger] > s[smaller] {
		larger, smaller = smaller, larger
	}
	if larger != smaller {
		s[larger], s[smaller] = s[larger]+s[smaller], larger
	}
}

// packSets adds each set, the largest first, to the emptiest bin, and returns each element's bin. It uses
// fewer than maxCount bins if the largest set would make the others useless.
func (s disjointSets) packSets(maxCount int) (bins []int, count int) {
	bins = make([]int, len(s))
	if maxCount <= 1 {
		return bins, 1
	}
	// Most sets have one element, and need no sorting.
	var roots []int
	for element, parent := range s {
		if parent < -1 {
			roots = append(roots, element)
		}
	}
	slices.SortFunc(roots, func(left, right int) int { return s[left] - s[right] })
	roots = slices.Grow(roots, len(s))
	for element, parent := range s {
		if parent == -1 {
			roots = append(roots, element)
		}
	}
	largestSize := -s[roots[0]]
	sizes := make([]int, min(maxCount, (len(s)+largestSize-1)/largestSize))
	for _, root := range roots {
		bins[root] = slices.Index(sizes, slices.Min(sizes))
		sizes[bins[root]] -= s[root]
	}
	for element := range bins {
		bins[element] = bins[s.findRoot(element)]
	}
	return bins, len(sizes)
}
