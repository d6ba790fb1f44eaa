package roundlog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/maren-ledger/maren/internal/storage/store"
)

const (
	// probeInterval is the time between the probes of one random object and one random index.
	probeInterval = time.Minute
	// maxRecheckCount damaged objects are read again with each probe, in case an operator has put them back.
	maxRecheckCount = 8
)

// ArchivePolicy holds the limits of one MaintainArchive.
type ArchivePolicy struct {
	// MovesSegments is set on an archive host. It keeps the rounds from DurableRound on, and MaxLocalBytes more.
	MovesSegments               bool
	DurableRound, MaxLocalBytes uint64
	// MinTimeUnixMs is the time before which rounds have expired, or math.MinInt64 if none may be deleted.
	MinTimeUnixMs int64
}

// maintenanceState belongs to the caller of MaintainArchive.
type maintenanceState struct {
	probeTime time.Time
	// unsavedVolume is nil, or a volume whose manifest has failed to be written.
	unsavedVolume *volume
	// isPrefixEmpty is set once the objects that no manifest names have been deleted.
	isPrefixEmpty bool
}

// UsesArchive reports whether MaintainArchive can have work.
func (l *Log) UsesArchive() bool {
	return l.archive.Store != nil || len(l.archive.listVolumes()) > 0 || l.archive.unreadableCount > 0
}

// MaintainArchive expires, repairs and moves segments. It may overlap with all methods but itself and Close, and none
// waits for its requests. A failure loses nothing. It also fails after a failed read, and while damage remains.
func (l *Log) MaintainArchive(ctx context.Context, policy ArchivePolicy) error {
	a := &l.archive
	var err error
	if unsaved := a.maintenance.unsavedVolume; unsaved != nil {
		a.maintenance.unsavedVolume = nil
		err = a.saveVolume(unsaved)
	}
	if err == nil {
		err = l.maintainVolumes(ctx, policy)
	}
	if err != nil {
		a.failureCount.Add(1)
	}
	if readErr := a.readErr.Swap(nil); readErr != nil {
		return errors.Join(err, *readErr)
	}
	if count := l.GetArchiveStatus().DamagedCount; err == nil && count > 0 {
		return fmt.Errorf("damaged_count=%d objects or files of the archive are not repaired yet", count)
	}
	return err
}

// ignoreUnavailable drops an error that has been recorded, so that one object holds up no other work.
func ignoreUnavailable(err error) error {
	if errors.Is(err, ErrArchiveUnavailable) {
		return nil
	}
	return err
}

func (l *Log) maintainVolumes(ctx context.Context, policy ArchivePolicy) error {
	a := &l.archive
	if err := l.expireMembers(policy.MinTimeUnixMs); err != nil {
		return err
	}
	if a.Store == nil {
		if len(a.listVolumes()) == 0 {
			return nil
		}
		return errNoStore
	}
	if time.Since(a.maintenance.probeTime) >= probeInterval {
		a.probeVolumes(ctx)
		a.maintenance.probeTime = time.Now()
	}
	if err := l.repairDamage(ctx); err != nil {
		return err
	}
	// A store that fails must not collect the garbage of one move after another.
	if err := a.deleteGarbage(ctx); err != nil {
		return err
	}
	if policy.MinTimeUnixMs > math.MinInt64 {
		return l.deleteUnknownObjects(ctx)
	}
	if !policy.MovesSegments {
		return nil
	}
	a.maintenance.isPrefixEmpty = false
	members, err := l.planVolume(policy.DurableRound, policy.MaxLocalBytes)
	if err != nil || len(members) == 0 {
		return err
	}
	return l.moveSegments(ctx, members)
}

// discardMembers makes the stored members at positions garbage.
func (a *archive) discardMembers(source *volume, positions []uint32) error {
	if len(positions) == 0 {
		return nil
	}
	return a.saveVolume(source.withStates(func(position uint32, member volumeMember) memberState {
		if slices.Contains(positions, position) {
			return memberGarbage
		}
		return member.State
	}))
}

// expireMembers discards each member with an expired round. It first copies one that also has later rounds to the
// disk, where pruning meets the deadline of each.
func (l *Log) expireMembers(minTimeUnixMs int64) error {
	for _, held := range l.archive.listVolumes() {
		if held.stored.OldestUnixMs >= minTimeUnixMs {
			continue
		}
		var positions []uint32
		for position, member := range held.members {
			if member.State != memberStored || member.Segment.Bounds.OldestUnixMs >= minTimeUnixMs {
				continue
			}
			if member.NewestUnixMs >= minTimeUnixMs {
				if err := l.restoreMember(held, uint32(position)); errors.Is(err, ErrArchiveUnavailable) || errors.Is(err, store.ErrLowDiskSpace) {
					continue
				} else if err != nil {
					return err
				}
			}
			positions = append(positions, uint32(position))
		}
		if err := l.archive.discardMembers(held, positions); err != nil {
			return err
		}
	}
	return nil
}

