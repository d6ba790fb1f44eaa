package store

import (
	"bytes"
	"errors"
	"fmt"
	"sort"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Write logs are merged up to these limits, so that a page is loaded once for many rounds and
// Apply has enough writes to load pages in parallel. Each write may pin a page of a few KiB.
const (
	defaultMaxMergedWrites = 32768
	maxMergedBytes         = 32 << 20
)

// Finish rolls the restored ranges forward to the version number, checks that they give root, and
// returns the store, durable at that version. The ranges must cover the key space. readLog returns
// the write log that produced a version; it is called in order for those above the lowest
// MinNumber. The Restorer is closed even if Finish fails.
func (r *Restorer) Finish(number uint64, root protocol.Hash, readLog func(number uint64) (*pb.WriteLog, error)) (*Store, error) {
	return r.finish(number, func(s *Store, ranges []RestoredRange) error {
		if err := RollForward(ranges, number, s.maxMergedWrites, readLog, s.amendLatest); err != nil {
			return err
		}
		if s.latest.root != root {
			return errors.Join(fmt.Errorf("%w: restored rows have root=%s, expected %s", ErrCorrupt, s.latest.root, root), s.deleteRangeRecords(true))
		}
		return nil
	})
}

// FinishImport is Finish for the chunks of ImportRows, which become version 0.
func (r *Restorer) FinishImport() (*Store, error) {
	return r.finish(0, func(s *Store, _ []RestoredRange) error { return s.amendLatest(nil) })
}

func (r *Restorer) finish(number uint64, commit func(*Store, []RestoredRange) error) (_ *Store, err error) {
	s := r.store
	defer func() {
		if r.store = nil; err != nil {
			err = fmt.Errorf("finish restore: version_number=%d: %w", number, errors.Join(err, s.Close()))
		}
	}()
	ranges, err := r.ListRanges()
	if err != nil {
		return nil, err
	}
	if missing := ListMissingRanges(ranges); len(missing) > 0 {
		return nil, fmt.Errorf("missing_range_count=%d, expected 0", len(missing))
	}
	if newest := r.FindNewestNumber(ranges); newest > number {
		return nil, fmt.Errorf("the store holds rows of the later version_number=%d", newest)
	}
	if err := s.rebuildLatest(number); err != nil {
		return nil, err
	}
	if err := commit(s, ranges); err != nil {
		return nil, err
	}
	if err := s.deleteRangeRecords(false); err != nil {
		return nil, err
	}
	return s, nil
}

// FindNewestNumber returns the lowest version at which Finish accepts ranges.
func (r *Restorer) FindNewestNumber(ranges []RestoredRange) uint64 {
	newest := r.committedNumber
	for _, restored := range ranges {
		newest = max(newest, restored.MaxNumber)
	}
	return newest
}

// RollForward passes merged write logs to amend that bring ranges to the version target.
// It relies on write logs holding final values: replaying one over a row that is already
// newer does no harm, as long as all later logs follow. It may therefore be repeated after a crash.
func RollForward(
	ranges []RestoredRange, target uint64, maxMergedWrites int, readLog func(number uint64) (*pb.WriteLog, error), amend func(*pb.WriteLog) error,
) error {
	oldest := target
	for _, restored := range ranges {
		oldest = min(oldest, restored.MinNumber)
	}
	// A replayed prefix deletion also removes newer rows, so no write under it may be skipped.
	deleted := NewBuffer(nil)
	isNeeded := func(key []byte, number uint64) bool {
		index := sort.Search(len(ranges), func(index int) bool { return bytes.Compare(ranges[index].Keys.Start, key) > 0 })
		_, wasDeleted := deleted.searchPrefixes(key)
		return wasDeleted || ranges[index-1].MinNumber < number
	}

	merged, mergedBytes := NewBuffer(nil), 0
	for number := oldest + 1; number <= target; number++ {
		log, err := readLog(number)
		if err != nil {
			return err
		}
		for _, prefix := range log.GetDeletedPrefixes() {
			merged.DeletePrefix(prefix)
			deleted.DeletePrefix(prefix)
		}
		for _, write := range log.GetWrites() {
			if isNeeded(write.Key, number) {
				merged.writes.ReplaceOrInsert(write.Key, write)
				mergedBytes += len(write.Key) + len(write.Value)
			}
		}
		if merged.writes.Len() >= maxMergedWrites || mergedBytes >= maxMergedBytes {
			if err := amend(merged.BuildWriteLog()); err != nil {
				return err
			}
			merged, mergedBytes = NewBuffer(nil), 0
		}
	}
	return amend(merged.BuildWriteLog())
}

// amendLatest commits log without advancing the version number. The store must not be shared yet.
func (s *Store) amendLatest(log *pb.WriteLog) error {
	amended, err := s.latest.Apply(log)
	if err != nil {
		return err
	}
	defer amended.Release()
	amended.number--
	return s.Commit(amended)
}
