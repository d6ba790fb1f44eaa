package trie

import "github.com/maren-ledger/maren/protocol"

// Hasher computes the trie hashes of one chain. It is immutable.
type Hasher struct {
	chain *protocol.Chain
	// Executed IDs and roles, about half of all rows written, have an empty value.
	emptyValueHash protocol.Hash
}

// NewHasher returns the Hasher of chain.
func NewHasher(chain *protocol.Chain) *Hasher {
	return &Hasher{chain: chain, emptyValueHash: chain.Hash(protocol.DomainTrieValue)}
}

// HashValue returns the hash that stands for value in a leaf, so that a proof can open the
// leaf's key without its value.
func (h *Hasher) HashValue(value []byte) protocol.Hash {
	if len(value) == 0 {
		return h.emptyValueHash
	}
	return h.chain.Hash(protocol.DomainTrieValue, value)
}

// HashLeaf returns the hash of a subtree with one row.
func (h *Hasher) HashLeaf(key []byte, valueHash protocol.Hash) protocol.Hash {
	return h.chain.Hash(protocol.DomainTrieLeaf, valueHash[:], key)
}

// HashBranch returns the hash of a subtree with two or more rows.
func (h *Hasher) HashBranch(left, right protocol.Hash) protocol.Hash {
	return h.chain.Hash(protocol.DomainTrieBranch, left[:], right[:])
}

// HashRoot returns the root of a state whose whole trie has the hash top.
func (h *Hasher) HashRoot(top protocol.Hash) protocol.Hash {
	return h.chain.Hash(protocol.DomainTrieRoot, top[:])
}

// HashEmptyRoot returns the root of a state with no rows.
func (h *Hasher) HashEmptyRoot() protocol.Hash {
	return h.chain.Hash(protocol.DomainTrieRoot)
}
