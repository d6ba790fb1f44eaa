package protocol

import (
	"fmt"

	"github.com/maren-ledger/maren/internal/hashlanes"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// BranchHasher hashes an inner node of a Merkle tree.
type BranchHasher func(left, right Hash) Hash

// MerkleTree is an immutable binary tree over a list. A node without a sibling moves up
// unchanged, which gives the shape of RFC 6962.
type MerkleTree struct {
	// levels[0] holds the leaves and the last level the root.
	levels [][]Hash
}

// BuildMerkleTree takes ownership of the leaf hashes.
func BuildMerkleTree(leaves []Hash, hashBranch BranchHasher) *MerkleTree {
	return buildLevels(leaves, func(parents, children []Hash) {
		for index := range parents {
			parents[index] = hashBranch(children[2*index], children[2*index+1])
		}
	})
}

// buildTaggedTree is BuildMerkleTree for branches that are the Hash of their children in domain.
func (c *Chain) buildTaggedTree(domain Domain, leaves []Hash) *MerkleTree {
	tag := (*[HashSize]byte)(&c.tags[domain])
	return buildLevels(leaves, func(parents, children []Hash) {
		hashlanes.HashEach(parents, func(index int) hashlanes.Message {
			return hashlanes.Message{Tag: tag, First: (*[HashSize]byte)(&children[2*index]), Second: children[2*index+1][:]}
		})
	})
}

// buildLevels calls hashPairs to set each parent that has two children.
func buildLevels(leaves []Hash, hashPairs func(parents, children []Hash)) *MerkleTree {
	tree := &MerkleTree{levels: [][]Hash{leaves}}
	for level := leaves; len(level) > 1; {
		parents := make([]Hash, (len(level)+1)/2)
		parents[len(parents)-1] = level[len(level)-1]
		hashPairs(parents[:len(level)/2], level)
		tree.levels = append(tree.levels, parents)
		level = parents
	}
	return tree
}

// Root returns the root hash, which is zero for an empty list.
func (t *MerkleTree) Root() Hash {
	if len(t.levels[0]) == 0 {
		return Hash{}
	}
	return t.levels[len(t.levels)-1][0]
}

// BuildPath returns the proof of the leaf at index.
func (t *MerkleTree) BuildPath(index int) *pb.MerklePath {
	siblings := make([]byte, 0, HashSize*(len(t.levels)-1))
	for height, level := range t.levels {
		if sibling := (index >> height) ^ 1; sibling < len(level) {
			siblings = append(siblings, level[sibling][:]...)
		}
	}
	return &pb.MerklePath{Index: uint32(index), LeafCount: uint32(len(t.levels[0])), Siblings: siblings}
}

// ComputeMerkleRoot returns the root that an untrusted path gives for a leaf hash.
func ComputeMerkleRoot(leaf Hash, path *pb.MerklePath, hashBranch BranchHasher) (Hash, error) {
	if path.GetIndex() >= path.GetLeafCount() {
		return Hash{}, fmt.Errorf("merkle path: index=%d is not below leaf_count=%d", path.GetIndex(), path.GetLeafCount())
	}
	hash, siblings := leaf, path.Siblings
	for index, lastIndex := path.Index, path.LeafCount-1; lastIndex > 0; index, lastIndex = index/2, lastIndex/2 {
		if index^1 > lastIndex {
			continue
		}
		if len(siblings) < HashSize {
			return Hash{}, fmt.Errorf("merkle path: too few siblings for index=%d leaf_count=%d", path.Index, path.LeafCount)
		}
		if index%2 == 0 {
			hash = hashBranch(hash, Hash(siblings))
		} else {
			hash = hashBranch(Hash(siblings), hash)
		}
		siblings = siblings[HashSize:]
	}
	if len(siblings) > 0 {
		return Hash{}, fmt.Errorf("merkle path: too many siblings for index=%d leaf_count=%d", path.Index, path.LeafCount)
	}
	return hash, nil
}
