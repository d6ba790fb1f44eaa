package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxFilesPercent allows twice the live bytes, and the segments that the last few flushes have retired. Those are
// large here, since each flush rewrites about a tenth of the state.
const maxFilesPercent = 300

// busyWriter overwrites random rows and appends to a queue, with versions always ahead of each flush as in a node.
type busyWriter struct {
	store    *Store
	tip      *Version
	expected model
	random   *rand.Rand
}

func newBusyWriter(t *testing.T, fs vfs.FS) *busyWriter {
	w := &busyWriter{expected: model{}, random: rand.New(rand.NewPCG(1, 2))}
	w.store = openStore(t, Options{FS: fs, limits: limits{maxPageEntries: 8, minSegmentBytes: 16 << 10}})
	for index := range 3000 {
		w.expected[fmt.Sprintf("row/%04d", index)] = fmt.Sprintf("%100d", index)
	}
	w.tip = commitLog(t, w.store, w.expected.buildLog()).Retain()
	return w
}

// runFlushes returns the greatest size of the files, in percent of the live bytes.
func (w *busyWriter) runFlushes(t *testing.T, flushCount int) (maxPercent uint64) {
	for range flushCount {
		flushed := w.tip.Retain()
		for range 3 {
			writes := NewBuffer(nil)
			writes.DeletePrefix(fmt.Appendf(nil, "queue/%06d/", int(w.tip.Number())-10))
			for index := range 10 {
				writes.Set(fmt.Appendf(nil, "row/%04d", w.random.IntN(1500)), fmt.Appendf(nil, "%100d", w.random.Int()))
				writes.Set(fmt.Appendf(nil, "queue/%06d/%d", w.tip.Number(), index), nil)
			}
			log := writes.BuildWriteLog()
			child := applyLog(t, w.tip, log)
			w.tip.Release()
			w.tip, w.expected = child, w.expected.applyLog(log)
		}
		require.NoError(t, w.store.CommitDurably(flushed))
		flushed.Release()
		require.LessOrEqual(t, sumSegmentBytes(w.store.writer.segments), 2*w.store.liveBytes+uint64(w.store.writer.maxSegmentBytes))
		maxPercent = max(maxPercent, 100*w.store.GetDiskUsage().TotalBytes/w.store.liveBytes)
	}
	return maxPercent
}

func TestFilesStayBoundedWhileVersionsAreAheadOfEachFlush(t *testing.T) {
	w := newBusyWriter(t, vfs.NewMem())
	require.LessOrEqual(t, w.runFlushes(t, 150), uint64(maxFilesPercent))
	require.Greater(t, w.store.moves.firstSegment, uint32(50))
	requireState(t, w.expected, w.tip)
}

func TestRetainedVersionPinsOnlyItsOwnSegments(t *testing.T) {
	w := newBusyWriter(t, vfs.NewMem())
	w.runFlushes(t, 20)
	exported, expected := w.tip.Retain(), w.expected
	w.runFlushes(t, 2)
	pinnedPercent := 100 * w.store.GetDiskUsage().TotalBytes / w.store.liveBytes
	require.LessOrEqual(t, w.runFlushes(t, 150), maxFilesPercent+pinnedPercent)
	require.Greater(t, w.store.moves.firstSegment, exported.view.newestSegment)
	requireState(t, expected, exported)

	exported.Release()
	require.LessOrEqual(t, w.runFlushes(t, 1), uint64(maxFilesPercent))
}

func hasBytesInAnyFile(t *testing.T, fs vfs.FS, searched string) bool {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		file, err := fs.Open(fs.PathJoin(testDirectory, name))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		if bytes.Contains(content, []byte(searched)) {
			return true
		}
	}
	return false
}

