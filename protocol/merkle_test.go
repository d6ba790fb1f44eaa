package protocol_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestMerkleTreeAgreesWithRFC6962(t *testing.T) {
	hashBranch := func(left, right protocol.Hash) protocol.Hash {
		return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
	}
	var items [][]byte
	var leaves []protocol.Hash
	for item := range byte(70) {
		items, leaves = append(items, []byte{item}), append(leaves, sha256.Sum256([]byte{0, item}))
		tree := protocol.BuildMerkleTree(leaves, hashBranch)
		require.True(t, tree.Root().Equal(merkle.HashFromByteSlices(items)))
		for index, leaf := range leaves {
			root, err := protocol.ComputeMerkleRoot(leaf, tree.BuildPath(index), hashBranch)
			require.NoError(t, err)
			require.Equal(t, tree.Root(), root)
		}
	}
}

func FuzzCheckOutcomePath(f *testing.F) {
	outcomes := [][]byte{{0}, {1}, {2}, {3}, {4}}
	tree := testChain.BuildOutcomeTree(outcomes)
	root := tree.Root()
	for index, outcome := range outcomes {
		path := tree.BuildPath(index)
		f.Add(outcome, path.Index, path.LeafCount, path.Siblings)
		f.Add(outcome, path.Index+1, path.LeafCount, path.Siblings)
		f.Add(outcome, path.Index, path.LeafCount+1, path.Siblings)
		f.Add(outcome, path.Index, path.LeafCount, path.Siblings[1:])
		f.Add(outcome, path.Index, path.LeafCount, slices.Concat(path.Siblings, []byte{0}))
	}
	f.Fuzz(func(t *testing.T, outcome []byte, index, leafCount uint32, siblings []byte) {
		err := testChain.CheckOutcomePath(&pb.RoundOutput{OutcomesRoot: root[:], OutcomeCount: 5}, outcome, &pb.MerklePath{Index: index, LeafCount: leafCount, Siblings: siblings})
		isGenuine := index < 5 && leafCount == 5 && slices.Equal(outcome, outcomes[index]) && slices.Equal(siblings, tree.BuildPath(int(index)).Siblings)
		require.Equal(t, isGenuine, err == nil)
	})
}
