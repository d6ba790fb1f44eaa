package protocol

import (
	"encoding/binary"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// HashAttestationLeaf returns what a seat of epoch confirms: that the query with the given hash has the
// encoded ScopedAnswer at the round of headerHash. The query's nonce keeps the leaf, which the paths of
// other readers show, from confirming a guess.
func (c *Chain) HashAttestationLeaf(epoch uint64, headerHash, queryHash Hash, answer []byte) Hash {
	answerHash := c.Hash(DomainScopedAnswer, answer)
	return c.Hash(DomainAttestationLeaf, binary.BigEndian.AppendUint64(nil, epoch), headerHash[:], queryHash[:], answerHash[:])
}

// BuildAttestationTree returns the tree of leaves, and the hash that a seat signs for all of them.
func (c *Chain) BuildAttestationTree(leaves []Hash) (tree *MerkleTree, signedHash Hash) {
	tree = BuildMerkleTree(leaves, c.hashAttestationBranch)
	root := tree.Root()
	return tree, c.Hash(DomainAttestation, root[:])
}

// HashAttestation returns the hash that a seat has signed if the untrusted path is that of leaf.
func (c *Chain) HashAttestation(leaf Hash, path *pb.MerklePath) (Hash, error) {
	root, err := ComputeMerkleRoot(leaf, path, c.hashAttestationBranch)
	return c.Hash(DomainAttestation, root[:]), err
}

func (c *Chain) hashAttestationBranch(left, right Hash) Hash {
	return c.Hash(DomainAttestationBranch, left[:], right[:])
}
