package roundlog

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

// generateID returns the ID of a transaction of appendSegments.
func generateID(round uint64, index int) (transactionID protocol.Hash) {
	binary.BigEndian.PutUint64(transactionID[:], rand.NewPCG(round, uint64(index)).Uint64())
	return transactionID
}

// appendSegments gives each round of [firstRound, lastRound] its own sealed segment.
func appendSegments(t testing.TB, target *stream, firstRound, lastRound uint64, idCount int) {
	for round := firstRound; round <= lastRound; round++ {
		added := record{round: round, payload: []byte{}}
		for index := range idCount {
			added.ids = append(added.ids, newIDEntry(generateID(round, index), round))
		}
		require.NoError(t, target.appendRecords(writeAtOnce, added))
		require.NoError(t, target.sealAllSegments())
	}
}

func requireAllIDs(t *testing.T, log *Log, firstRound, lastRound uint64, idCount int) {
	t.Helper()
	for round := firstRound; round <= lastRound; round++ {
		for index := 0; index < idCount; index += 1 + idCount/40 {
			require.Equal(t, []uint64{round}, listRounds(t, log, generateID(round, index)))
		}
	}
}

// openCountingFS counts the files that are opened for reading.
type openCountingFS struct {
	vfs.FS
	openCount int
}

func (fs *openCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	fs.openCount++
	return fs.FS.Open(name, options...)
}

func listIndexFiles(t *testing.T, disk vfs.FS) []string {
	names, err := disk.List("rounds")
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasSuffix(name, mergedIndexSuffix) && !strings.HasSuffix(name, incompleteIndexSuffix)
	})
}

func TestUnknownIDReadsFewFilesAndIsChargedForEach(t *testing.T) {
	const lastRound, idCount = maxIndexMembers + 2*mergeWidth + 3, 3
	files := vfs.NewCrashableMem()
	log := openLog(t, files)
	appendSegments(t, log.receipts, 1, lastRound, idCount)
	require.True(t, log.NeedsIndexMerge())
	require.NoError(t, log.MergeIndexes(t.Context()))
	require.False(t, log.NeedsIndexMerge())
	require.Len(t, listIndexFiles(t, files), 3)

	disk := &openCountingFS{FS: files.CrashClone(vfs.CrashCloneCfg{})}
	log = openLog(t, disk)
	disk.openCount = 0
	seekCount := 0
	for number, err := range log.FindRounds(generateID(0, 0), func(count int) { seekCount += count }) {
		require.Failf(t, "an unknown ID was found", "round=%d error=%v", number, err)
	}
	require.Equal(t, 3+3, disk.openCount)
	require.Equal(t, 6*seeksPerSegment+3*seeksPerDiskRead, seekCount)
	requireAllIDs(t, log, 1, lastRound, idCount)
}

func TestMergeInSeveralStepsKeepsEveryRow(t *testing.T) {
	const idCount = mergeStepPages*tablePageBytes/idEntryBytes/mergeWidth + 1000
	log := openLog(t, vfs.NewMem())
	appendSegments(t, log.backfill, 1, mergeWidth, idCount)
	require.Len(t, listStepEnds(log.backfill.listSegments()), 2)
	require.NoError(t, log.MergeIndexes(t.Context()))

	merged := log.backfill.indexes[0]
	reader, err := log.backfill.openIndex(merged.number)
	require.NoError(t, err)
	defer reader.close()
	var rows []idEntry
	require.NoError(t, reader.scanTable(merged.rows, idEntryBytes, 0, math.MaxUint64, func(row []byte) {
		rows = append(rows, binary.BigEndian.Uint64(row))
	}))
	require.Equal(t, mergeWidth*idCount, len(rows))
	require.True(t, slices.IsSorted(rows))
	requireAllIDs(t, log, 1, mergeWidth, idCount)
}

