package execution

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func buildSortedWrites(count int) []*pb.Write {
	writes := make([]*pb.Write, count)
	for index := range writes {
		writes[index] = &pb.Write{Key: fmt.Appendf(nil, "%05d", index)}
	}
	return writes
}

func TestMergeOrdersAllWritesAndFindsEachKeyWithTwoWriters(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, writeCount := range []int{0, 1, 2, 7, 60, 2 * minParallelWrites} {
		for partitionCount := 2; partitionCount <= maxPartitions; partitionCount++ {
			expected := buildSortedWrites(writeCount)
			partitions := make([]*partition, partitionCount)
			for index := range partitions {
				partitions[index] = &partition{result: &pb.ExecutionResult{}}
			}
			writerIndexes := make([]int, writeCount)
			for index, write := range expected {
				writerIndexes[index] = random.IntN(partitionCount)
				result := partitions[writerIndexes[index]].result
				result.Writes = append(result.Writes, write)
			}
			merged, isValid := mergeWrites(partitions)
			require.True(t, isValid)
			require.True(t, slices.Equal(expected, merged), "write_count=%d partition_count=%d", writeCount, partitionCount)

			for index := 0; index < writeCount; index += 1 + writeCount/100 {
				other := partitions[(writerIndexes[index]+1+random.IntN(partitionCount-1))%partitionCount].result
				original := other.Writes
				other.Writes = insertWrites(slices.Clone(original), []*pb.Write{expected[index]})
				_, isValid = mergeWrites(partitions)
				require.False(t, isValid, "write_count=%d partition_count=%d key_index=%d", writeCount, partitionCount, index)
				other.Writes = original
			}
		}
	}
}

func TestInsertWritesKeepsKeyOrderForEverySubset(t *testing.T) {
	const writeCount = 6
	expected := buildSortedWrites(writeCount)
	for addedMask := range 1 << writeCount {
		var sorted, added []*pb.Write
		for index, write := range expected {
			if addedMask>>index&1 == 1 {
				added = slices.Insert(added, 0, write)
			} else {
				sorted = append(sorted, write)
			}
		}
		require.True(t, slices.Equal(expected, insertWrites(sorted, added)), "added_mask=%b", addedMask)
	}
}
