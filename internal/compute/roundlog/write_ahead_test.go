package roundlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/sector"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	"github.com/maren-ledger/maren/protocol"
)

const testWriteAheadBytes = 128 << 10

func openWriteAheadLog(t *testing.T, disk vfs.FS) *Log {
	log := openLog(t, disk)
	log.EnableWriteAhead(testWriteAheadBytes)
	require.NoError(t, log.Sync())
	return log
}

// observeWrites calls observe, one call at a time, before each operation that changes the disk.
func observeWrites(disk vfs.FS, observe func(errorfs.Op) error) vfs.FS {
	var mutex sync.Mutex
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		return observe(operation)
	}))
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

// voteAndAnswer makes the proposal and the result of a round durable, as checkSmallRound expects them.
func voteAndAnswer(log *Log, number uint64) error {
	if err := log.SaveProposal(buildProposal(number, 10)); err != nil {
		return err
	}
	if err := log.AppendRoundsBeforeSync([]Round{buildSmallRound(number)}); err != nil {
		return err
	}
	return log.SyncRounds()
}

func TestVoteAndAnswerEachNeedOneDataSyncOfPreallocatedSpace(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var syncs []errorfs.Op
	log := openWriteAheadLog(t, observeWrites(disk, func(operation errorfs.Op) error {
		if isSync(operation) {
			syncs = append(syncs, operation)
		}
		return nil
	}))
	for number := uint64(1); number <= 40; number++ {
		syncs = nil
		require.NoError(t, voteAndAnswer(log, number))
		require.Len(t, syncs, 2, "round=%d", number)
		for _, operation := range syncs {
			require.Equal(t, errorfs.OpFileSyncData, operation.Kind)
			require.Len(t, storetest.ReadFile(t, disk, operation.Path), testWriteAheadBytes)
		}
		require.NoError(t, checkSmallLog(store.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}, number))
		if len(log.GetSyncRequests()) > 0 {
			require.NoError(t, log.Sync())
		}
	}
}

func TestVotesAndAnswersReachTheSegmentsWithTheNextReadOrSync(t *testing.T) {
	var segmentWriteCount int
	var writeErr error
	disk := vfs.NewCrashableMem()
	log, err := Open("rounds", protocol.NewChain("test"), store.Options{FS: observeWrites(disk, func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWriteAt || !strings.HasSuffix(operation.Path, openSuffix) {
			return nil
		}
		segmentWriteCount++
		return writeErr
	})})
	require.NoError(t, err)
	log.EnableWriteAhead(testWriteAheadBytes)
	require.NoError(t, log.Sync())
	for number := uint64(1); number <= 5; number++ {
		require.NoError(t, voteAndAnswer(log, number))
	}
	require.Zero(t, segmentWriteCount)
	proposals, err := log.ListProposals(5)
	require.NoError(t, err)
	require.Len(t, proposals, 1)
	require.Equal(t, 1, segmentWriteCount)
	require.NoError(t, log.Sync())
	require.Equal(t, 3, segmentWriteCount)

	require.NoError(t, voteAndAnswer(log, 6))
	writeErr = syscall.ENOSPC
	for range 2 {
		_, err = log.ListProposals(6)
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.False(t, store.IsCorrupt(err))
	}
	require.ErrorIs(t, log.Sync(), syscall.ENOSPC)
	require.ErrorIs(t, log.Close(), syscall.ENOSPC)
	require.NoError(t, checkSmallLog(store.Options{FS: disk}, 6))
}