// restoreMember durably appends those of a member's records to the backfill that the disk lacks.
func (l *Log) restoreMember(source *volume, position uint32) error {
	if err := store.CheckFreeSpace(l.directory.fs, l.directory.path, 2*uint64(source.members[position].Segment.SizeBytes)); err != nil {
		return err
	}
	if err := l.archive.readMember(source, position, func(reader *segmentReader) error {
		entries, err := reader.listEntries(0, math.MaxUint64)
		if err != nil {
			return err
		}
		for _, location := range entries {
			if _, proof, err := l.GetProof(location.Round); err == nil && !IsPlaceholder(proof) || l.IsPruned(location.Round) {
				continue
			}
			stored, err := reader.readRecord(location)
			if err == nil {
				stored.recordIndex, err = indexReceiptRecord(stored)
			}
			if err == nil {
				err = l.backfill.appendRecords(writeAtOnce, stored)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return l.SyncBackfill()
}

func (a *archive) deleteGarbage(ctx context.Context) error {
	for _, held := range a.listVolumes() {
		if !held.hasGarbage {
			continue
		}
		for position, member := range held.members {
			if member.State == memberGarbage {
				if err := a.Store.Delete(ctx, a.getObject(held, uint32(position)).Name); err != nil {
					return err
				}
			}
		}
		if err := a.saveVolume(held.withStates(func(_ uint32, member volumeMember) memberState {
			if member.State == memberGarbage {
				return memberDeleted
			}
			return member.State
		})); err != nil {
			return err
		}
	}
	return nil
}

// deleteUnknownObjects deletes what a lost disk or manifest has left, once a former archive has no volume. An archive
// keeps such objects, since its operator may restore their manifests.
func (l *Log) deleteUnknownObjects(ctx context.Context) error {
	a := &l.archive
	if a.maintenance.isPrefixEmpty || len(a.listVolumes()) > 0 {
		return nil
	}
	if err := a.Store.DeletePrefix(ctx, a.Prefix); err != nil {
		return err
	}
	err := errors.Join(a.directory.fs.RemoveAll(a.Path), l.directory.fs.RemoveAll(l.directory.getPath(archiveMarkName)))
	a.maintenance.isPrefixEmpty = err == nil
	return err
}

func (a *archive) findVolume(id volumeID) *volume {
	for _, held := range a.listVolumes() {
		if held.ID == id {
			return held
		}
	}
	return nil
}

// findMember returns nil unless the member is stored.
func (a *archive) findMember(id memberID) *volume {
	if held := a.findVolume(id.volume); held != nil && held.members[id.position].State == memberStored {
		return held
	}
	return nil
}

// probeVolumes finds an outage or damage that no client has met. It records each failure.
func (a *archive) probeVolumes(ctx context.Context) {
	damaged, _ := a.copyDamage()
	recheckCount := 0
	for id := range damaged {
		if held := a.findMember(id); held != nil && recheckCount < maxRecheckCount {
			recheckCount++
			if a.recordObjectFailure(id, a.Store.Verify(ctx, a.getObject(held, id.position))) == nil {
				a.setObjectDamage(id, false)
			}
		}
	}
	volumes := a.listVolumes()
	if len(volumes) == 0 {
		return
	}
	if held := volumes[rand.N(len(volumes))]; len(held.runs) > 0 {
		id := memberID{held.ID, held.runs[rand.N(len(held.runs))].Position}
		_ = a.recordObjectFailure(id, a.Store.Probe(ctx, a.getObject(held, id.position))) // It is recorded.
		a.findRounds(&catalog{volumes: []*volume{held}}, rand.Uint64()&^maxRoundSpan, nil, func(int) {}, func(uint64, error) bool { return true })
	}
}

// repairDamage makes the backfill fetch the rounds of damaged objects, and discards each object once another copy of all
// its rounds is durable. It rebuilds damaged indexes.
func (l *Log) repairDamage(ctx context.Context) error {
	a := &l.archive
	objects, indexes := a.copyDamage()
	if len(objects) > 0 {
		runs, err := l.listHeldRuns()
		if err != nil {
			return err
		}
		// This also syncs the rounds of runs.
		if err := l.markRuns(runs); err != nil {
			return err
		}
		for id := range objects {
			if held := a.findMember(id); held != nil {
				if slices.ContainsFunc(held.runs, func(run roundRun) bool { return run.Position == id.position && !coversRun(runs, run) }) {
					continue
				}
				if err := a.discardMembers(held, []uint32{id.position}); err != nil {
					return err
				}
			}
			a.setObjectDamage(id, false)
		}
	}
	for id := range indexes {
		if held := a.findVolume(id); held == nil {
			a.setIndexDamage(id, false)
		} else if err := ignoreUnavailable(a.rebuildIndex(ctx, held)); err != nil {
			return err
		}
	}
	return nil
}

func coversRun(runs []roundRun, covered roundRun) bool {
	return slices.ContainsFunc(runs, func(run roundRun) bool {
		return run.holdsRound(covered.FirstRound) && run.holdsRound(covered.LastRound)
	})
}

func (a *archive) rebuildIndex(ctx context.Context, damaged *volume) error {
	rebuilt := *damaged
	readMember := func(position int, read func(*segmentReader) error) error {
		if damaged.members[position].State != memberStored {
			return ctx.Err()
		}
		return a.readMember(damaged, uint32(position), read)
	}
	segments := make([]segment, len(damaged.members))
	for position := range segments {
		if err := readMember(position, func(reader *segmentReader) error {
			segments[position] = reader.segment
			return ctx.Err()
		}); err != nil {
			return err
		}
	}
	if err := a.writeVolumeIndex(ctx, &rebuilt, segments, readMember); err != nil {
		return err
	}
	if err := a.saveVolume(&rebuilt); err != nil {
		return err
	}
	a.setIndexDamage(damaged.ID, false)
	return nil
}
