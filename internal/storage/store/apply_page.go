package store

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// getPage returns the empty page after recording a failure in a.err.
func (a *applier) getPage(tree subtree, position slot) *page {
	rows, err := a.source.getPage(tree, position)
	if err != nil {
		a.err = cmp.Or(a.err, err)
		return emptyPage
	}
	return rows
}

// updatePage applies sorted writes to a page or an empty subtree.
func (a *applier) updatePage(tree subtree, position slot, writes []*pb.Write) subtree {
	previous, merged := a.getPage(tree, position), acquireScratchPage()
	defer scratchPages.Put(merged)

	nextIndex, hasDeletion := 0, false
	for _, write := range writes {
		index, found := previous.searchKey(write.Key)
		merged.appendRows(previous, nextIndex, index)
		nextIndex = index
		if found {
			nextIndex++
			hasDeletion = hasDeletion || write.Deleted
		}
		if found || !write.Deleted {
			a.writeRow(merged, write, found && previous.rows[index].external)
		}
	}
	merged.appendRows(previous, nextIndex, len(previous.rows))
	// A deleted row leaves no dirty row behind that would mark the branches above it.
	if hasDeletion {
		merged.markAllDirty()
	}
	a.changes.recordRemoval(tree, previous)
	return a.buildSubtree(merged, 0, len(merged.rows))
}

// writeRow records write, and appends its row to target unless it is a deletion.
func (a *applier) writeRow(target *page, write *pb.Write, wasExternal bool) {
	change := rowChange{write: write, wasExternal: wasExternal}
	if !write.Deleted {
		change.leafHash = a.store.hasher.HashLeaf(write.Key, a.store.hasher.HashValue(write.Value))
		target.appendRow(write.Key, write.Value, isExternal(write.Value), change.leafHash)
	}
	if isExternal(write.Value) {
		a.store.pinnedValues.pinItem(change.leafHash, slices.Clip(write.Value))
	}
	a.changes.rows = append(a.changes.rows, change)
}

// mergePages moves the rows of two sibling pages, either of which may be empty, up one level.
// A page that only moves is rewritten as well: in the snapshot, its wider slot still holds the
// deleted rows of its sibling, so the page must be pinned.
func (a *applier) mergePages(split separator, children [2]subtree) subtree {
	merged := acquireScratchPage()
	defer scratchPages.Put(merged)
	for side, child := range children {
		rows := a.getPage(child, slot{split, side})
		merged.appendRows(rows, 0, len(rows.rows))
		a.changes.recordRemoval(child, rows)
	}
	merged.markAllDirty()
	return a.buildSubtree(merged, 0, len(merged.rows))
}

// buildSubtree turns the rows [start, end) of source into pages and the branches above them.
func (a *applier) buildSubtree(source *page, start, end int) subtree {
	if start == end {
		return subtree{}
	}
	if end-start <= a.store.maxPageRows {
		created := source.cloneRows(start, end)
		tree := subtree{hash: created.computeHash(a.store.hasher), rowCount: uint32(end - start)}
		a.store.pinnedPages.pinItem(tree.hash, created)
		a.changes.recordPage(tree, created)
		return tree
	}
	bit, middle := source.splitRows(start, end)
	split := newSeparator(source.getKey(middle), bit)
	return a.branches.newBranch(split, [2]subtree{
		a.buildSubtree(source, start, middle),
		a.buildSubtree(source, middle, end),
	})
}

// listDeletions returns a deletion for each of rows that starts with prefix.
func listDeletions(rows *page, prefix []byte) []*pb.Write {
	var deletions []*pb.Write
	for index, _ := rows.searchKey(prefix); index < len(rows.rows) && bytes.HasPrefix(rows.getKey(index), prefix); index++ {
		deletions = append(deletions, &pb.Write{Key: rows.getKey(index), Deleted: true})
	}
	return deletions
}
