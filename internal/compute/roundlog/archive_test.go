package roundlog

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/objectstore"
	"github.com/maren-ledger/maren/internal/storage/objectstore/objectstoretest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// The test logs have four segments of ten rounds, of which the last stays on the disk.
const archiveRoundCount, lastMovedRound = 40, 30

var (
	movingPolicy = ArchivePolicy{MovesSegments: true, DurableRound: archiveRoundCount, MinTimeUnixMs: math.MinInt64}
	idlePolicy   = ArchivePolicy{MinTimeUnixMs: math.MinInt64}
	errOutage    = errors.New("outage")
)

func attachArchive(t testing.TB, disk vfs.FS, bucket objectstore.Bucket) *Log {
	log, err := Open("rounds", protocol.NewChain("test"), store.Options{FS: disk, ReportCorruption: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	config := ArchiveConfig{Path: "archive", Prefix: "node/"}
	if bucket != nil {
		config.Store = objectstore.New(bucket, 0)
	}
	require.NoError(t, log.AttachArchive(config))
	return log
}

func appendArchiveRounds(t *testing.T, log *Log) {
	for number := uint64(1); number <= archiveRoundCount; number++ {
		require.NoError(t, log.AppendRound(buildRound(number)))
		if number%10 == 0 {
			require.NoError(t, log.receipts.sealAllSegments())
		}
	}
	require.NoError(t, log.PruneWriteLogs(archiveRoundCount, 0))
	require.NoError(t, log.Sync())
}

// createArchive returns a closed log, and the names of its three objects.
func createArchive(t *testing.T) (*vfs.MemFS, *objectstoretest.Bucket, []string) {
	disk, bucket := vfs.NewMem(), &objectstoretest.Bucket{}
	log := attachArchive(t, disk, bucket)
	appendArchiveRounds(t, log)
	require.NoError(t, log.MaintainArchive(t.Context(), movingPolicy))
	require.NoError(t, log.Close())
	names := slices.Sorted(maps.Keys(bucket.CopyObjects()))
	require.Len(t, names, 3)
	require.Len(t, listReceiptSegments(t, disk), 1)
	return disk, bucket, names
}

// lookUpReceipt finds a round by its transaction, as the API does.
func lookUpReceipt(log *Log, expectedRound uint64) error {
	for number, err := range log.FindRounds(getTransactionID(expectedRound), func(int) {}) {
		if err != nil {
			return err
		}
		round, err := log.GetOutcomes(number)
		if expected := buildRound(expectedRound); err == nil && (!proto.Equal(round.Proof, expected.Proof) || !proto.Equal(round.Outcomes[0], expected.Outcomes[0])) {
			return errors.New("wrong receipt")
		}
		return err
	}
	return ErrNotFound
}

func requireReceipts(t *testing.T, log *Log, firstRound, lastRound uint64, expectedErr error) {
	t.Helper()
	for number := firstRound; number <= lastRound; number++ {
		require.ErrorIs(t, lookUpReceipt(log, number), expectedErr, "round=%d", number)
		_, err := log.GetEncodedOutcomes(number)
		require.ErrorIs(t, err, expectedErr, "round=%d", number)
	}
}

// listOpenGaps returns the marks whose parent is missing.
func listOpenGaps(t *testing.T, log *Log) []uint64 {
	marks, err := log.ListGaps()
	require.NoError(t, err)
	return slices.DeleteFunc(marks, func(mark uint64) bool {
		hasParent, err := log.HasRound(mark - 1)
		require.NoError(t, err)
		return hasParent || mark == 1
	})
}

func findArchiveFile(t *testing.T, disk vfs.FS, suffix string) string {
	names, err := disk.List("archive")
	require.NoError(t, err)
	return "archive/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]
}

func TestMovedRoundsAreServedAndOnlyTheirReadsNeedTheStore(t *testing.T) {
	disk, bucket, _ := createArchive(t)
	requireReceipts(t, attachArchive(t, disk, bucket), 1, archiveRoundCount, nil)

	bucket.BeforeRequest = func(context.Context) error {
		t.Error("unexpected request")
		return errOutage
	}
	log := attachArchive(t, disk, bucket)
	require.Empty(t, listOpenGaps(t, log))
	require.ErrorIs(t, lookUpReceipt(log, archiveRoundCount+1), ErrNotFound)
	history, err := log.MeasureHistory()
	require.NoError(t, err)
	require.EqualValues(t, 1, history.FirstRound)
	for number := uint64(1); number < archiveRoundCount; number++ {
		previous, previousErr := log.FindPreviousProof(number + 1)
		next, nextErr := log.FindNextProof(number)
		require.NoError(t, errors.Join(previousErr, nextErr))
		require.Equal(t, []uint64{number, number + 1}, []uint64{previous, next})
	}
	require.NoError(t, log.RecordRetention(Retention{MaxAge: time.Hour}))
	_, err = log.PruneHistory(archiveRoundCount, (lastMovedRound+3)*1000, math.MaxUint64)
	require.NoError(t, err)
}

func TestSegmentsStayWhileTheyAreNeededOrWithinTheLimit(t *testing.T) {
	bucket := &objectstoretest.Bucket{}
	log := attachArchive(t, vfs.NewMem(), bucket)
	for number := uint64(1); number <= 60; number++ {
		round := buildRound(number)
		if number == 5 {
			round.Proof.Commitment.Path = nil
		}
		require.NoError(t, log.AppendRound(round))
		if number%10 == 0 {
			require.NoError(t, log.receipts.sealAllSegments())
		}
	}
	listMoved := func(durableRound, maxLocalBytes uint64) (lastRounds []uint64) {
		policy := movingPolicy
		policy.DurableRound, policy.MaxLocalBytes = durableRound, maxLocalBytes
		require.NoError(t, log.MaintainArchive(t.Context(), policy))
		return slices.DeleteFunc([]uint64{10, 20, 30, 40, 50, 60}, func(number uint64) bool { return !log.IsArchived(number) })
	}
	require.Empty(t, listMoved(60, 0), "the write logs need their receipts")
	require.NoError(t, log.PruneWriteLogs(60, 0))
	require.Empty(t, listMoved(20, 0), "the state needs round 20, and round 5 its proof")
	segmentBytes := uint64(log.receipts.listSegments()[1].sizeBytes)
	require.Empty(t, listMoved(60, 5*segmentBytes))
	require.Equal(t, []uint64{20, 30, 40}, listMoved(60, 3*segmentBytes))
}

func TestOutageOrMissingSettingIsNeitherDamageNorAbsence(t *testing.T) {
	disk, bucket, _ := createArchive(t)
	bucket.BeforeRequest = func(context.Context) error { return errOutage }
	for _, log := range []*Log{attachArchive(t, disk, bucket), attachArchive(t, disk, nil)} {
		requireReceipts(t, log, 1, lastMovedRound, ErrArchiveUnavailable)
		requireReceipts(t, log, lastMovedRound+1, archiveRoundCount, nil)
		require.Error(t, log.MaintainArchive(t.Context(), movingPolicy))
		require.Positive(t, log.GetArchiveStatus().FailureCount)
		require.Zero(t, log.GetArchiveStatus().DamagedCount)
		require.Empty(t, listOpenGaps(t, log))
	}
}

func TestDamagedObjectIsRefusedUntilTheBackfillHasReplacedIt(t *testing.T) {
	disk, bucket, names := createArchive(t)
	altered := slices.Clone(bucket.CopyObjects()[names[1]])
	altered[0] ^= 1
	bucket.SetObject(names[1], altered)
	log := attachArchive(t, disk, bucket)
	requireReceipts(t, log, 11, 20, ErrArchiveUnavailable)
	requireReceipts(t, log, 21, archiveRoundCount, nil)
	for number := uint64(20); number > 10; number-- {
		require.Error(t, log.MaintainArchive(t.Context(), idlePolicy))
		require.Equal(t, []uint64{number + 1}, listOpenGaps(t, log))
		require.Equal(t, 1, log.GetArchiveStatus().DamagedCount)
		requireReceipts(t, log, 11, number, ErrArchiveUnavailable)
		require.NoError(t, log.FillGap(buildRound(number)))
	}
	require.NoError(t, log.backfill.sealAllSegments())
	require.ErrorIs(t, log.MaintainArchive(t.Context(), movingPolicy), objectstore.ErrDamaged, "the last failed read")
	require.NoError(t, log.MaintainArchive(t.Context(), movingPolicy))
	require.NotContains(t, bucket.CopyObjects(), names[1])
	require.Len(t, bucket.CopyObjects(), 3)
	require.Empty(t, log.backfill.listSegments())
	requireReceipts(t, attachArchive(t, disk, bucket), 1, archiveRoundCount, nil)
}

func TestProbeFindsMissingObjectsAndTheirReturn(t *testing.T) {
	disk, bucket, names := createArchive(t)
	objects, log := bucket.CopyObjects(), attachArchive(t, disk, bucket)
	for _, name := range names {
		bucket.SetObject(name, nil)
	}
	require.ErrorIs(t, log.MaintainArchive(t.Context(), movingPolicy), objectstore.ErrDamaged)
	require.Len(t, listOpenGaps(t, log), 1)
	for name, content := range objects {
		bucket.SetObject(name, content)
	}
	log.archive.maintenance.probeTime = time.Time{}
	require.NoError(t, log.MaintainArchive(t.Context(), movingPolicy))
	require.Empty(t, listOpenGaps(t, log))
}

func TestLostIndexIsRefusedAndRebuiltFromTheObjects(t *testing.T) {
	disk, bucket, _ := createArchive(t)
	require.NoError(t, disk.Remove(findArchiveFile(t, disk, mergedIndexSuffix)))
	log := attachArchive(t, disk, bucket)
	require.ErrorIs(t, lookUpReceipt(log, 1), ErrArchiveUnavailable)
	require.Error(t, log.MaintainArchive(t.Context(), movingPolicy))
	require.Zero(t, log.GetArchiveStatus().DamagedCount)
	requireReceipts(t, attachArchive(t, disk, bucket), 1, archiveRoundCount, nil)
}

func TestRoundsOfALostManifestAreAGap(t *testing.T) {
	for _, lose := range []func(disk vfs.FS) error{
		func(disk vfs.FS) error { return disk.RemoveAll("archive") },
		func(disk vfs.FS) error {
			_, err := disk.Create(findArchiveFile(t, disk, manifestSuffix), vfs.WriteCategoryUnspecified)
			return err
		},
	} {
		disk, bucket, _ := createArchive(t)
		require.NoError(t, lose(disk))
		log := attachArchive(t, disk, bucket)
		require.Equal(t, []uint64{lastMovedRound + 1}, listOpenGaps(t, log))
		_ = log.MaintainArchive(t.Context(), movingPolicy)
		require.Len(t, bucket.CopyObjects(), 3, "the operator may restore the manifest")

		bucket.SetObject("node2/object", []byte{1})
		_ = log.MaintainArchive(t.Context(), ArchivePolicy{})
		require.Equal(t, []string{"node2/object"}, slices.Collect(maps.Keys(bucket.CopyObjects())), "the host is no longer an archive")
	}
}

func TestRoundsOfADamagedManifestAreRefusedUntilTheBackfillHasReplacedThem(t *testing.T) {
	disk, bucket, _ := createArchive(t)
	_, err := disk.Create(findArchiveFile(t, disk, manifestSuffix), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	log := attachArchive(t, disk, bucket)
	requireReceipts(t, log, lastMovedRound+1, archiveRoundCount, nil)
	for number := uint64(lastMovedRound); number > 0; number-- {
		require.ErrorIs(t, lookUpReceipt(log, number), ErrArchiveUnavailable, "round=%d", number)
		_, err = log.FindNextProof(number)
		require.ErrorIs(t, err, ErrArchiveUnavailable, "round=%d must not count as pruned", number)
		require.NoError(t, log.FillGap(buildRound(number)))
	}
	requireReceipts(t, log, 1, archiveRoundCount, nil)
	require.NoError(t, log.UnmarkGap(1))
	require.ErrorIs(t, lookUpReceipt(log, archiveRoundCount+1), ErrNotFound)
}

func TestArchiveOutlastsItsLog(t *testing.T) {
	disk, bucket, _ := createArchive(t)
	require.NoError(t, disk.RemoveAll("rounds"))
	requireReceipts(t, attachArchive(t, disk, bucket), 1, lastMovedRound, nil)
}

func TestMoveOfBackfilledSegmentsKeepsTheGapBelowThem(t *testing.T) {
	disk, bucket := vfs.NewCrashableMem(), &objectstoretest.Bucket{}
	log := attachArchive(t, disk, bucket)
	require.NoError(t, log.MarkGap(archiveRoundCount))
	require.NoError(t, log.AppendRound(buildRound(archiveRoundCount)))
	for number := uint64(archiveRoundCount - 1); number > 10; number-- {
		require.NoError(t, log.FillGap(buildRound(number)))
	}
	require.NoError(t, log.backfill.sealAllSegments())
	require.NoError(t, log.MaintainArchive(t.Context(), movingPolicy))
	log = attachArchive(t, disk.CrashClone(vfs.CrashCloneCfg{}), bucket)
	require.Empty(t, log.backfill.listSegments())
	require.Equal(t, []uint64{11}, listOpenGaps(t, log))
	requireReceipts(t, log, 11, archiveRoundCount, nil)
}

func TestExpiryDeletesObjectsAndKeepsEveryLaterRound(t *testing.T) {
	disk, bucket, names := createArchive(t)
	log, policy := attachArchive(t, disk, bucket), ArchivePolicy{MinTimeUnixMs: 15_000}
	bucket.BeforeRequest = func(context.Context) error { return errOutage }
	require.ErrorIs(t, log.MaintainArchive(t.Context(), policy), errOutage)
	requireReceipts(t, log, 1, 10, ErrNotFound)
	require.Zero(t, log.archive.listVolumes()[0].members[0].Key, "the key goes even if the object cannot")
	require.EqualValues(t, 1000, log.FindOldestStoredTime(math.MaxUint64))

	bucket.BeforeRequest = nil
	log = attachArchive(t, disk, bucket)
	require.NoError(t, log.MaintainArchive(t.Context(), policy))
	require.Equal(t, names[2:], slices.Collect(maps.Keys(bucket.CopyObjects())))
	_, err := log.PruneHistory(archiveRoundCount, policy.MinTimeUnixMs, math.MaxUint64)
	require.NoError(t, err)
	requireReceipts(t, log, 1, 14, ErrNotFound)
	requireReceipts(t, log, 15, archiveRoundCount, nil)

	require.NoError(t, log.MaintainArchive(t.Context(), ArchivePolicy{MinTimeUnixMs: (lastMovedRound + 1) * 1000}))
	require.Empty(t, bucket.CopyObjects())
	_, err = disk.Stat("archive")
	require.Error(t, err)
}

// Each operation of the disk and of the bucket is once the last before a power loss, and once the only one that fails.
func TestFailureAtAnyStepLosesNoRoundAndNoObject(t *testing.T) {
	const firstKeptRound = 15
	policies := []ArchivePolicy{movingPolicy, {MinTimeUnixMs: firstKeptRound * 1000}}
	initial := vfs.NewCrashableMem()
	log := attachArchive(t, initial, nil)
	appendArchiveRounds(t, log)
	require.NoError(t, log.Close())
	random := rand.New(rand.NewPCG(1, 1))
	for failingStep, hasFailed := int64(1), true; hasFailed; failingStep++ {
		disk, bucket, crashedBucket := initial.CrashClone(vfs.CrashCloneCfg{}), &objectstoretest.Bucket{}, &objectstoretest.Bucket{}
		var crashed *vfs.MemFS
		var remainingSteps atomic.Int64
		countStep := func() error {
			if remainingSteps.Add(-1) != 0 {
				return nil
			}
			crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			for name, content := range bucket.CopyObjects() {
				crashedBucket.SetObject(name, content)
			}
			return errOutage
		}
		bucket.BeforeRequest = func(context.Context) error { return countStep() }
		log := attachArchive(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				return nil
			}
			return countStep()
		})), bucket)
		remainingSteps.Store(failingStep)
		for _, policy := range policies {
			_ = log.MaintainArchive(t.Context(), policy)
		}
		remainingSteps.Store(-1)
		if hasFailed = crashed != nil; !hasFailed {
			require.Greater(t, failingStep, int64(40))
			break
		}
		for recoveredDisk, recoveredBucket := range map[*vfs.MemFS]*objectstoretest.Bucket{disk: bucket, crashed: crashedBucket} {
			log := attachArchive(t, recoveredDisk, recoveredBucket)
			requireReceipts(t, log, firstKeptRound, archiveRoundCount, nil)
			require.NoError(t, log.MaintainArchive(t.Context(), idlePolicy))
			var storedNames []string
			for _, held := range log.archive.listVolumes() {
				for _, run := range held.runs {
					storedNames = append(storedNames, log.archive.getObject(held, run.Position).Name)
				}
			}
			require.ElementsMatch(t, storedNames, slices.Collect(maps.Keys(recoveredBucket.CopyObjects())), "failing_step=%d", failingStep)
		}
	}
}