func TestVoteAndAnswerDoNotWaitForASyncOfTheSegments(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var isBlocking atomic.Bool
	blocked, released := make(chan struct{}, streamCount), make(chan struct{})
	log := openWriteAheadLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isBlocking.Load() && isSync(operation) && strings.HasSuffix(operation.Path, openSuffix) {
			blocked <- struct{}{}
			<-released
		}
		return nil
	})))
	require.NoError(t, voteAndAnswer(log, 1))
	require.NoError(t, log.SaveProposal(buildProposal(2, 10)))
	// Only the blocked Sync covers this round.
	require.NoError(t, log.AppendRound(buildSmallRound(2)))
	isBlocking.Store(true)
	var background errgroup.Group
	background.Go(log.Sync)
	<-blocked

	require.NoError(t, voteAndAnswer(log, 3))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	isBlocking.Store(false)
	close(released)
	require.NoError(t, background.Wait())
	require.NoError(t, checkSmallLog(store.Options{FS: crashed}, 3))
	require.NoError(t, checkSmallLog(store.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}, 3))
}

func TestPowerLossAtEachWriteKeepsEveryVoteAndAnswer(t *testing.T) {
	checkPowerLossAtEachWrite(t, 5*pageBytes)
}

func TestPowerLossWhileTheFilesGrowKeepsEveryVoteAndAnswer(t *testing.T) {
	checkPowerLossAtEachWrite(t, testWriteAheadBytes)
}

func TestWriteAheadFilesGrowOnlyWhenTheyFillUp(t *testing.T) {
	const initialBytes = testWriteAheadBytes / 4 / growthFactor * 3
	disk := vfs.NewMem()
	log := openLog(t, disk)
	log.EnableWriteAhead(testWriteAheadBytes)
	log.SetInitialWriteAheadBytes(initialBytes)
	require.NoError(t, log.Sync())
	var number uint64
	for _, step := range []struct{ roundCount, expectedBytes int }{
		{1, initialBytes}, {2, growthFactor * initialBytes}, {2, growthFactor * initialBytes},
		{20, testWriteAheadBytes}, {20, testWriteAheadBytes},
	} {
		for range writeAheadFileCount {
			for range step.roundCount {
				number++
				require.NoError(t, voteAndAnswer(log, number))
			}
			require.NoError(t, log.Sync())
		}
		for fileNumber := range uint64(writeAheadFileCount) {
			require.Equal(t, step.expectedBytes, len(storetest.ReadFile(t, disk, "rounds/"+getWriteAheadName(fileNumber))), "round=%d", number)
		}
	}
}

func checkPowerLossAtEachWrite(t *testing.T, maxFileBytes int) {
	type crash struct {
		disk          vfs.FS
		answeredRound uint64
	}
	var crashes []crash
	var answeredRound uint64
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	observe := func(disk *vfs.MemFS) vfs.FS {
		return observeWrites(disk, func(errorfs.Op) error {
			for _, percent := range []int{0, 50, 100} {
				crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), answeredRound})
			}
			return nil
		})
	}
	// The second pass recovers from a power loss, and ends with Close.
	for range 2 {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		log, err := Open("rounds", protocol.NewChain("test"), store.Options{FS: observe(disk)})
		require.NoError(t, err)
		// A file takes two rounds, and the third overflows it.
		log.SetInitialWriteAheadBytes(5 * pageBytes)
		log.EnableWriteAhead(maxFileBytes)
		for _, roundCount := range []int{1, 3, 1, 2} {
			require.NoError(t, log.Sync())
			for range roundCount {
				require.NoError(t, voteAndAnswer(log, answeredRound+1))
				answeredRound++
			}
		}
		if answeredRound > 7 {
			require.NoError(t, log.Close())
		}
	}
	for index, crashed := range crashes {
		require.NoError(t, checkSmallLog(store.Options{FS: crashed.disk}, crashed.answeredRound), "crash_index=%d", index)
	}
}

