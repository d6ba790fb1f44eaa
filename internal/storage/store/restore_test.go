package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func openRestorer(t require.TestingT, options Options) *Restorer {
	r, err := OpenRestorer(testDirectory, testChain, options)
	require.NoError(t, err)
	return r
}

func listMissingRanges(t require.TestingT, r *Restorer) []protocol.KeyRange {
	ranges, err := r.ListRanges()
	require.NoError(t, err)
	return ListMissingRanges(ranges)
}

func readChunk(t require.TestingT, source *Version, keys protocol.KeyRange, maxRows int) *Chunk {
	proof, err := source.Prove(keys, maxRows, math.MaxInt)
	require.NoError(t, err)
	chunk, err := VerifyChunk(testChain, source.Number(), source.Root(), keys, proof)
	require.NoError(t, err)
	return chunk
}

func ingestChunk(t require.TestingT, r *Restorer, chunk *Chunk) {
	segment := r.NewSegment()
	require.NoError(t, segment.AddChunk(chunk))
	require.NoError(t, segment.Ingest())
	require.ErrorContains(t, segment.Ingest(), "chunk_count=0")
}

// restoreRandomRanges ingests up to segmentCount segments, with each chunk from a random version.
func restoreRandomRanges(t *rapid.T, r *Restorer, versions []*Version, segmentCount int) {
	for missing := listMissingRanges(t, r); len(missing) > 0 && segmentCount > 0; missing = listMissingRanges(t, r) {
		segmentCount--
		keys := rapid.SampledFrom(missing).Draw(t, "missing")
		if split := keyGenerator.Draw(t, "split"); keys.Contains(split) {
			keys.Start = split
		}
		segment := r.NewSegment()
		for range 3 {
			source := versions[rapid.IntRange(0, len(versions)-1).Draw(t, "version")]
			chunk := readChunk(t, source, keys, rapid.IntRange(3, 20).Draw(t, "max_rows"))
			require.NoError(t, segment.AddChunk(chunk))
			if keys.Start = chunk.Keys().End; bytes.Equal(keys.Start, keys.End) {
				break
			}
		}
		require.NoError(t, segment.Ingest())
	}
}

func TestRestoreFromMixedVersionsGivesTheTargetStateAfterAnyPowerLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := drawModel(t)
		logs := []*pb.WriteLog{expected.buildLog()}
		versions := []*Version{applyLog(t, openStore(t, Options{}).AcquireLatest(), logs[0])}
		for range 5 {
			log := expected.drawLog(t)
			expected, logs, versions = expected.applyLog(log), append(logs, log), append(versions, applyLog(t, versions[len(versions)-1], log))
		}
		finishRestore := func(r *Restorer) *Store {
			s, err := r.Finish(6, expected.computeRoot(), func(number uint64) (*pb.WriteLog, error) { return logs[number-1], nil })
			require.NoError(t, err)
			requireState(t, expected, s.AcquireLatest())
			return s
		}

		// The destination holds an unrelated state, partly replaced by an abandoned restore.
		recorder := &crashRecorder{fs: storetest.NewDisk(), random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
		s := openStore(t, drawOptions(t, recorder.fs))
		commitLog(t, s, drawModel(t).buildLog())
		closeStore(t, s)
		r := openRestorer(t, drawOptions(t, errorfs.Wrap(recorder.fs, errorfs.InjectorFunc(recorder.observeOperation))))
		restoreRandomRanges(t, r, versions[:1], 1)
		require.NoError(t, r.ForgetRanges())
		restoreRandomRanges(t, r, versions[1:], math.MaxInt)
		closeStore(t, finishRestore(r))

		s = openStore(t, Options{FS: recorder.fs})
		require.EqualValues(t, 6, s.GetDurableNumber())
		log := expected.drawLog(t)
		requireState(t, expected.applyLog(log), commitLog(t, s, log))

		for _, image := range recorder.images {
			resumed := openRestorer(t, Options{FS: image.fs})
			for _, keys := range listMissingRanges(t, resumed) {
				ingestChunk(t, resumed, readChunk(t, versions[4], keys, math.MaxInt))
			}
			closeStore(t, finishRestore(resumed))
		}
	})
}

