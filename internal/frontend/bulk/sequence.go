package bulk

import (
	"slices"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// windowCalls is the number of consecutive calls in a window.
	windowCalls = 8
	// minSequenceCalls is the length from which a sequence contains an aligned window at any offset.
	minSequenceCalls = 2*windowCalls - 1
)

// sequenceHasher computes the hashes that detect consecutive calls shared by two files. The stored hashes of
// one file intersect the lookup hashes of another if the files share minSequenceCalls consecutive calls, or if
// a suffix of either is a prefix of the other.
//
// As in rsync, a file stores only its aligned windows, and looks up the window at every offset. The hash of a
// sequence is the sum of its samples, which are keyed hashes.
type sequenceHasher struct {
	// prefixSums[i] is the hash of the first i+1 calls.
	prefixSums []uint64
}

func (h *sequenceHasher) addCall(callHash protocol.Hash) {
	h.prefixSums = append(h.prefixSums, h.hashPrefix(len(h.prefixSums))+computeSample(callHash))
}

func (h *sequenceHasher) hashPrefix(callCount int) uint64 {
	if callCount == 0 {
		return 0
	}
	return h.prefixSums[callCount-1]
}

// computeStoredHashes returns the hashes for the index, ascending.
func (h *sequenceHasher) computeStoredHashes() []uint64 { return h.computeHashes(windowCalls, 1, 2) }

// computeLookupHashes returns the hashes to look up in the index, ascending. Its tags are swapped, so that a
// prefix matches only a stored suffix: a short header that two files have in common is no overlap.
func (h *sequenceHasher) computeLookupHashes() []uint64 { return h.computeHashes(1, 2, 1) }

// computeHashes hashes the windows at the multiples of stride, and the prefixes and suffixes that are shorter
// than minSequenceCalls, to which it adds prefixTag and suffixTag.
func (h *sequenceHasher) computeHashes(stride int, prefixTag, suffixTag uint64) []uint64 {
	callCount := len(h.prefixSums)
	hashes := make([]uint64, 0, callCount/stride+2*minSequenceCalls)
	for offset := 0; offset+windowCalls <= callCount; offset += stride {
		hashes = append(hashes, h.hashPrefix(offset+windowCalls)-h.hashPrefix(offset))
	}
	for length := 1; length < minSequenceCalls && length <= callCount; length++ {
		suffixHash := h.hashPrefix(callCount) - h.hashPrefix(callCount-length)
		hashes = append(hashes, h.hashPrefix(length)+prefixTag, suffixHash+suffixTag)
	}
	slices.Sort(hashes)
	return hashes
}

// hasCommonHash reports whether two ascending slices intersect.
func hasCommonHash(first, second []uint64) bool {
	if len(first) > len(second) {
		return hasCommonHash(second, first)
	}
	return slices.ContainsFunc(first, newMembershipTest(second))
}
