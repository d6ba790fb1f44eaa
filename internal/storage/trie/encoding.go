package trie

import "github.com/maren-ledger/maren/protocol"

// MaxDepth bounds the branches above a leaf. Each tests a later bit, and a key byte has 9 bits.
const MaxDepth = 9 * protocol.MaxKeyBytes

// RangeProof.trie lists nodes in pre-order. Each node starts with one of these tags.
const (
	// TagBranch is followed by the left node and then the right node.
	TagBranch byte = iota
	// TagPruned is followed by the hash of a subtree that the proof does not open.
	TagPruned
	// TagRow is the leaf of the next element of RangeProof.rows.
	TagRow
	// TagNeighbor is a leaf outside the range. It is followed by the key's length as a
	// big-endian uint16, the key and the value hash.
	TagNeighbor
)