func TestRoundIsNeverAbsentWhileItMovesInEitherDirection(t *testing.T) {
	log := attachArchive(t, vfs.NewMem(), &objectstoretest.Bucket{})
	appendArchiveRounds(t, log)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for !isDone.Load() {
				// A reader of an object that is being deleted may be refused.
				if !assert.NoError(t, ignoreUnavailable(lookUpReceipt(log, 5))) {
					return
				}
			}
		})
	}
	for range 50 {
		assert.NoError(t, log.backfill.sealAllSegments())
		_ = log.MaintainArchive(t.Context(), movingPolicy)
		assert.True(t, log.IsArchived(5))
		_ = log.MaintainArchive(t.Context(), ArchivePolicy{MinTimeUnixMs: 2000})
		assert.False(t, log.IsArchived(5))
	}
	isDone.Store(true)
	readers.Wait()
}

func TestVolumeIndexWithSeveralPagesOfKeysFindsEveryID(t *testing.T) {
	const segmentCount, idCount = 3, 100_000
	log := attachArchive(t, vfs.NewMem(), &objectstoretest.Bucket{})
	var members []localSegment
	appendSegments(t, log.receipts, 1, segmentCount, idCount)
	for _, held := range log.receipts.listSegments() {
		members = append(members, localSegment{held, log.receipts})
	}
	require.NoError(t, createDirectory(log.directory.fs, "archive"))
	indexed := &volume{}
	require.NoError(t, log.archive.writeVolumeIndex(t.Context(), indexed, log.receipts.listSegments(), func(position int, read func(*segmentReader) error) error {
		return members[position].readUnchanged(read)
	}))
	require.Len(t, indexed.indexKeys, 2)
	for position := range uint32(segmentCount) {
		for index := 0; index < idCount; index += 97 {
			positions, err := log.archive.searchVolumeIndex(indexed, newIDEntry(generateID(uint64(position)+1, index), 0))
			require.NoError(t, err)
			require.Equal(t, []uint32{position}, positions)
		}
	}
}

