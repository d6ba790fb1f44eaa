package store

import (
	"bytes"
	"sort"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Write logs are merged up to these limits, so that a page is loaded once for many rounds and
// Apply can announce many reads at once. Each write may pin a page of a few KiB.
const (
	defaultMaxMergedWrites = 32768
	maxMergedBytes         = 32 << 20
)

// RestoredRange is a durable key range. Each of its keys is as in some version from MinNumber to
// MaxNumber.
type RestoredRange struct {
	Keys                 protocol.KeyRange
	MinNumber, MaxNumber uint64
}

// ListMissingRanges returns the parts of the key space that the sorted ranges leave uncovered.
func ListMissingRanges(ranges []RestoredRange) []protocol.KeyRange {
	var missing []protocol.KeyRange
	var start []byte
	for _, restored := range ranges {
		if bytes.Compare(start, restored.Keys.Start) < 0 {
			missing = append(missing, protocol.KeyRange{Start: start, End: restored.Keys.Start})
		}
		if start = restored.Keys.End; len(start) == 0 {
			return missing
		}
	}
	return append(missing, protocol.KeyRange{Start: start})
}

// rollForward passes merged write logs to amend that bring ranges to the version target.
// It relies on write logs holding final values: replaying one over a row that is already
// newer does no harm, as long as all later logs follow. It may therefore be repeated after a crash.
func rollForward(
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