func TestAnySubsetOfAGroupsSectorsIsATornWrite(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := openWriteAheadLog(t, disk)
	// The torn group overwrites those of an earlier generation.
	for number := uint64(1); number <= 3; number++ {
		require.NoError(t, log.Sync())
		require.NoError(t, log.SaveProposal(buildProposal(100+number, 3*pageBytes)))
		require.NoError(t, log.Sync())
		require.NoError(t, log.Sync())
		require.NoError(t, voteAndAnswer(log, number))
	}
	require.NoError(t, errors.Join(log.Sync(), log.Sync()))
	before := readFiles(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, log.SaveProposal(buildProposal(4, pageBytes/2)))
	for name, after := range readFiles(t, disk.CrashClone(vfs.CrashCloneCfg{})) {
		if bytes.Equal(before[name], after) {
			continue
		}
		require.Regexp(t, writeAheadFilePattern, name)
		for writtenMask := range 1 << sectorsPerPage {
			torn := slices.Clone(before[name])
			for index := range sectorsPerPage {
				if offset := pageBytes + index*sector.SizeBytes; writtenMask&(1<<index) != 0 {
					copy(torn[offset:], after[offset:offset+sector.SizeBytes])
				}
			}
			crashed := createDisk(t, before, name, torn)
			require.NoError(t, checkSmallLog(store.Options{FS: storetest.CopyDisk(t, crashed)}, 3))
			saved, err := openLog(t, crashed).ListProposals(4)
			require.NoError(t, err)
			require.Equal(t, bytes.Equal(torn, after), len(saved) == 1, "written_mask=%b", writtenMask)
		}
		return
	}
	t.Fatal("SaveProposal made no change durable")
}

// writeOnlyToWriteAhead returns the disk after a power loss at which no segment has been synced.
func writeOnlyToWriteAhead(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	log := openWriteAheadLog(t, disk)
	for number := uint64(1); number <= syncedRoundCount; number++ {
		require.NoError(t, voteAndAnswer(log, number))
	}
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func TestDamageToTheWriteAheadLogAfterAPowerLossIsNoticed(t *testing.T) {
	const usedBytes = (1 + 2*syncedRoundCount) * pageBytes
	const path = "rounds/write-ahead-0"
	disk := writeOnlyToWriteAhead(t)
	content := storetest.ReadFile(t, disk, path)
	damagedContents := map[string][]byte{"deleted": nil}
	for offset := 0; offset < usedBytes; offset += sector.SizeBytes {
		// The header uses only the first sector of its page.
		if 0 < offset && offset < pageBytes {
			continue
		}
		flipped, erased := slices.Clone(content), slices.Clone(content)
		flipped[offset+offset/sector.SizeBytes] ^= 4
		clear(erased[offset : offset+sector.SizeBytes])
		damagedContents[fmt.Sprint("flipped at offset=", offset)] = flipped
		damagedContents[fmt.Sprint("erased at offset=", offset)] = erased
		damagedContents[fmt.Sprint("truncated at offset=", offset)] = slices.Clone(content[:offset])
	}
	for kind, damagedContent := range damagedContents {
		options := store.Options{FS: storetest.ReplaceFile(t, disk, path, damagedContent)}
		require.ErrorIs(t, checkSmallLog(options, 0), store.ErrCorrupt, kind)

		files := readFiles(t, options.FS)
		damaged, err := OpenDamaged("rounds", protocol.NewChain("test"), options)
		require.NoError(t, err, kind)
		readableCount := 0
		for number := uint64(1); number <= syncedRoundCount; number++ {
			if data, err := damaged.GetData(number); err == nil && proto.Equal(buildSmallRound(number).Data, data) {
				readableCount++
			}
			if saved, _ := damaged.ListProposals(number); len(saved) == 1 {
				readableCount++
			}
		}
		switch {
		case strings.HasPrefix(kind, "flipped"):
			require.Equal(t, 2*syncedRoundCount, readableCount, kind)
			require.NoError(t, damaged.CheckDroppedRecords(), kind)
		case strings.HasPrefix(kind, "erased"):
			require.GreaterOrEqual(t, readableCount, 2*syncedRoundCount-1, kind)
			fallthrough
		default:
			require.Error(t, damaged.CheckDroppedRecords(), kind)
		}
		require.Equal(t, files, readFiles(t, options.FS), kind)
	}
}

func TestAnswerCoversEveryEarlierRoundThatIsNotDurable(t *testing.T) {
	// The backlog of the second count exceeds a file.
	for _, roundCount := range []uint64{3, 20} {
		disk := vfs.NewCrashableMem()
		log := openWriteAheadLog(t, disk)
		for number := uint64(1); number <= roundCount; number++ {
			require.NoError(t, log.AppendRound(buildRound(number)))
		}
		require.NoError(t, log.SyncRounds())
		recovered := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		for number := uint64(1); number <= roundCount; number++ {
			data, err := recovered.GetData(number)
			require.NoError(t, err)
			require.True(t, proto.Equal(buildRound(number).Data, data))
		}
	}
}

func TestFailedWriteAheadFailsEveryLaterSyncAndLosesNoAnswer(t *testing.T) {
	for failingIndex, countdown := 0, -1; countdown < 0; failingIndex++ {
		disk := vfs.NewCrashableMem()
		countdown = math.MaxInt
		log, err := Open("rounds", protocol.NewChain("test"), store.Options{FS: observeWrites(disk, func(errorfs.Op) error {
			if countdown--; countdown == -1 {
				return syscall.EIO
			}
			return nil
		})})
		require.NoError(t, err)
		log.EnableWriteAhead(testWriteAheadBytes)
		countdown = failingIndex
		var answeredRound uint64
		for answeredRound < 3 && log.Sync() == nil && voteAndAnswer(log, answeredRound+1) == nil {
			answeredRound++
		}
		if countdown < 0 {
			require.ErrorIs(t, log.Sync(), syscall.EIO)
			require.ErrorIs(t, log.Close(), syscall.EIO)
		}
		require.NoError(t, checkSmallLog(store.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}, answeredRound))
	}
}