// BenchmarkTenYearArchive has the manifests of ten years at 4,600 tx/s. Their indexes are links to one small file, so
// a lookup waits for no disk.
func BenchmarkTenYearArchive(b *testing.B) {
	const volumeCount, segmentRounds, indexKeyCount = 11_600, 1062, 481
	b.Chdir(b.TempDir())
	log := attachArchive(b, vfs.Default, nil)
	appendSegments(b, log.receipts, 1, 1, 250_000)
	require.NoError(b, createDirectory(vfs.Default, "archive"))
	template, source := &volume{}, localSegment{log.receipts.listSegments()[0], log.receipts}
	require.NoError(b, log.archive.writeVolumeIndex(b.Context(), template, []segment{source.segment}, func(_ int, read func(*segmentReader) error) error {
		return source.readUnchanged(read)
	}))
	require.NoError(b, log.Close())
	for index := range uint64(volumeCount) {
		created := *template
		binary.BigEndian.PutUint64(created.ID[:], index+1)
		for position := range uint32(maxIndexMembers) {
			firstRound := 2 + (index*maxIndexMembers+uint64(position))*segmentRounds
			run := roundRun{firstRound, firstRound + segmentRounds - 1, position}
			member := indexMember{Bounds: roundBounds{FirstRound: run.FirstRound, LastRound: run.LastRound}}
			created.members, created.runs = append(created.members, volumeMember{Segment: member, State: memberStored}), append(created.runs, run)
		}
		require.NoError(b, os.WriteFile("archive/"+created.ID.getFileName(manifestSuffix), appendChecksum(created.encodeManifest(), 0, 0), 0o600))
		require.NoError(b, os.Link("archive/"+template.ID.getFileName(mergedIndexSuffix), "archive/"+created.ID.getFileName(mergedIndexSuffix)))
	}
	startTime := time.Now()
	log = attachArchive(b, vfs.Default, nil)
	startDuration := time.Since(startTime)
	for b.Loop() {
		require.ErrorIs(b, lookUpReceipt(log, 0), ErrNotFound)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc+volumeCount*indexKeyCount*8)/1e6, "MB")
	b.ReportMetric(startDuration.Seconds(), "s/start")
	require.NoError(b, log.Close())
}