func TestIncompleteRestoreIsNeverOpenedOrFinished(t *testing.T) {
	source := commitLog(t, openStore(t, Options{}), buildNumberedModel("row/", 100).buildLog())
	fs := vfs.NewCrashableMem()
	r := openRestorer(t, Options{FS: fs})
	ingestChunk(t, r, readChunk(t, source, protocol.KeyRange{}, 10))
	_, err := Open(testDirectory, testChain, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	require.ErrorIs(t, err, ErrRestoreIncomplete)

	require.NoError(t, r.ForgetRanges())
	_, err = r.Finish(1, source.Root(), nil)
	require.ErrorContains(t, err, "missing_range_count=1")
	_, err = Open(testDirectory, testChain, Options{FS: fs})
	require.ErrorIs(t, err, ErrRestoreIncomplete)
}

func TestFinishWithAnotherRootForgetsTheRanges(t *testing.T) {
	source, options := commitLog(t, openStore(t, Options{}), model{"key": "value"}.buildLog()), Options{FS: vfs.NewMem()}
	r := openRestorer(t, options)
	ingestChunk(t, r, readChunk(t, source, protocol.KeyRange{}, 10))
	_, err := r.Finish(1, protocol.Hash{1}, nil)
	require.ErrorIs(t, err, ErrCorrupt)

	r = openRestorer(t, options)
	require.Equal(t, []protocol.KeyRange{{}}, listMissingRanges(t, r))
	require.NoError(t, r.Close())
}

func TestRestoreNeverRollsBackANewerStore(t *testing.T) {
	source, options := commitLog(t, openStore(t, Options{}), model{"key": "value"}.buildLog()), Options{FS: vfs.NewMem()}
	s := openStore(t, options)
	commitLog(t, s, nil)
	commitLog(t, s, nil)
	closeStore(t, s)

	r := openRestorer(t, options)
	require.EqualValues(t, 2, r.FindNewestNumber(nil))
	ingestChunk(t, r, readChunk(t, source, protocol.KeyRange{}, 10))
	_, err := r.Finish(1, source.Root(), nil)
	require.ErrorContains(t, err, "later version_number=2")
}

func TestImportedRowsGiveTheRootOfTheSameWrites(t *testing.T) {
	expected, options := buildNumberedModel("row/", 500), Options{FS: vfs.NewMem()}
	r := openRestorer(t, options)
	for _, keys := range []protocol.KeyRange{{Start: []byte("row/00123")}, {End: []byte("row/00123")}} {
		var rows []*pb.Row
		for _, row := range expected.listRows(keys) {
			rows = append(rows, &pb.Row{Key: []byte(row.key), Value: []byte(row.value)})
		}
		chunk, err := ImportRows(testChain, keys, rows)
		require.NoError(t, err)
		ingestChunk(t, r, chunk)

		stored, err := r.ReadRows(keys, 100, math.MaxInt)
		require.NoError(t, err)
		require.Equal(t, expected.listRows(keys)[:100], listProofRows(&pb.RangeProof{Rows: stored}))
	}
	s, err := r.FinishImport()
	require.NoError(t, err)
	closeStore(t, s)
	requireState(t, expected, openStore(t, options).AcquireLatest())
}

func TestRestoreWritesLargeTablesToARealDisk(t *testing.T) {
	expected, directory := model{}, t.TempDir()
	for index := range 9 {
		value := make([]byte, 300_001)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
		expected[string(rune('a'+index))] = string(value)
	}
	source := commitLog(t, openStore(t, Options{}), expected.buildLog())
	r, err := OpenRestorer(directory, testChain, Options{})
	require.NoError(t, err)
	ingestChunk(t, r, readChunk(t, source, protocol.KeyRange{}, math.MaxInt))
	s, err := r.Finish(1, source.Root(), nil)
	require.NoError(t, err)
	requireState(t, expected, s.AcquireLatest())
	closeStore(t, s)
}

func TestConcurrentSegmentsWriteOwnFilesAndAPowerLossKeepsOnlyTheIngestedOne(t *testing.T) {
	expected := buildNumberedModel("row/", 4000)
	source := commitLog(t, openStore(t, Options{FS: vfs.NewMem()}), expected.buildLog())
	disk := vfs.NewCrashableMem()
	countFiles := func(fs vfs.FS) int {
		names, err := fs.List(testDirectory)
		require.NoError(t, err)
		return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) }))
	}
	r := openRestorer(t, Options{FS: disk})
	lower := readChunk(t, source, protocol.KeyRange{}, 2000)
	unfinished, ingested := r.NewSegment(), r.NewSegment()
	require.NoError(t, unfinished.AddChunk(lower))
	require.NoError(t, ingested.AddChunk(readChunk(t, source, protocol.KeyRange{Start: lower.Keys().End}, math.MaxInt)))
	require.Equal(t, 2, countFiles(disk))
	require.NoError(t, ingested.Ingest())
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})

	// The file with the lower number joins the head later.
	require.NoError(t, unfinished.Ingest())
	resumed := openRestorer(t, Options{FS: crashed})
	require.Equal(t, len(resumed.store.writer.segments), countFiles(crashed))
	ingestChunk(t, resumed, lower)
	for _, complete := range []*Restorer{r, resumed} {
		s, err := complete.Finish(source.Number(), source.Root(), nil)
		require.NoError(t, err)
		rewriteAllFiles(t, s)
		restored := s.AcquireLatest()
		requireState(t, expected, restored)
		restored.Release()
		closeStore(t, s)
	}
}

