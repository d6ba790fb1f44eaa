package engine

import (
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// maxPartitions bounds the cores that a runtime takes from the node's others.
	maxPartitions = 4
	// A partition of these sizes takes about a millisecond.
	minBuiltinPartitionSize, minWasmPartitionSize = 96, 32
	// maxPredictedKeys keeps a partition's keys far below maxPipeMessageBytes.
	maxPredictedKeys = maxAnswerBytes / protocol.MaxKeyBytes
)

type predictedKey struct {
	key               []byte
	isRead, isWritten bool
	// firstIndex is the first transaction that uses the key.
	firstIndex int
	isListed   [maxPartitions]bool
}

// access is the predicted use of a key by a transaction.
type access struct{ transactionIndex, keyIndex int }

func predictAccesses(predictor *keyPredictor, transactions []*protocol.Transaction) ([]predictedKey, []access) {
	const expectedKeyBytes = 40
	capacity := 2 * len(transactions)
	keys, accesses := make([]predictedKey, 0, capacity), make([]access, 0, 2*capacity)
	keyIndexes, buffer := make(map[string]int, capacity), make([]byte, 0, capacity*expectedKeyBytes)
	for index, transaction := range transactions {
		for _, template := range predictor.listTemplates(transaction.Body) {
			extended := predictor.appendKey(buffer, template.parts)
			key := slices.Clip(extended[len(buffer):])
			buffer = extended[:len(buffer)]
			keyIndex, found := keyIndexes[string(key)]
			if !found {
				if len(key) > protocol.MaxKeyBytes || len(keys) == maxPredictedKeys {
					continue
				}
				keyIndex, buffer = len(keys), extended
				keyIndexes[viewString(key)], keys = keyIndex, append(keys, predictedKey{key: key, firstIndex: index})
			}
			used := &keys[keyIndex]
			used.isRead, used.isWritten = used.isRead || template.readCount > 0, used.isWritten || template.writeCount > 0
			accesses = append(accesses, access{index, keyIndex})
		}
	}
	return keys, accesses
}

// planPartitions divides transactions into 1 to maxCount partitions of similar size, so that no key
// which one is predicted to write is predicted for another.
func planPartitions(predictor *keyPredictor, transactions []*protocol.Transaction, maxCount int) []*partition {
	keys, accesses := predictAccesses(predictor, transactions)
	groups := newDisjointSets(len(transactions))
	for _, used := range accesses {
		if key := &keys[used.keyIndex]; key.isWritten {
			groups.mergeSets(key.firstIndex, used.transactionIndex)
		}
	}
	assignment, count := groups.packSets(maxCount)
	partitions := make([]*partition, count)
	for index := range partitions {
		partitions[index] = &partition{}
	}
	for index, partitionIndex := range assignment {
		partitions[partitionIndex].indexes = append(partitions[partitionIndex].indexes, index)
	}
	for _, used := range accesses {
		if key, index := &keys[used.keyIndex], assignment[used.transactionIndex]; key.isRead && !key.isListed[index] {
			key.isListed[index], partitions[index].readKeys = true, append(partitions[index].readKeys, key.key)
		}
	}
	return partitions
}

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
	roots := make([]int, 0, len(s))
	for element, parent := range s {
		if parent < 0 {
			roots = append(roots, element)
		}
	}
	slices.SortFunc(roots, func(left, right int) int { return s[left] - s[right] })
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
