package pebblestore

import (
	"bytes"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// lockstepKeyCount is above the number of cache misses that a core can overlap, and keeps the cache lines
// of one step in its first-level cache.
const lockstepKeyCount = 64

// LookUpKeys reads those of keys whose pages and values are in memory.
//
// Nearly all the time of such a read is a chain of CPU cache misses. LookUpKeys takes each step for many
// keys in turn, and first loads the step's data in a loop without unpredictable branches, so that the
// processor overlaps the misses.
func (v *Version) LookUpKeys(keys [][]byte) ([]store.Lookup, error) {
	source, err := v.openLoader(0)
	if err != nil {
		return nil, err
	}
	defer source.close()

	lookups := make([]store.Lookup, len(keys))
	var buffer [lockstepKeyCount]cursor
	for start := 0; start < len(keys); start += lockstepKeyCount {
		cursors := buffer[:min(lockstepKeyCount, len(keys)-start)]
		for index := range cursors {
			cursors[index] = cursor{key: keys[start+index], tree: &source.view.top}
		}
		v.store.arena.descendToPages(cursors)
		for index := range cursors {
			cursors[index].rows = v.store.arena.pages.getPage(*cursors[index].tree)
		}
		searchPages(cursors)
		for index := range cursors {
			c, result := &cursors[index], &lookups[start+index]
			if result.Cached, result.Found = c.rows != nil, c.found; c.found {
				result.Value, result.Cached = c.rows.getValue(c.low)
			}
		}
	}
	return lookups, nil
}

// cursor is the progress of one key's search.
type cursor struct {
	key  []byte
	tree *subtree
	// rows is nil if the page is not in memory.
	rows *page
	// The key can only be among the rows [low, high). Once it is found, both are its index.
	low, high int
	middleKey []byte
	found     bool
	// loaded is never read. Storing it keeps the compiler from removing a load that serves as a prefetch.
	loaded byte
}

func (a *arena) descendToPages(cursors []cursor) {
	for isDescending := true; isDescending; {
		for index := range cursors {
			if tree := cursors[index].tree; tree.isBranch() {
				node := a.getBranch(tree.id)
				cursors[index].loaded = byte(node.children[left].id) + byte(node.bit) // One field of each cache line.
			}
		}
		isDescending = false
		for index := range cursors {
			if c := &cursors[index]; c.tree.isBranch() {
				node := a.getBranch(c.tree.id)
				c.tree, isDescending = &node.children[node.bit.getSide(c.key)], true
			}
		}
	}
}

// searchPages is a binary search in each cursor's page.
func searchPages(cursors []cursor) {
	for index := range cursors {
		if c := &cursors[index]; c.rows != nil {
			c.high = len(c.rows.rows)
		}
	}
	for isSearching := true; isSearching; {
		for index := range cursors {
			if c := &cursors[index]; c.low < c.high {
				c.middleKey = c.rows.getKey((c.low + c.high) / 2)
			}
		}
		for index := range cursors {
			if c := &cursors[index]; len(c.middleKey) > 0 {
				c.loaded = c.middleKey[0] + c.middleKey[len(c.middleKey)-1]
			}
		}
		isSearching = false
		for index := range cursors {
			c := &cursors[index]
			if c.low == c.high {
				continue
			}
			switch middle := (c.low + c.high) / 2; bytes.Compare(c.key, c.middleKey) {
			case -1:
				c.high = middle
			case 1:
				c.low = middle + 1
			default:
				c.low, c.high, c.found = middle, middle, true
			}
			isSearching = isSearching || c.low < c.high
		}
	}
}