func TestRewriteErasesDeletedRowsOnceNoVersionNeedsThem(t *testing.T) {
	fs := vfs.NewCrashableMem()
	w := newBusyWriter(t, fs)
	secrets := []string{"deleted-key", "inline-value", "external-value", "overwritten-value"}
	added := model{
		"row/0100/" + secrets[0]: secrets[1], "row/0200/": secrets[2] + string(make([]byte, maxInlineValueBytes)), "row/2900": secrets[3],
	}
	w.tip.Release()
	reader := commitLog(t, w.store, added.buildLog()).Retain()
	// The secrets move into full records, which the deletions leave in place.
	rewriteAllFiles(t, w.store)
	deletion := &pb.WriteLog{DeletedPrefixes: [][]byte{[]byte("row/0100/"), []byte("row/0200/")}, Writes: []*pb.Write{{Key: []byte("row/2900")}}}
	latest := commitLog(t, w.store, deletion)
	require.NoError(t, w.store.Flush())

	require.NoError(t, w.store.RewriteFiles(time.Now().Add(-time.Hour)))
	require.Empty(t, w.store.retired)
	rewriteAllFiles(t, w.store)
	requireState(t, w.expected.applyLog(added.buildLog()), reader)
	for _, secret := range secrets {
		require.True(t, hasBytesInAnyFile(t, fs, secret), secret)
	}
	reader.Release()
	require.NoError(t, w.store.Flush())
	for _, secret := range secrets {
		require.False(t, hasBytesInAnyFile(t, fs.CrashClone(vfs.CrashCloneCfg{}), secret), secret)
	}
	requireState(t, w.expected.applyLog(deletion), latest)
}

func TestSmallChangeWritesADeltaInsteadOfThePage(t *testing.T) {
	s, state := openStore(t, Options{}), model{}
	for index := range maxPageEntries {
		state[fmt.Sprintf("row/%c", index)] = fmt.Sprintf("%100d", index)
	}
	commitLog(t, s, state.buildLog())
	require.NoError(t, s.Flush())
	fullBytes := s.lastFlushBytes
	commitLog(t, s, model{"row/\x05": fmt.Sprintf("%100d", 0)}.buildLog())
	require.NoError(t, s.Flush())
	require.Less(t, s.lastFlushBytes, fullBytes/20)
}

func TestCloneIsIndependentOfItsSource(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, state := openStore(t, Options{FS: fs}), buildNumberedModel("row/", 300)
	commitLog(t, s, state.buildLog())
	require.NoError(t, s.Clone("clone"))
	require.ErrorContains(t, s.Clone("clone"), "already exists")
	commitLog(t, s, &pb.WriteLog{DeletedPrefixes: [][]byte{[]byte("row/001")}})
	rewriteAllFiles(t, s)

	clone, err := Open("clone", testChain, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	require.NoError(t, err)
	requireState(t, state, clone.AcquireLatest())
	closeStore(t, clone)
}

func TestSplitKeyDividesTheEstimatedBytes(t *testing.T) {
	w := newBusyWriter(t, vfs.NewMem())
	for _, isFlushed := range []bool{false, true} {
		if isFlushed {
			require.NoError(t, w.store.Flush())
		}
		keys := protocol.KeyRange{Start: []byte("row/1000"), End: []byte("row/2000")}
		sizeBytes, err := w.tip.EstimateBytes(keys)
		require.NoError(t, err)
		require.InEpsilon(t, 120_000, sizeBytes, 0.15)
		split, err := w.tip.FindSplitKey(keys)
		require.NoError(t, err)
		require.True(t, string(split) > "row/1300" && string(split) < "row/1700", "split=%q", split)
	}
}

func TestIdleFlushesFreeTheSpaceOfDeletedRows(t *testing.T) {
	w := newBusyWriter(t, vfs.NewMem())
	w.runFlushes(t, 20)
	require.NoError(t, w.store.Commit(w.tip))
	w.tip.Release()
	commitLog(t, w.store, &pb.WriteLog{DeletedPrefixes: [][]byte{nil}})
	for range 1 + len(w.store.writer.segments) {
		require.NoError(t, w.store.Flush())
	}
	require.LessOrEqual(t, w.store.GetDiskUsage().TotalBytes, uint64(w.store.limits.minSegmentBytes))
}