func TestDamagedOrMissingIndexLosesNoReceiptAndIsRebuilt(t *testing.T) {
	const idCount = 2
	disk := vfs.NewMem()
	log := openLog(t, disk)
	appendSegments(t, log.receipts, 1, mergeWidth, idCount)
	require.NoError(t, log.MergeIndexes(t.Context()))
	files, name := readFiles(t, disk), listIndexFiles(t, disk)[0]
	requireRebuilt := func(log *Log, disk vfs.FS) {
		requireAllIDs(t, log, 1, mergeWidth, idCount)
		require.True(t, log.NeedsIndexMerge())
		require.NoError(t, log.MergeIndexes(t.Context()))
		require.Len(t, listIndexFiles(t, disk), 1)
		requireAllIDs(t, log, 1, mergeWidth, idCount)
	}
	for offset := 0; offset < len(files[name]); offset += 13 {
		damaged := slices.Clone(files[name])
		damaged[offset] ^= 1
		for _, content := range [][]byte{damaged, damaged[:offset]} {
			disk := createDisk(t, files, name, content)
			options := store.Options{FS: disk, ReportCorruption: func(err error) { t.Errorf("offset=%d: %v", offset, err) }}
			log, err := Open("rounds", protocol.NewChain("test"), options)
			require.NoError(t, err)
			requireRebuilt(log, disk)
			require.NoError(t, log.Close())
		}
	}
	require.NoError(t, disk.Remove("rounds/"+name))
	requireRebuilt(log, disk)
}

func TestIndexEndsWithItsSegmentsAndCoversNoOtherWithTheirNumbers(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk)
	appendSegments(t, log.receipts, 1, mergeWidth, 1)
	require.NoError(t, log.MergeIndexes(t.Context()))
	name := listIndexFiles(t, disk)[0]
	content := readFiles(t, disk)[name]
	require.NoError(t, log.receipts.deleteBelow(mergeWidth))
	require.Empty(t, listRounds(t, log, generateID(1, 0)))
	requireAllIDs(t, log, mergeWidth, mergeWidth, 1)
	require.NoError(t, log.receipts.deleteBelow(mergeWidth+1))
	require.Empty(t, listIndexFiles(t, disk))

	// The next start numbers its segments from 1 again.
	log = openLog(t, disk)
	appendSegments(t, log.receipts, 101, 102, 1)
	require.NoError(t, log.directory.replaceFile(name, content))
	require.NoError(t, log.directory.replaceFile("receipts"+incompleteIndexSuffix, content))
	requireAllIDs(t, openLog(t, disk), 101, 102, 1)
	require.Empty(t, listIndexFiles(t, disk))
}

func TestCanceledMergeLeavesNoFile(t *testing.T) {
	disk := vfs.NewMem()
	log := openLog(t, disk)
	appendSegments(t, log.receipts, 1, mergeWidth, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, log.MergeIndexes(ctx), context.Canceled)
	require.Empty(t, listIndexFiles(t, disk))
	requireAllIDs(t, log, 1, mergeWidth, 1)
}

// BenchmarkUnknownID has as many segments as seven days at 4,600 tx/s, with a hundredth of their IDs.
func BenchmarkUnknownID(b *testing.B) {
	const segmentCount, idCount = 2900, 10_000
	path := b.TempDir()
	log, err := Open(path, protocol.NewChain("test"), store.Options{})
	require.NoError(b, err)
	defer func() { require.NoError(b, log.Close()) }()
	appendSegments(b, log.receipts, 1, segmentCount, idCount)
	evictFiles := func(b *testing.B) {
		b.StopTimer()
		defer b.StartTimer()
		for _, step := range log.receipts.listSearchSteps() {
			name := log.receipts.getFileName(step.lastNumber, true)
			if step.merged != nil {
				name = log.receipts.getIndexName(step.merged.number)
			}
			file, err := vfs.Default.Open(filepath.Join(path, name))
			require.NoError(b, err)
			evictCachedPages(file.Fd(), math.MaxUint32)
			require.NoError(b, file.Close())
		}
	}
	measureLookups := func(name string, prepare func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			seekCount := 0
			for b.Loop() {
				prepare(b)
				for number, err := range log.FindRounds(generateID(0, 0), func(count int) { seekCount += count }) {
					b.Fatalf("an unknown ID was found: round=%d error=%v", number, err)
				}
			}
			b.ReportMetric(float64(seekCount)*float64(protocol.SeekCost)/float64(b.N), "charged-ns/op")
		})
	}
	measureLookups("segments/cached", func(*testing.B) {})
	measureLookups("segments/uncached", evictFiles)
	require.NoError(b, log.MergeIndexes(b.Context()))
	measureLookups("merged/cached", func(*testing.B) {})
	measureLookups("merged/uncached", evictFiles)
}
