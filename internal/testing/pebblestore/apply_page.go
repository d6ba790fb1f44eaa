package pebblestore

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
	previous := a.getPage(tree, position)
	merged := a.scratch
	merged.clearRows()

	nextIndex := 0
	deletionIndexes := make([]int, 0, defaultMaxPageRows)
	for _, write := range writes {
		index, found := previous.searchKey(write.Key)
		merged.appendRows(previous, nextIndex, index)
		nextIndex = index
		if found {
			nextIndex++
			a.recordReplacement(&previous.rows[index], write)
		}
		if !write.Deleted {
			a.writeRow(merged, write)
		} else if found {
			deletionIndexes = append(deletionIndexes, len(merged.rows))
		}
	}
	merged.appendRows(previous, nextIndex, len(previous.rows))
	merged.dropLargeValues(a.source.view.snapshot.sequence)
	// Each remaining branch above a deleted row is also above one of its neighbors.
	for _, index := range deletionIndexes {
		for neighbor := max(index-1, 0); neighbor < min(index+1, len(merged.rows)); neighbor++ {
			merged.rows[neighbor].dirty = true
		}
	}
	a.recordPageRemoval(previous, merged)
	return a.buildSubtree(merged, 0, len(merged.rows), previous)
}

// recordReplacement lists the records of a row that write does not overwrite.
func (a *applier) recordReplacement(replaced *pageRow, write *pb.Write) {
	if write.Deleted {
		a.removed.leafKeys = append(a.removed.leafKeys, bytes.Clone(write.Key))
	}
	if replaced.isExternal() && !isExternal(write.Value) {
		a.removed.valueKeys = append(a.removed.valueKeys, bytes.Clone(write.Key))
	}
}

// recordPageRemoval lists a page's record, unless the first page built from successor overwrites it.
func (a *applier) recordPageRemoval(removed, successor *page) {
	if removed.sequence > a.source.view.snapshot.sequence {
		a.addedPageBytes -= removed.sizeBytes
	}
	if len(removed.rows) == 0 || len(successor.rows) > 0 && bytes.Equal(removed.getKey(0), successor.getKey(0)) {
		return
	}
	a.removed.pageKeys = append(a.removed.pageKeys, bytes.Clone(removed.getKey(0)))
}

func (a *applier) writeRow(target *page, write *pb.Write) {
	leafHash := a.store.hasher.HashLeaf(write.Key, a.store.hasher.HashValue(write.Value))
	if isExternal(write.Value) {
		// The value may be part of a whole encoded write log, which the page must not keep in memory.
		target.appendValues(len(target.rows), slices.Clip(bytes.Clone(write.Value)))
	}
	row := target.appendRow(write.Key, write.Value, isExternal(write.Value), leafHash)
	row.sequence = a.sequence
}

// mergePages moves the rows of two sibling pages, either of which may be empty, up one level.
// A page that only moves is rewritten as well: in the snapshot, its wider slot still holds the
// deleted rows of its sibling, so it could not be loaded.
func (a *applier) mergePages(split separator, children [2]subtree) subtree {
	merged := a.scratch
	merged.clearRows()
	for side, child := range children {
		rows := a.getPage(child, slot{split, side})
		merged.appendRows(rows, 0, len(rows.rows))
		a.recordPageRemoval(rows, merged)
		a.store.arena.releaseSubtree(child)
	}
	merged.markAllDirty()
	return a.buildSubtree(merged, 0, len(merged.rows), emptyPage)
}

// buildSubtree turns the rows [start, end) of source into pages and the branches above them. A page may share
// its data with previous.
func (a *applier) buildSubtree(source *page, start, end int, previous *page) subtree {
	if start == end {
		return subtree{}
	}
	if end-start <= a.store.maxPageRows {
		created := a.store.arena.pages.cloneRows(source, start, end, previous)
		created.sequence = a.sequence
		created.baseSequence = a.source.view.snapshot.sequence
		a.addedPageBytes += created.sizeBytes
		hash := created.computeHash(a.store.hasher)
		return subtree{hash: hash, id: a.store.arena.pages.addPage(created), rowCount: uint32(end - start)}
	}
	bit, middle := source.splitRows(start, end)
	split := newSeparator(source.getKey(middle), bit)
	return a.branches.newBranch(split, [2]subtree{
		a.buildSubtree(source, start, middle, previous),
		a.buildSubtree(source, middle, end, previous),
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
