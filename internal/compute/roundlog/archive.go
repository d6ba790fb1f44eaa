package roundlog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
	"github.com/maren-ledger/maren/internal/storage/store"
)

// ErrArchiveUnavailable reports a round that the log may hold in its object store, but cannot read now. It is no
// damage of the log.
var ErrArchiveUnavailable = errors.New("the archive store cannot be read")

// archiveMarkName is an empty file of a log that has deleted segments because an archive holds them.
const archiveMarkName = "archived"

// ArchiveConfig describes where a log's old segments are. docs/archive-store.md has the design.
type ArchiveConfig struct {
	// Path is the directory of the volumes. It lies outside the log's, so that it outlasts a damaged log.
	Path string
	// Store is nil if the node has none. Rounds that were moved earlier are then unavailable.
	Store *objectstore.Store
	// Prefix starts the name of each object, and of no other log's.
	Prefix string
}

// ArchiveStatus describes the rounds in the object store.
type ArchiveStatus struct {
	SizeBytes uint64
	// DamagedCount counts the objects and the local files of the archive that are known to be damaged.
	DamagedCount int
	// FailureCount counts the failed reads, probes and calls of MaintainArchive.
	FailureCount uint64
}

// archive holds the segments that have moved to an object store. Its zero value is empty.
type archive struct {
	ArchiveConfig
	// directory reports no damage, which would set the log aside.
	directory *directory
	// catalog is nil until the first volume. Only MaintainArchive replaces it.
	catalog      atomic.Pointer[catalog]
	failureCount atomic.Uint64
	// readErr is the latest failure of a read that MaintainArchive has not returned.
	readErr atomic.Pointer[error]
	// unreadableCount counts the manifests that AttachArchive could not use.
	unreadableCount int
	maintenance     maintenanceState

	// damageMutex guards the sets of what reads have found damaged. A restart empties them.
	damageMutex    sync.Mutex
	damagedObjects map[memberID]bool
	damagedIndexes map[volumeID]bool
}

// catalog is immutable. Its volumes are in the order of their creation.
type catalog struct {
	volumes []*volume
	// stored describes the members that can be read.
	stored usage
}

type memberID struct {
	volume   volumeID
	position uint32
}

func (c *catalog) listVolumes() []*volume {
	if c == nil {
		return nil
	}
	return c.volumes
}

func (a *archive) listVolumes() []*volume { return a.catalog.Load().listVolumes() }

func (a *archive) getUsage() usage {
	if current := a.catalog.Load(); current != nil {
		return current.stored
	}
	return usage{roundBounds: emptyBounds}
}

func (a *archive) publishVolumes(volumes []*volume) {
	published := &catalog{volumes: volumes, stored: usage{roundBounds: emptyBounds}}
	for _, held := range volumes {
		published.stored.addBounds(held.stored.roundBounds)
		published.stored.sizeBytes += held.stored.sizeBytes
	}
	a.catalog.Store(published)
}

