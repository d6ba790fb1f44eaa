package bulk

import (
	"encoding/binary"
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

// digest identifies a multiset of calls, as the sum of their keyed hashes.
type digest [2]uint64

func (d *digest) addCall(callHash protocol.Hash) {
	d[0] += binary.BigEndian.Uint64(callHash[0:])
	d[1] += binary.BigEndian.Uint64(callHash[8:])
}

// computeLineHash returns what the index stores of a call. A collision can cause a refusal, but hides no line.
func computeLineHash(callHash protocol.Hash) uint64 { return binary.BigEndian.Uint64(callHash[16:]) }

// The functions below take and return multisets of line hashes, as ascending slices.

func countOccurrences(hashes []uint64, hash uint64) int {
	startIndex, _ := slices.BinarySearch(hashes, hash)
	count, _ := slices.BinarySearchFunc(hashes[startIndex:], hash, func(element, target uint64) int {
		if element == target {
			return -1
		}
		return 1
	})
	return count
}

// filterHashes returns the elements of hashes that occur in filter, as often as hashes has them.
func filterHashes(hashes, filter []uint64) (shared []uint64) {
	for len(hashes) > 0 && len(filter) > 0 {
		switch {
		case hashes[0] < filter[0]:
			index, _ := slices.BinarySearch(hashes, filter[0])
			hashes = hashes[index:]
		case hashes[0] > filter[0]:
			index, _ := slices.BinarySearch(filter, hashes[0])
			filter = filter[index:]
		default:
			shared = append(shared, hashes[0])
			hashes = hashes[1:]
		}
	}
	return shared
}

// computeUnion returns each hash as often as the argument with more of it has it.
func computeUnion(first, second []uint64) (union []uint64) {
	for len(first) > 0 && len(second) > 0 {
		hash := min(first[0], second[0])
		union = append(union, hash)
		if first[0] == hash {
			first = first[1:]
		}
		if second[0] == hash {
			second = second[1:]
		}
	}
	return slices.Concat(union, first, second)
}

func countDistinctHashes(hashes []uint64) int { return len(slices.Compact(slices.Clone(hashes))) }
