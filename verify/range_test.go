package verify

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/trie"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var (
	rangeTestChain  = protocol.NewChain("test")
	rangeTestHasher = trie.NewHasher(rangeTestChain)
	rangeTestRows   = []*pb.Row{
		{Key: []byte("b"), Value: []byte("0")},
		{Key: []byte("b\x00"), Value: []byte("1")},
		{Key: []byte("ba")},
		{Key: []byte("d"), Value: []byte("3")},
		{Key: []byte("d\x00\x00"), Value: []byte("4")},
		{Key: []byte("f"), Value: []byte("5")},
	}
)

// enumerateRangeProofs returns the hash of a tree over rows, and every encoding that has that
// hash: all that a lying prover can send without a hash collision.
func enumerateRangeProofs(rows []*pb.Row) (hash protocol.Hash, proofs []*pb.RangeProof) {
	if len(rows) == 1 {
		key, valueHash := rows[0].Key, rangeTestHasher.HashValue(rows[0].Value)
		hash = rangeTestHasher.HashLeaf(key, valueHash)
		proofs = []*pb.RangeProof{
			{Rows: rows, Trie: []byte{trie.TagRow}},
			{Trie: slices.Concat([]byte{trie.TagNeighbor, 0, byte(len(key))}, key, valueHash[:])},
		}
	} else {
		leftHash, leftProofs := enumerateRangeProofs(rows[:len(rows)/2])
		rightHash, rightProofs := enumerateRangeProofs(rows[len(rows)/2:])
		hash = rangeTestHasher.HashBranch(leftHash, rightHash)
		for _, left := range leftProofs {
			for _, right := range rightProofs {
				proofs = append(proofs, &pb.RangeProof{
					Rows: slices.Concat(left.Rows, right.Rows),
					Trie: slices.Concat([]byte{trie.TagBranch}, left.Trie, right.Trie),
				})
			}
		}
	}
	return hash, append(proofs, &pb.RangeProof{Trie: append([]byte{trie.TagPruned}, hash[:]...)})
}

// checkRangeSoundness fails the test if CheckRange accepts a false claim about rangeTestRows. It
// reports whether the proof is accepted as complete.
func checkRangeSoundness(t *testing.T, top protocol.Hash, keys protocol.KeyRange, proof *pb.RangeProof) bool {
	root := rangeTestHasher.HashRoot(top)
	complete, err := CheckRange(rangeTestChain, root[:], keys, proof)
	if err != nil {
		return false
	}
	expected := slices.DeleteFunc(slices.Clone(rangeTestRows), func(row *pb.Row) bool { return !keys.Contains(row.Key) })
	if !complete {
		require.NotEmpty(t, proof.Rows)
		expected = expected[:min(len(expected), len(proof.Rows))]
	}
	require.True(t, proto.Equal(&pb.RangeProof{Rows: expected}, &pb.RangeProof{Rows: proof.Rows}), "keys=%q proof=%v", keys, proof)
	return complete
}

func TestCheckRangeAcceptsNoOmissionUnderTheTrueRoot(t *testing.T) {
	top, proofs := enumerateRangeProofs(rangeTestRows)
	// Only the empty proof answers an empty range, and it must answer no other.
	proofs = append(proofs, &pb.RangeProof{})
	bounds := []string{"", "a", "b", "b\x00", "b\x00\x00", "b\x01", "ba", "c", "d", "d\x00", "d\x00\x00", "e\x00", "f", "f\x00", "g"}
	for _, start := range bounds {
		for _, end := range bounds {
			keys, completeCount := protocol.KeyRange{Start: []byte(start), End: []byte(end)}, 0
			for _, proof := range proofs {
				if checkRangeSoundness(t, top, keys, proof) {
					completeCount++
				}
			}
			require.Positive(t, completeCount, "keys=%q", keys)
		}
	}
}

func TestCheckRangeAcceptsEmptyProofForEmptyStateOrRange(t *testing.T) {
	emptyRoot := rangeTestHasher.HashEmptyRoot()
	complete, err := CheckRange(rangeTestChain, emptyRoot[:], protocol.KeyRange{}, nil)
	require.NoError(t, err)
	require.True(t, complete)

	_, err = CheckRange(protocol.NewChain("other"), emptyRoot[:], protocol.KeyRange{}, nil)
	require.ErrorContains(t, err, "differs from root")

	complete, err = CheckRange(rangeTestChain, make([]byte, protocol.HashSize), protocol.KeyRange{Start: []byte("b"), End: []byte("a")}, nil)
	require.NoError(t, err)
	require.True(t, complete)
}

func TestCheckRangeBoundsItsWork(t *testing.T) {
	pruned := append([]byte{trie.TagPruned}, make([]byte, protocol.HashSize)...)
	for expectedError, proof := range map[string]*pb.RangeProof{
		"max_depth":                {Trie: bytes.Repeat([]byte{trie.TagBranch}, protocol.MaxPeerMessageBytes)},
		"opens no leaf":            {Trie: slices.Concat([]byte{trie.TagBranch}, pruned, pruned)},
		"neighbor key_bytes=65535": {Trie: []byte{trie.TagNeighbor, 0xff, 0xff}},
		"max_key_bytes":            {Rows: []*pb.Row{{Key: make([]byte, protocol.MaxKeyBytes+1)}}},
		"max_value_bytes":          {Rows: []*pb.Row{{Value: make([]byte, protocol.MaxValueBytes+1)}}},
		"not above the previous":   {Rows: []*pb.Row{nil, nil}},
	} {
		_, err := CheckRange(rangeTestChain, nil, protocol.KeyRange{}, proof)
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzCheckRange(f *testing.F) {
	top, proofs := enumerateRangeProofs(rangeTestRows)
	root := rangeTestHasher.HashRoot(top)
	for _, keys := range []protocol.KeyRange{{}, protocol.NewPointRange([]byte("c")), protocol.NewPrefixRange([]byte("d"))} {
		for _, proof := range proofs {
			if _, err := CheckRange(rangeTestChain, root[:], keys, proof); err == nil {
				encoded, err := proto.Marshal(proof)
				require.NoError(f, err)
				f.Add(keys.Start, keys.End, encoded)
			}
		}
	}
	f.Fuzz(func(t *testing.T, start, end, encoded []byte) {
		proof := &pb.RangeProof{}
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, proof) == nil {
			checkRangeSoundness(t, top, protocol.KeyRange{Start: start, End: end}, proof)
		}
	})
}