// AttachArchive must precede the concurrent use of the log. It reads only local files.
func (l *Log) AttachArchive(config ArchiveConfig) error {
	a := &l.archive
	a.ArchiveConfig, a.directory = config, &directory{fs: l.directory.fs, path: config.Path}
	a.damagedObjects, a.damagedIndexes = map[memberID]bool{}, map[volumeID]bool{}
	names, err := a.directory.fs.List(config.Path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var volumes []*volume
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasSuffix(name, manifestSuffix) {
			continue
		}
		if loaded, err := a.loadManifest(name); store.IsCorrupt(err) {
			a.unreadableCount++
			_ = a.recordReadFailure(err) // MaintainArchive reports it.
		} else if err != nil {
			return err
		} else {
			volumes = append(volumes, loaded)
		}
	}
	if len(volumes) > 0 {
		// A killed process may have left a manifest that is not durable.
		if err := a.directory.syncNames(); err != nil {
			return err
		}
		a.publishVolumes(volumes)
	} else if _, err := l.directory.fs.Stat(l.directory.getPath(archiveMarkName)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	// The rounds of a lost manifest must count as missing, and not as pruned. A new log lacks the archive's own gaps.
	return l.markAllGaps()
}

// GetArchiveStatus does no I/O.
func (l *Log) GetArchiveStatus() ArchiveStatus {
	a := &l.archive
	a.damageMutex.Lock()
	defer a.damageMutex.Unlock()
	return ArchiveStatus{
		SizeBytes: a.getUsage().sizeBytes, FailureCount: a.failureCount.Load(),
		DamagedCount: len(a.damagedObjects) + len(a.damagedIndexes) + a.unreadableCount,
	}
}

// checkManifests fails while a gap may lie in the objects of a damaged manifest, which its operator can still restore.
func (l *Log) checkManifests() error {
	if l.archive.unreadableCount == 0 {
		return nil
	}
	marks, err := l.ListGaps()
	if len(marks) == 0 {
		return err
	}
	return fmt.Errorf("%w: damaged_manifest_count=%d", ErrArchiveUnavailable, l.archive.unreadableCount)
}

// recordReadFailure returns an error that hides its cause from errors.Is, so that nobody takes it for damage of the log.
func (a *archive) recordReadFailure(cause error) error {
	a.failureCount.Add(1)
	a.readErr.Store(&cause)
	return fmt.Errorf("%w: %s", ErrArchiveUnavailable, cause.Error())
}

func (a *archive) setObjectDamage(id memberID, isDamaged bool) {
	a.damageMutex.Lock()
	defer a.damageMutex.Unlock()
	if isDamaged {
		a.damagedObjects[id] = true
	} else {
		delete(a.damagedObjects, id)
	}
}

func (a *archive) setIndexDamage(id volumeID, isDamaged bool) {
	a.damageMutex.Lock()
	defer a.damageMutex.Unlock()
	if isDamaged {
		a.damagedIndexes[id] = true
	} else {
		delete(a.damagedIndexes, id)
	}
}

func (a *archive) copyDamage() (objects map[memberID]bool, indexes map[volumeID]bool) {
	a.damageMutex.Lock()
	defer a.damageMutex.Unlock()
	return maps.Clone(a.damagedObjects), maps.Clone(a.damagedIndexes)
}

// visitRuns visits the runs of the objects not known to be damaged, in the volumes that overlap [firstRound, lastRound].
func (a *archive) visitRuns(firstRound, lastRound uint64, visit func(roundRun)) {
	volumes := a.listVolumes()
	if len(volumes) == 0 {
		return
	}
	damaged, _ := a.copyDamage()
	for _, held := range volumes {
		if max(firstRound, held.stored.FirstRound) > min(lastRound, held.stored.LastRound) {
			continue
		}
		for _, run := range held.runs {
			if !damaged[memberID{held.ID, run.Position}] {
				visit(run)
			}
		}
	}
}

// IsArchived reports whether an object that is not known to be damaged holds a round. It does no I/O.
func (l *Log) IsArchived(number uint64) (isArchived bool) {
	l.archive.visitRuns(number, number, func(run roundRun) { isArchived = isArchived || run.holdsRound(number) })
	return isArchived
}

// HasRound reports whether the log holds a round's outcomes. It does not read the object store.
func (l *Log) HasRound(number uint64) (bool, error) {
	_, _, err := l.GetProof(number)
	return err == nil || l.IsArchived(number), IgnoreNotFound(err)
}

// findPreviousRound returns the newest round below endRound that IsArchived, or 0.
func (a *archive) findPreviousRound(endRound uint64) (previous uint64) {
	visit := func(run roundRun) {
		if run.FirstRound < endRound {
			previous = max(previous, min(run.LastRound, endRound-1))
		}
	}
	// The first call spares the other volumes unless endRound follows a gap.
	if a.visitRuns(endRound-1, endRound-1, visit); previous+1 < endRound {
		a.visitRuns(0, endRound-1, visit)
	}
	return previous
}

// findNextRound returns the oldest round above number that an object holds, or 0.
func (a *archive) findNextRound(number uint64) (next uint64) {
	for _, held := range a.listVolumes() {
		if held.stored.LastRound <= number || next > 0 && held.stored.FirstRound >= next {
			continue
		}
		for _, run := range held.runs {
			if candidate := max(run.FirstRound, number+1); run.LastRound > number {
				next = min(cmp.Or(next, candidate), candidate)
			}
		}
	}
	return next
}
