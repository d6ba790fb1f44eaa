package execution

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	"github.com/maren-ledger/maren/protocol"
)

// countingState counts its scans and the rows that they visit.
type countingState struct {
	store.Reader
	stepCount int
}

func (s *countingState) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	s.stepCount++
	return s.Reader.Scan(keys, func(key, value []byte) bool {
		s.stepCount++
		return visit(key, value)
	})
}

func TestSeeksPassEachDeletedRowOnce(t *testing.T) {
	const rowCount = 2000
	encodeKey := func(index int) []byte { return fmt.Appendf(nil, "a%05d", index) }
	for name, getIndexes := range map[string]func(step int) (deleted, start int){
		"queue":      func(step int) (int, int) { return step, 0 },
		"descending": func(step int) (int, int) { return rowCount - step, rowCount - step },
		"scattered":  func(step int) (int, int) { return step * 7 % rowCount, step * 13 % rowCount },
	} {
		rows := store.NewBuffer(storetest.NewMap())
		for index := range rowCount {
			rows.Set(encodeKey(index), nil)
		}
		base := &countingState{Reader: rows}
		var set writeSet
		set.reset(base)
		for step := range 2 * rowCount {
			deleted, start := getIndexes(step % rowCount)
			set.deleteRow(encodeKey(deleted))
			require.NoError(t, set.Scan(protocol.KeyRange{Start: encodeKey(start)}, func(_, _ []byte) bool { return false }))
		}
		require.Less(t, base.stepCount, 8*rowCount, name)
	}
}

func TestWriteSetScansAsABufferDoes(t *testing.T) {
	keys := rapid.Map(rapid.StringMatching(`[\x00ab]{1,3}`), func(key string) []byte { return []byte(key) })
	rapid.Check(t, func(t *rapid.T) {
		base := store.NewBuffer(storetest.NewMap())
		for _, key := range rapid.SliceOfN(keys, 10, 40).Draw(t, "base") {
			base.Set(key, []byte("base"))
		}
		var set writeSet
		set.reset(base)
		expected := store.NewBuffer(base)
		for step := range 100 {
			key := keys.Draw(t, "key")
			if rapid.IntRange(0, 3).Draw(t, "kind") == 3 {
				set.setRow(key, []byte{byte(step)})
				expected.Set(key, []byte{byte(step)})
			} else {
				set.deleteRow(key)
				expected.Delete(key)
			}
			scanned := protocol.KeyRange{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}
			expectedPage, err := readPage(expected, scanned)
			require.NoError(t, err)
			page, err := readPage(&set, scanned)
			require.NoError(t, err)
			require.Equal(t, protocol.Marshal(expectedPage), protocol.Marshal(page))
		}
	})
}
