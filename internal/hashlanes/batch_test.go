package hashlanes

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type hash [sha256.Size]byte

func newBatches() map[string]*Batch[hash] {
	return map[string]*Batch[hash]{
		"default": {}, "lanes": {avoidsPairs: true}, "pairs": {avoidsLanes: true}, "portable": {avoidsLanes: true, avoidsPairs: true},
	}
}

func TestBatchMatchesStandardLibrary(t *testing.T) {
	for name, batch := range newBatches() {
		t.Run(name, func(t *testing.T) {
			source := rand.NewChaCha8([32]byte{})
			random := rand.New(source)
			// Narrow size ranges fill the lanes, and the wide ones cover every padding and the scalar path.
			for round := range 600 {
				actual := make([]hash, round%50)
				batch.Hashes = actual
				expected := make([]hash, len(actual))
				for index := range actual {
					input := make([]byte, 2*sha256.Size+round+random.IntN(1+round%7))
					_, _ = source.Read(input)
					tag, second := (*hash)(input), input[2*sha256.Size:]
					if round%2 == 0 {
						actual[index] = hash(input[sha256.Size:])
						expected[index] = sha256.Sum256(input)
						batch.AddMessage(int32(index), tag, &actual[index], second)
					} else {
						expected[index] = sha256.Sum256(slices.Concat(tag[:], second))
						batch.AddMessage(int32(index), tag, nil, second)
					}
					clear(input)
				}
				batch.Flush()
				require.Equal(t, expected, actual, "round=%d", round)
			}
		})
	}
}

func TestEveryMessageSizeMatchesStandardLibraryInEveryLane(t *testing.T) {
	for name, batch := range newBatches() {
		source := rand.NewChaCha8([32]byte{})
		batch.Hashes = make([]hash, laneCount+1)
		for size := sha256.Size; size <= (maxLaneBlocks+1)*blockBytes; size++ {
			for _, messageCount := range []int{1, 2, 3, maxPairedCount, maxPairedCount + 1, laneCount, laneCount + 1} {
				expected := make([]hash, messageCount)
				for index := range expected {
					message := make([]byte, size)
					_, _ = source.Read(message)
					batch.AddMessage(int32(index), (*hash)(message), nil, message[sha256.Size:])
					expected[index] = sha256.Sum256(message)
				}
				batch.Flush()
				require.True(t, slices.Equal(expected, batch.Hashes[:messageCount]), "path=%s size=%d message_count=%d", name, size, messageCount)
			}
		}
	}
}

func BenchmarkBranchHash(b *testing.B) {
	for name, batch := range newBatches() {
		b.Run(name, func(b *testing.B) {
			var tag, child hash
			batch.Hashes = make([]hash, 1)
			for b.Loop() {
				batch.AddMessage(0, &tag, &child, child[:])
			}
		})
	}
}
