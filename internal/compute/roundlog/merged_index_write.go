package roundlog

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/maren-ledger/maren/internal/storage/store"
)

const (
	// mergeWidth segments make an index of level 1, and as many of those one of level 2. A lookup thus reads fewer
	// than 2*mergeWidth pages, and one more for each maxIndexMembers segments.
	mergeWidth      = 16
	maxIndexMembers = mergeWidth * mergeWidth
	// maxIndexBytes keeps the offsets of a file within 32 bits.
	maxIndexBytes = 3 << 30
	// A merge sorts about mergeStepPages at a time, and holds three copies of them.
	mergeStepPages = 2048
)

// NeedsIndexMerge reports whether MergeIndexes has work.
func (l *Log) NeedsIndexMerge() bool {
	return slices.ContainsFunc([]*stream{l.receipts, l.backfill}, func(source *stream) bool {
		members, _ := source.planMerge()
		return len(members) > 0
	})
}

// MergeIndexes keeps the number of pages that FindRounds reads from growing with the segments. It may overlap with
// all methods but itself and Close. A failure leaves the log as it was.
func (l *Log) MergeIndexes(ctx context.Context) error {
	for _, source := range []*stream{l.receipts, l.backfill} {
		for members, level := source.planMerge(); len(members) > 0; members, level = source.planMerge() {
			if err := source.mergeTables(ctx, members, level); err != nil {
				return err
			}
		}
	}
	return nil
}

// planMerge returns the members of the next index, or none.
func (s *stream) planMerge() (members []segment, level uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.segments) < mergeWidth {
		return nil, 0
	}
	for _, held := range s.segments {
		if held.isSealed && held.merged == nil {
			if members = append(members, held); len(members) == mergeWidth {
				return members, 1
			}
		}
	}
	inputs := slices.DeleteFunc(slices.Clone(s.indexes), func(held *mergedIndex) bool { return held.level > 1 })
	if len(inputs) < mergeWidth {
		return nil, 0
	}
	members = nil
	var sizeBytes uint64
	for _, input := range inputs[:mergeWidth] {
		if sizeBytes += uint64(input.rows.SizeBytes); sizeBytes > maxIndexBytes {
			break
		}
		for _, held := range s.segments {
			if held.merged == input {
				members = append(members, held)
			}
		}
	}
	return members, 2
}

func (s *stream) mergeTables(ctx context.Context, members []segment, level uint32) error {
	s.lastIndexNumber++
	merged := &mergedIndex{number: s.lastIndexNumber, level: level}
	var sizeBytes uint64
	for _, member := range members {
		merged.members = append(merged.members, member.describeMember())
		sizeBytes += uint64(member.idTable.SizeBytes)
	}
	// The records need the space more.
	if err := store.CheckFreeSpace(s.directory.fs, s.directory.path, 2*sizeBytes); err != nil {
		return err
	}
	incompleteName := s.name + incompleteIndexSuffix
	file, err := s.directory.fs.Create(s.directory.getPath(incompleteName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = s.writeIndexFile(ctx, file, merged, members)
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.directory.renameFile(incompleteName, s.getIndexName(merged.number))
	}
	if err != nil {
		return errors.Join(err, s.directory.removeFiles(incompleteName))
	}
	s.publishIndex(merged)
	return errors.Join(s.directory.syncNames(), s.removeUnusedIndexes())
}

// writeIndexFile sets merged.rows.
func (s *stream) writeIndexFile(ctx context.Context, file vfs.File, merged *mergedIndex, members []segment) error {
	if err := writeIndexRows(ctx, file, merged, members, func(position int, read func(*segmentReader) error) error {
		return s.readSegment(members[position].number, read)
	}); err != nil {
		return err
	}
	header := indexHeader{Level: merged.level, MemberCount: uint32(len(members)), Rows: merged.rows.extent}
	return completeIndexFile(file, merged, appendSummary(nil, merged.number, merged.rows.SizeBytes, header, merged.members, merged.rows.firstKeys))
}

// memberReader calls read with the member of an index at position, unless that has been deleted.
type memberReader func(position int, read func(*segmentReader) error) error

// writeIndexRows sets merged.rows.
func writeIndexRows(ctx context.Context, file vfs.File, merged *mergedIndex, members []segment, readMember memberReader) error {
	var ids []idEntry
	var rows, pages []byte
	firstKey := uint64(0)
	for _, lastKey := range listStepEnds(members) {
		ids = ids[:0]
		for position := range members {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := readMember(position, func(reader *segmentReader) error {
				return reader.scanTable(reader.idTable, idEntryBytes, firstKey, lastKey, func(row []byte) {
					ids = append(ids, binary.BigEndian.Uint64(row)&^maxRoundSpan|uint64(position))
				})
			}); err != nil {
				return err
			}
		}
		slices.Sort(ids)
		rows, firstKey = appendIDEntries(rows, ids), lastKey+1
		// Only the table's last page may be short.
		writtenBytes := len(rows)
		if lastKey < math.MaxUint64 {
			writtenBytes -= writtenBytes % tablePageBytes
		}
		var appended table
		pages, appended = appendTable(pages[:0], rows[:writtenBytes], merged.number, merged.rows.SizeBytes)
		rows = slices.Delete(rows, 0, writtenBytes)
		merged.rows.SizeBytes += appended.SizeBytes
		merged.rows.firstKeys = append(merged.rows.firstKeys, appended.firstKeys...)
		if _, err := file.Write(pages); err != nil {
			return err
		}
		// A vote's fsync must not queue behind the whole file.
		if _, err := file.SyncTo(int64(merged.rows.SizeBytes)); err != nil {
			return err
		}
	}
	return nil
}

// completeIndexFile durably appends what follows the rows.
func completeIndexFile(file vfs.File, merged *mergedIndex, trailer []byte) error {
	if _, err := file.Write(trailer); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	evictCachedPages(file.Fd(), int64(merged.rows.SizeBytes))
	return nil
}

// listStepEnds divides the keys by the members' pages and not evenly, since a sender can choose the first bits of its IDs.
// It returns the last key of each step.
func listStepEnds(members []segment) (lastKeys []uint64) {
	var firstKeys []uint64
	for _, member := range members {
		firstKeys = append(firstKeys, member.idTable.firstKeys...)
	}
	slices.Sort(firstKeys)
	for index := mergeStepPages; index < len(firstKeys); index += mergeStepPages {
		lastKeys = append(lastKeys, firstKeys[index]|maxRoundSpan)
	}
	return slices.Compact(append(lastKeys, math.MaxUint64))
}
