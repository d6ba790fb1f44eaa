package pebblestore

import (
	"bytes"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// removals lists the records that writes have made obsolete. A commit finds all new records in the trie,
// and they override these. So a key may be listed although it has no record, or has one again.
type removals struct {
	// prefixes each removed a whole branch. A prefix inside one page becomes single keys.
	prefixes                      [][]byte
	leafKeys, pageKeys, valueKeys [][]byte
}

func (r *removals) addAll(other *removals) {
	r.prefixes = append(r.prefixes, other.prefixes...)
	r.leafKeys = append(r.leafKeys, other.leafKeys...)
	r.pageKeys = append(r.pageKeys, other.pageKeys...)
	r.valueKeys = append(r.valueKeys, other.valueKeys...)
}

// derivation is what a commit needs to know of one Apply. It outlives its version.
type derivation struct {
	// sequence counts the derivations that lead from the version that the store opened with to this one.
	sequence      uint64
	pageByteCount int
	removed       removals
	// parent is nil once this derivation is committed. The store's commitMutex guards it.
	parent *derivation
}

// descendsFrom requires the commitMutex, and an ancestor that no later commit has passed.
func (d *derivation) descendsFrom(ancestor *derivation) bool {
	for d != nil && d.sequence > ancestor.sequence {
		d = d.parent
	}
	return d == ancestor
}

// mergeRemovals returns the removals after ancestor, sorted and without repetitions.
func (d *derivation) mergeRemovals(ancestor *derivation) (merged removals) {
	for ; d != ancestor; d = d.parent {
		merged.addAll(&d.removed)
	}
	merged.prefixes = store.MergePrefixes(merged.prefixes, nil)
	for _, keys := range []*[][]byte{&merged.leafKeys, &merged.pageKeys, &merged.valueKeys} {
		slices.SortFunc(*keys, bytes.Compare)
		*keys = slices.CompactFunc(*keys, bytes.Equal)
	}
	return merged
}