func TestPrunedRecordsLeaveTheWriteAheadLogOfAnIdleRuntime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		log := openWriteAheadLog(t, disk)
		isOnDisk := func() bool {
			return bytes.Contains(bytes.Join(slices.Collect(maps.Values(readFiles(t, disk))), nil), generateBytes(1, 10))
		}
		require.NoError(t, errors.Join(voteAndAnswer(log, 1), voteAndAnswer(log, 2), log.Sync()))
		require.NoError(t, log.PruneRounds(2, math.MaxInt64, 0))
		require.True(t, isOnDisk())
		time.Sleep((MaxRewriteInterval / 2))
		require.NoError(t, errors.Join(log.Sync(), log.Sync()))
		require.False(t, isOnDisk())
	})
}

func TestVotesThatWaitForASlowDiskShareOneSync(t *testing.T) {
	disk := vfs.NewCrashableMem()
	syncCount := 0
	log := openWriteAheadLog(t, observeWrites(disk, func(operation errorfs.Op) error {
		if isSync(operation) {
			syncCount++
		}
		return nil
	}))
	syncCount = 0
	log.writeAhead.writeMutex.Lock()
	var votes errgroup.Group
	for number := range uint64(protocol.MaxPipelineDepth) {
		votes.Go(func() error { return log.SaveProposal(buildProposal(number, 100)) })
	}
	require.Eventually(t, func() bool {
		log.writeAhead.mutex.Lock()
		defer log.writeAhead.mutex.Unlock()
		return log.writeAhead.nextGroup != nil && len(log.writeAhead.nextGroup.proposals) == protocol.MaxPipelineDepth
	}, time.Minute, time.Millisecond)
	log.writeAhead.writeMutex.Unlock()

	require.NoError(t, votes.Wait())
	require.Equal(t, 1, syncCount)
	recovered := openLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	for number := range uint64(protocol.MaxPipelineDepth) {
		saved, err := recovered.ListProposals(number)
		require.NoError(t, err)
		require.Len(t, saved, 1)
	}
}
