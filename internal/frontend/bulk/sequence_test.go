package bulk

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

func TestOverlappingFilesExecuteTheirSharedLinesOnce(t *testing.T) {
	for name, content := range map[string]string{
		"later export":       formatDistinctLines(380, 600),
		"earlier export":     formatDistinctLines(0, 203),
		"inclusive boundary": formatDistinctLines(399, 600),
		"interior sequence":  formatDistinctLines(0, 100) + formatDistinctLines(297, 312) + formatDistinctLines(400, 500),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mocknet.Options{})
			initialCount := f.CountExecutions("kv")
			f.writeFile("first.jsonl", formatDistinctLines(200, 400))
			f.submitAll(Detect)
			f.writeFile("second.jsonl", content)
			f.requireRefusal(Detect, "first.jsonl")
			f.submitAll(Resume)
			require.Equal(t, initialCount+400, f.CountExecutions("kv"))
		})
	}
}

func TestCommonHeaderAndTrailerAreNoOverlap(t *testing.T) {
	f := newFixture(t, mocknet.Options{})
	for name, body := range map[string]string{"a.jsonl": formatDistinctLines(10, 40), "b.jsonl": formatDistinctLines(40, 70)} {
		f.writeFile(name, formatDistinctLines(0, 3)+body+formatDistinctLines(3, 5))
		require.False(t, f.submitAll(Detect)[0].Replayed)
	}
}

func hashCallIndex(index int) protocol.Hash { return sha256.Sum256(fmt.Append(nil, index)) }

func addCallRange(hasher *sequenceHasher, startIndex, callCount int) {
	for offset := range callCount {
		hasher.addCall(hashCallIndex(startIndex + offset))
	}
}

func TestSharedSequenceIsDetectedAtEveryOffset(t *testing.T) {
	const callCount = 50
	var earlier sequenceHasher
	addCallRange(&earlier, 0, callCount)
	for sharedCount, expected := range map[int]bool{windowCalls - 1: false, minSequenceCalls: true} {
		for offset := range callCount - sharedCount + 1 {
			var later sequenceHasher
			addCallRange(&later, 100, 3)
			addCallRange(&later, offset, sharedCount)
			addCallRange(&later, 200, 3)
			require.Equal(t, expected, hasCommonHash(earlier.computeStoredHashes(), later.computeLookupHashes()), "offset=%d", offset)
		}
	}
}

func BenchmarkSequenceHashesOfAMillionCalls(b *testing.B) {
	var hasher sequenceHasher
	addCallRange(&hasher, 0, 1_000_000)
	for b.Loop() {
		hasher.computeStoredHashes()
		hasher.computeLookupHashes()
	}
}
