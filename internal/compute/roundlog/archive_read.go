package roundlog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
	"github.com/maren-ledger/maren/internal/storage/store"
)

// seeksPerObject is the CPU time of fetching and decrypting the chunks of a summary and of one page.
const seeksPerObject = 200

var errNoStore = errors.New("node.toml has no [compute.archive_store]")

// objectFile is the segmentFile of an object.
type objectFile struct {
	store  *objectstore.Store
	object objectstore.Object
}

func (f objectFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.store.ReadAt(f.object, buffer, offset)
}

func (objectFile) Close() error { return nil }

// readMember calls read with a stored member. Each failure is ErrArchiveUnavailable.
func (a *archive) readMember(source *volume, position uint32, read func(*segmentReader) error) error {
	if a.Store == nil {
		return a.recordReadFailure(errNoStore)
	}
	object, member := a.getObject(source, position), source.members[position].Segment
	reader := &segmentReader{
		segment:   segment{number: member.Number, sizeBytes: member.SizeBytes, isSealed: true},
		directory: a.directory, name: object.Name, file: objectFile{a.Store, object},
	}
	err := reader.loadSummary()
	if err == nil {
		err = read(reader)
	}
	return a.recordObjectFailure(memberID{source.ID, position}, err)
}

// recordObjectFailure returns nil for nil.
func (a *archive) recordObjectFailure(id memberID, err error) error {
	if err == nil {
		return nil
	}
	// A segment can have been damaged before its upload.
	if errors.Is(err, objectstore.ErrDamaged) || store.IsCorrupt(err) {
		a.setObjectDamage(id, true)
	}
	return a.recordReadFailure(err)
}

// readStoredReceipts is readReceipts for the object store too.
func (l *Log) readStoredReceipts(number uint64) (Round, error) {
	for {
		previous := l.archive.catalog.Load()
		round, err := l.readReceipts(number)
		if IgnoreNotFound(err) != nil || err == nil && !IsPlaceholder(round.Proof) {
			return round, err
		}
		current := l.archive.catalog.Load()
		// The round may have moved from the store to the disk.
		if current != previous {
			continue
		}
		archived, archiveErr := l.archive.readRound(current, number)
		if errors.Is(archiveErr, ErrNotFound) || err == nil && archiveErr != nil {
			return round, err
		}
		return archived, archiveErr
	}
}

// readRound tries every copy of a round, until one has its proof.
func (a *archive) readRound(source *catalog, number uint64) (round Round, _ error) {
	var failure error
	for _, held := range slices.Backward(source.listVolumes()) {
		if number < held.stored.FirstRound || number > held.stored.LastRound {
			continue
		}
		for _, run := range held.runs {
			if !run.holdsRound(number) {
				continue
			}
			err := a.readMember(held, run.Position, func(reader *segmentReader) error {
				stored, err := reader.readNewestRecord(number)
				if err == nil {
					round, err = decodeReceiptRecord(stored)
				}
				return err
			})
			if err == nil && !IsPlaceholder(round.Proof) {
				return round, nil
			}
			failure = cmp.Or(failure, err)
		}
	}
	if failure == nil && round.Proof != nil {
		return round, nil
	}
	return Round{}, cmp.Or(failure, ErrNotFound)
}

// readNewestRecord requires a round that the segment holds.
func (r *segmentReader) readNewestRecord(number uint64) (record, error) {
	entries, err := r.listEntries(number, number)
	if err != nil {
		return record{}, err
	}
	if len(entries) == 0 {
		return record{}, r.directory.reportDamage(r.name, fmt.Sprintf("round=%d is missing", number))
	}
	return r.readRecord(entries[len(entries)-1])
}

// findRounds yields the rounds of the entries that start with prefix. A failure comes last, since another object may
// have the round. failure is nil, or one that precedes the search.
func (a *archive) findRounds(source *catalog, prefix idEntry, failure error, countSeeks func(int), yield func(uint64, error) bool) {
	for _, held := range slices.Backward(source.listVolumes()) {
		if held.stored.isEmpty() {
			continue
		}
		countSeeks(seeksPerSegment + 2*seeksPerDiskRead)
		positions, err := a.searchVolumeIndex(held, prefix)
		if err != nil {
			// The index may have been rebuilt since source was current.
			if (errors.Is(err, os.ErrNotExist) || store.IsCorrupt(err)) && a.findVolume(held.ID) == held {
				a.setIndexDamage(held.ID, true)
			}
			failure = a.recordReadFailure(err)
		}
		for _, position := range slices.Backward(positions) {
			if int(position) >= len(held.members) || held.members[position].State != memberStored {
				continue
			}
			countSeeks(seeksPerObject)
			var searched segment
			failure = cmp.Or(a.readMember(held, position, func(reader *segmentReader) (err error) {
				searched, err = reader.selectIDs(prefix)
				return err
			}), failure)
			if !searched.yieldRounds(prefix, countSeeks, yield) {
				return
			}
		}
	}
	if failure != nil {
		yield(0, failure)
	}
}
