package store

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

// slowDisk delays each read that was not announced by readDuration.
type slowDisk struct {
	vfs.FS
	readDuration time.Duration
	// ignoresFirstAnnouncements applies to those before the first read of a record.
	ignoresFirstAnnouncements bool

	mutex                        sync.Mutex
	announced                    map[string][][2]int64
	unannouncedCount, totalCount int
	// queuedBytes counts the announcements since the latest read.
	queuedBytes, maxQueuedBytes int64
}

type slowFile struct {
	vfs.File
	disk *slowDisk
	path string
}

func (d *slowDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	return slowFile{file, d, path}, err
}

func (f slowFile) Prefetch(offset, sizeBytes int64) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.queuedBytes += sizeBytes
	f.disk.maxQueuedBytes = max(f.disk.maxQueuedBytes, f.disk.queuedBytes)
	if f.disk.totalCount > 0 || !f.disk.ignoresFirstAnnouncements {
		f.disk.announced[f.path] = append(f.disk.announced[f.path], [2]int64{offset, offset + sizeBytes})
	}
	return nil
}

func (f slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.disk.recordRead(f.path, offset, len(buffer)) {
		time.Sleep(f.disk.readDuration)
	}
	return f.File.ReadAt(buffer, offset)
}

func (d *slowDisk) recordRead(path string, offset int64, sizeBytes int) (wasAnnounced bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A read of one byte is no record. It only waits for an announcement.
	if d.queuedBytes = 0; sizeBytes == 1 {
		return true
	}
	d.totalCount++
	for _, span := range d.announced[path] {
		if span[0] <= offset && offset < span[1] {
			return true
		}
	}
	d.unannouncedCount++
	return false
}

// openOnSlowDisk returns a version with 20,000 rows, none of them cached.
func openOnSlowDisk(t *testing.T, readDuration time.Duration) (*Version, *slowDisk) {
	disk, state := &slowDisk{FS: vfs.NewMem(), readDuration: readDuration, announced: map[string][][2]int64{}}, model{}
	for index := range 20_000 {
		state[fmt.Sprintf("%05d", index)] = "value"
	}
	s := openStore(t, Options{FS: disk.FS})
	commitLog(t, s, state.buildLog())
	closeStore(t, s)
	v := openStore(t, Options{FS: disk}).AcquireLatest()
	disk.unannouncedCount, disk.totalCount = 0, 0
	return v, disk
}

func TestApplyAnnouncesReadsOnlyWhileTheyAreSlow(t *testing.T) {
	writes := model{}
	for index := range 200 {
		writes[fmt.Sprintf("%05d", 100*index)] = "new"
	}
	synctest.Test(t, func(t *testing.T) {
		v, disk := openOnSlowDisk(t, diskReadDuration)
		applyLog(t, v, writes.buildLog())
		require.Greater(t, disk.totalCount, len(writes))
		require.LessOrEqual(t, disk.unannouncedCount, 10)

		v, disk = openOnSlowDisk(t, 0)
		applyLog(t, v, writes.buildLog())
		require.Empty(t, disk.announced)
	})
}

func TestLookUpKeysAnnouncesEveryLevelOnlyWhileReadsAreSlow(t *testing.T) {
	var keys [][]byte
	for index := range 200 {
		keys = append(keys, fmt.Appendf(nil, "%05d", 100*index))
	}
	synctest.Test(t, func(t *testing.T) {
		for _, readDuration := range []time.Duration{0, diskReadDuration} {
			v, disk := openOnSlowDisk(t, readDuration)
			// These reads show how slow the disk is.
			for index := range 4 {
				_, _, err := v.Get(fmt.Appendf(nil, "%05d", 100*index+50))
				require.NoError(t, err)
			}
			disk.unannouncedCount, disk.totalCount = 0, 0
			lookups, err := v.LookUpKeys(keys)
			require.NoError(t, err)
			require.Equal(t, slices.Repeat([]Lookup{{Value: []byte("value"), Cached: true, Found: true}}, len(keys)), lookups)
			require.GreaterOrEqual(t, disk.totalCount, len(keys))
			require.Equal(t, readDuration > 0, disk.unannouncedCount == 0)
			require.Equal(t, readDuration == 0, len(disk.announced) == 0)
		}
	})
}

func TestCleaningAnnouncesThePagesThatItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, disk := openOnSlowDisk(t, diskReadDuration)
		// The announcement of whole segments covers no delta in a later one, and may be evicted.
		disk.ignoresFirstAnnouncements = true
		rewriteAllFiles(t, v.store)
		require.Greater(t, disk.totalCount, 1000)
		require.Less(t, disk.unannouncedCount, disk.totalCount/5)
	})
}

func TestCleaningQueuesOneStepOfASegmentAtATime(t *testing.T) {
	disk, state := &slowDisk{FS: vfs.NewMem(), announced: map[string][][2]int64{}}, model{}
	for index := range 64 {
		state[fmt.Sprintf("%05d", index)] = strings.Repeat("v", 32<<10)
	}
	s := openStore(t, Options{FS: disk})
	commitLog(t, s, state.buildLog())
	require.NoError(t, s.Flush())
	rewriteAllFiles(t, s)
	require.EqualValues(t, preloadStepBytes, disk.maxQueuedBytes)
}

func TestScanAnnouncesItsPagesOfRows(t *testing.T) {
	v, disk := openOnSlowDisk(t, 0)
	_, _, err := v.Get([]byte("00000"))
	require.NoError(t, err)
	require.Empty(t, disk.announced)
	_, err = v.Prove(protocol.KeyRange{}, math.MaxInt, math.MaxInt)
	require.NoError(t, err)
	require.Less(t, disk.unannouncedCount, disk.totalCount/5)
}
