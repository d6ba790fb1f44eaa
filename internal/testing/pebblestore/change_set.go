package pebblestore

// changeSet is the difference between the committed version and one of its descendants.
type changeSet struct {
	// baseSequence is that of the committed version. Rows with a higher one have no record yet.
	baseSequence uint64
	// pages holds the descendant's uncommitted pages in key order.
	pages    []committedPage
	removed  removals
	metadata metadata
}

// collectPages visits only the branches that no commit has visited.
func (c *changeSet) collectPages(nodes *arena, tree subtree) {
	switch {
	case tree.isEmpty():
	case tree.isBranch():
		if node := nodes.getBranch(tree.id); node.isUncommitted {
			node.isUncommitted = false
			c.collectPages(nodes, node.children[left])
			c.collectPages(nodes, node.children[right])
		}
	default:
		if rows := nodes.pages.getEntry(tree.id).rows.Load(); rows != nil && rows.sequence > c.baseSequence {
			c.pages = append(c.pages, committedPage{id: tree.id, rows: rows})
		}
	}
}

// visitRows visits the written rows in key order.
func (c *changeSet) visitRows(visit func(source *page, index int)) {
	for _, changed := range c.pages {
		for index := range changed.rows.rows {
			if changed.rows.rows[index].sequence > c.baseSequence {
				visit(changed.rows, index)
			}
		}
	}
}

func (c *changeSet) hasMostlySeparatedValues() bool {
	separatedBytes, totalBytes := 0, 0
	c.visitRows(func(source *page, index int) {
		value, _ := source.getValue(index)
		totalBytes += int(source.rows[index].keyBytes) + len(value)
		if len(value) >= minSeparatedValueBytes {
			separatedBytes += len(value)
		}
	})
	return 2*separatedBytes > totalBytes
}

// writeRecords writes the range deletions, and then all other records in ascending order.
func (c *changeSet) writeRecords(w *recordWriter) {
	for _, space := range [...]byte{leafSpace, pageSpace, valueSpace} {
		// Each prefix covered a branch, so every page was wholly inside or outside it.
		for _, prefix := range c.removed.prefixes {
			w.deletePrefix(space, prefix)
		}
	}

	var record []byte
	leaves := spaceWriter{recordWriter: w, space: leafSpace, removedKeys: c.removed.leafKeys}
	c.visitRows(func(source *page, index int) {
		row := &source.rows[index]
		record = appendLeafRecord(record[:0], source.getInlineValue(index), row.isExternal(), row.leafHash)
		leaves.setKey(source.getKey(index), record)
	})
	leaves.deleteRemainingKeys()

	w.setRecord(metadataSpace, nil, appendMetadataRecord(nil, c.metadata))

	pages := spaceWriter{recordWriter: w, space: pageSpace, removedKeys: c.removed.pageKeys}
	for _, changed := range c.pages {
		record = appendPageRecord(record[:0], subtree{hash: changed.rows.getHash(), rowCount: uint32(len(changed.rows.rows))})
		pages.setKey(changed.rows.getKey(0), record)
	}
	pages.deleteRemainingKeys()

	values := spaceWriter{recordWriter: w, space: valueSpace, removedKeys: c.removed.valueKeys}
	c.visitRows(func(source *page, index int) {
		if source.rows[index].isExternal() {
			values.setKey(source.getKey(index), source.values[index])
		}
	})
	values.deleteRemainingKeys()
}
