package pebblestore

import (
	"bytes"

	"github.com/maren-ledger/maren/protocol"
)

// readCacheAllowance bounds the pages that one read adds to the page cache, so that a long scan
// or a checkpoint chunk does not evict the pages that rounds use.
const readCacheAllowance = 4

// Get implements Reader.
func (v *Version) Get(key []byte) (value []byte, found bool, err error) {
	source, err := v.openLoader(readCacheAllowance)
	if err != nil {
		return nil, false, err
	}
	defer source.close()

	rows, err := source.getPage(v.store.arena.findPage(source.view.top, key))
	if err != nil {
		return nil, false, err
	}
	index, found := rows.searchKey(key)
	if !found {
		return nil, false, nil
	}
	value, err = source.getValue(rows, index)
	return value, err == nil, err
}

// findPage returns the only page under tree that can hold key, and its slot.
func (a *arena) findPage(tree subtree, key []byte) (subtree, slot) {
	for tree.isBranch() {
		node := a.getBranch(tree.id)
		side := node.bit.getSide(key)
		if tree = node.children[side]; !tree.isBranch() {
			return tree, slot{a.getSeparator(node), side}
		}
	}
	return tree, slot{}
}

// Scan implements Reader.
func (v *Version) Scan(keys protocol.KeyRange, visit func(key, value []byte) bool) error {
	source, err := v.openLoader(readCacheAllowance)
	if err != nil {
		return err
	}
	defer source.close()
	_, err = source.scanSubtree(source.view.top, slot{}, keys, visit)
	return err
}

// scanSubtree reports whether the scan continues after tree.
func (l *loader) scanSubtree(tree subtree, position slot, keys protocol.KeyRange, visit func(key, value []byte) bool) (bool, error) {
	if !tree.isBranch() {
		return l.scanPage(tree, position, keys, visit)
	}
	node := l.store.arena.getBranch(tree.id)
	split := l.store.arena.getSeparator(node)
	if bytes.Compare(keys.Start, split.key) < 0 {
		more, err := l.scanSubtree(node.children[left], slot{split, left}, keys, visit)
		if !more || !keys.Contains(split.key) {
			return false, err
		}
	}
	return l.scanSubtree(node.children[right], slot{split, right}, keys, visit)
}

func (l *loader) scanPage(tree subtree, position slot, keys protocol.KeyRange, visit func(key, value []byte) bool) (bool, error) {
	rows, err := l.getPage(tree, position)
	if err != nil {
		return false, err
	}
	for index, _ := rows.searchKey(keys.Start); index < len(rows.rows); index++ {
		key := rows.getKey(index)
		if !keys.Contains(key) {
			return false, nil
		}
		value, err := l.getValue(rows, index)
		if err != nil || !visit(key, value) {
			return false, err
		}
	}
	return true, nil
}
