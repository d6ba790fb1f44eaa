package store

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/storage/trie"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func proveRange(t require.TestingT, v *Version, keys protocol.KeyRange, maxRows int) (proof *pb.RangeProof, complete bool) {
	proof, err := v.Prove(keys, maxRows, math.MaxInt)
	require.NoError(t, err)
	complete, err = checkProof(v, keys, proof)
	require.NoError(t, err)
	return proof, complete
}

func TestAlteredProofIsRejected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state := drawModel(t)
		v, keys := commitLog(t, openStore(t, drawOptions(t, nil)), state.buildLog()), state.drawRange(t)
		proof, _ := proveRange(t, v, keys, rapid.IntRange(1, 12).Draw(t, "max_rows"))
		requireRejected := func(rows []*pb.Row, encodedTrie []byte) {
			_, err := checkProof(v, keys, &pb.RangeProof{Rows: rows, Trie: encodedTrie})
			require.Error(t, err)
		}
		replaceRows := func(start, end int, rows ...*pb.Row) []*pb.Row {
			return slices.Replace(slices.Clone(proof.Rows), start, end, rows...)
		}

		added := &pb.Row{Key: state.drawKey(t), Value: valueGenerator.Draw(t, "value")}
		requireRejected(replaceRows(0, 0, added), proof.Trie)
		for index, row := range proof.Rows {
			requireRejected(replaceRows(index, index+1), proof.Trie)
			requireRejected(replaceRows(index, index+1, row, added), proof.Trie)
			requireRejected(replaceRows(index, index+1, &pb.Row{Key: append(row.Key, 0), Value: row.Value}), proof.Trie)
			requireRejected(replaceRows(index, index+1, &pb.Row{Key: row.Key, Value: append(row.Value, 0)}), proof.Trie)
		}

		mask := rapid.ByteMin(1).Draw(t, "mask")
		requireRejected(proof.Rows, append(slices.Clone(proof.Trie), mask))
		for index := range proof.Trie {
			altered := slices.Clone(proof.Trie)
			altered[index] ^= mask
			requireRejected(proof.Rows, altered)
			requireRejected(proof.Rows, proof.Trie[:index])
		}
	})
}

func TestProofRevealsNoValueOutsideRange(t *testing.T) {
	state := buildNumberedModel("row/", 200)
	v := commitLog(t, openStore(t, Options{}), state.buildLog())
	for _, keys := range []protocol.KeyRange{
		protocol.NewPointRange([]byte("row/00100")),
		protocol.NewPointRange([]byte("row/00100-absent")),
		protocol.NewPrefixRange([]byte("row/0007")),
	} {
		proof, _ := proveRange(t, v, keys, len(state))
		encoded, err := proto.Marshal(proof)
		require.NoError(t, err)
		for key, value := range state {
			require.Equal(t, keys.Contains([]byte(key)), bytes.Contains(encoded, []byte(value)), "key=%s", key)
		}
	}
}

func TestRetainedVersionServesAllChunksWhileItsRowsAreDeleted(t *testing.T) {
	s, state := openStore(t, Options{PageCacheBytes: 1}), buildNumberedModel("row/", 1000)
	checkpoint := commitLog(t, s, state.buildLog()).Retain()

	var rows []modelRow
	for keys, complete := (protocol.KeyRange{}), false; !complete; {
		log := buildNumberedModel("row/0", len(rows)).buildLog()
		log.DeletedPrefixes = [][]byte{[]byte("row/")}
		commitLog(t, s, log)
		rewriteAllFiles(t, s)

		var chunk *pb.RangeProof
		chunk, complete = proveRange(t, checkpoint, keys, 90)
		rows = append(rows, listProofRows(chunk)...)
		keys.Start = []byte(rows[len(rows)-1].key + "\x00")
	}
	require.Equal(t, state.listRows(protocol.KeyRange{}), rows)
}

func TestDeepestTrieIsProvable(t *testing.T) {
	deepestKey := make([]byte, protocol.MaxKeyBytes)
	state := model{string(deepestKey): "deepest"}
	for keyBytes := range protocol.MaxKeyBytes {
		state[string(deepestKey[:keyBytes])] = ""
		for shift := range 8 {
			state[string(append(make([]byte, keyBytes), 1<<shift))] = ""
		}
	}
	v := commitLog(t, openStore(t, Options{}), state.buildLog())

	proof, complete := proveRange(t, v, protocol.NewPointRange(deepestKey), 1)
	require.True(t, complete)
	// Each level is a branch tag and a pruned sibling.
	require.Len(t, proof.Trie, trie.MaxDepth*(2+protocol.HashSize)+1)
}

// A long run takes the pages between its edges without their hashes, and each limit can end it in any of them.
func TestLongRunOfStoredPagesIsProvedAtEveryLimit(t *testing.T) {
	const rowCount = 200
	expected, fs := buildNumberedModel("row/", rowCount), vfs.NewMem()
	keys := slices.Sorted(maps.Keys(expected))
	for index, key := range keys {
		expected[key] = strings.Repeat("v", 1+index%7)
	}
	expected[keys[rowCount/2]] = strings.Repeat("v", maxInlineValueBytes+1)
	s := openStore(t, Options{FS: fs})
	commitLog(t, s, expected.buildLog())
	closeStore(t, s)
	requireRows := func(expectedCount int, end string, maxRows, maxBytes int) {
		// An earlier proof would have left hashed pages in the cache.
		reopened := openStore(t, Options{FS: fs})
		defer closeStore(t, reopened)
		v := reopened.AcquireLatest()
		defer v.Release()
		proved := protocol.KeyRange{End: []byte(end)}
		proof, err := v.Prove(proved, maxRows, maxBytes)
		require.NoError(t, err)
		_, err = checkProof(v, proved, proof)
		require.NoError(t, err)
		require.Len(t, proof.Rows, expectedCount)
	}
	sizeBytes := 0
	for index, key := range keys {
		sizeBytes += len(key) + len(expected[key])
		requireRows(index+1, "", index+1, math.MaxInt)
		requireRows(index+1, "", rowCount, sizeBytes)
		requireRows(max(1, index), "", rowCount, sizeBytes-1)
		requireRows(index, key, rowCount, math.MaxInt)
		requireRows(index+1, key+"\x00", rowCount, math.MaxInt)
	}
}
