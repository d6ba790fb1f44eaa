package execution

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestKeyTableMatchesAMapAcrossResets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table keyTable[int]
		for range 3 {
			table.reset(rapid.IntRange(0, 40).Draw(t, "expected_count"))
			expected := map[string]int{}
			for index, number := range rapid.SliceOfN(rapid.IntRange(0, 300), rapid.IntRange(0, 300).Draw(t, "count"), 300).Draw(t, "keys") {
				key := strconv.Itoa(number)
				require.Equal(t, expected[key], table.getValue([]byte(key)))
				entry, isNew := table.openEntry([]byte(key))
				require.Equal(t, expected[key] == 0, isNew)
				entry.value, expected[key] = index+1, index+1
			}
			actual := map[string]int{}
			for _, entry := range table.entries {
				actual[string(entry.key)] = entry.value
			}
			require.Equal(t, expected, actual)
			require.Len(t, table.entries, len(expected))
		}
	})
}