func TestInterleavedSegmentsSurviveAPowerLossAtAnyStep(t *testing.T) {
	const rangeCount = 4
	expected := buildNumberedModel("row/", 1000)
	source := commitLog(t, openStore(t, Options{FS: vfs.NewMem()}), expected.buildLog())
	var chunks []*Chunk
	for start := []byte(nil); len(chunks) == 0 || len(start) > 0; start = chunks[len(chunks)-1].Keys().End {
		chunks = append(chunks, readChunk(t, source, protocol.KeyRange{Start: start}, len(expected)/rangeCount))
	}
	finishRestore := func(r *Restorer) {
		s, err := r.Finish(source.Number(), source.Root(), nil)
		require.NoError(t, err)
		rewriteAllFiles(t, s)
		requireState(t, expected, s.AcquireLatest())
		closeStore(t, s)
	}
	recorder := &crashRecorder{fs: storetest.NewDisk(), random: rand.New(rand.NewPCG(1, 1))}
	r := openRestorer(t, Options{FS: errorfs.Wrap(recorder.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recorder.captureImage(100)
		}
		return nil
	}))})
	segments := make([]*Segment, len(chunks))
	for index, chunk := range chunks {
		segments[index] = r.NewSegment()
		require.NoError(t, segments[index].AddChunk(chunk))
	}
	require.NoError(t, segments[1].Discard())
	require.NoError(t, segments[1].AddChunk(chunks[1]))
	for _, segment := range slices.Backward(segments) {
		require.NoError(t, segment.Ingest())
	}
	finishRestore(r)
	require.NotEmpty(t, recorder.images)
	for _, image := range recorder.images {
		resumed := openRestorer(t, Options{FS: image.fs})
		for _, keys := range listMissingRanges(t, resumed) {
			ingestChunk(t, resumed, readChunk(t, source, keys, math.MaxInt))
		}
		finishRestore(resumed)
	}
}
