package comet

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	"github.com/maren-ledger/maren/internal/storage/walfile"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

const (
	logPath = "archive/" + store.PreallocatedLogName
	// signedBlock and otherBlock are arguments of buildVote.
	signedBlock, otherBlock = 1, 2
)

var logPaths = []string{logPath, logPath + walfile.MirrorSuffix}

func readLogs(t *testing.T, disk vfs.FS) map[string][]byte {
	contents := map[string][]byte{}
	for _, path := range logPaths {
		contents[path] = storetest.ReadFile(t, disk, path)
	}
	return contents
}

// crashImage is what a power loss leaves after voteCount votes have left the process.
type crashImage struct {
	disk      *vfs.MemFS
	voteCount int
	// previousLogs holds the content of logPaths before the last of those votes, if nothing has been written since.
	previousLogs map[string][]byte
}

// buildNthVote returns the prevote and the precommit of each height in turn.
func buildNthVote(index int, block byte) *cometpb.Vote {
	return buildVote(int64(index/2+1), 0, []cometpb.SignedMsgType{cometpb.PrevoteType, cometpb.PrecommitType}[index%2], block)
}

// recordCrashImages cuts the power before each write and sync, and after each vote. The votes span a first
// start, the growth of the log's file, the reuse of its extents and a restart.
func recordCrashImages(t *testing.T) (images []crashImage) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex
	var voteCount int
	recorder := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 60, 100} {
				images = append(images, crashImage{disk: disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), voteCount: voteCount})
			}
		}
		return nil
	}))
	for startIndex := range 2 {
		archive, blocks := openTestStore(t, recorder)
		s := must(OpenSigner(buildSignerOptions(recorder, blocks, startIndex == 0)))
		for range 4 {
			previousLogs := readLogs(t, disk)
			incompressible := make([]byte, 10_000)
			_, _ = rand.NewChaCha8([32]byte{byte(voteCount)}).Read(incompressible)
			require.NoError(t, archive.Set(fmt.Append(nil, "messages/", voteCount), incompressible, pebble.NoSync))
			require.NoError(t, s.SignVote(testChainID, buildNthVote(voteCount, signedBlock)))
			mutex.Lock()
			voteCount++
			images = append(images, crashImage{disk.CrashClone(vfs.CrashCloneCfg{}), voteCount, previousLogs})
			mutex.Unlock()
			if voteCount <= 3 {
				require.NoError(t, archive.Flush())
			}
		}
		require.NoError(t, errors.Join(s.Close(), archive.Close()))
	}
	return images
}

// checkRestart fails the test at a signature that contradicts one of the first voteCount votes. It returns
// an error if the validator does not start, lacks a write that preceded them, or cannot continue.
func checkRestart(t *testing.T, disk vfs.FS, voteCount int) error {
	archive, err := store.OpenPebble("archive", store.NewPebbleOptions(store.Options{FS: disk, PreallocatesLog: true, ReportCorruption: func(error) {}}))
	if err != nil {
		return err
	}
	defer func() { _ = archive.Close() }()
	blocks, err := OpenStore(archive)
	if err != nil {
		return err
	}
	s, err := OpenSigner(buildSignerOptions(disk, blocks, voteCount == 0))
	if err != nil {
		return err
	}
	defer func() { require.NoError(t, s.Close()) }()
	for index := range voteCount {
		conflicting := buildNthVote(index, otherBlock)
		require.Error(t, s.SignVote(testChainID, conflicting), "second signature: vote_index=%d", index)
		if conflicting.Type == cometpb.PrecommitType {
			require.Error(t, s.SignVote(testChainID, buildVote(conflicting.Height, 1, cometpb.PrevoteType, otherBlock)), "lock: vote_index=%d", index)
		}
		if value, err := s.database.get(fmt.Append(nil, "messages/", index)); value == nil {
			return errors.Join(fmt.Errorf("the write before vote_index=%d is lost", index), err)
		}
	}
	return s.SignVote(testChainID, buildNthVote(voteCount, signedBlock))
}

func TestPowerLossAtAnyWriteKeepsEveryVoteAndNeedsNoOperator(t *testing.T) {
	for index, image := range recordCrashImages(t) {
		require.NoError(t, checkRestart(t, image.disk, image.voteCount), "image_index=%d", index)
		require.NoError(t, checkRestart(t, image.disk.CrashClone(vfs.CrashCloneCfg{}), image.voteCount), "image_index=%d", index)
	}
}

// listDamagedWrites flips a bit in, erases and cuts off each sector that the last vote has written.
func listDamagedWrites(before, after []byte) map[string][]byte {
	const sectorBytes = 512
	contents := map[string][]byte{}
	for offset := 0; offset < len(after); offset += sectorBytes {
		if offset < len(before) && !bytes.Equal(before[offset:offset+sectorBytes], after[offset:offset+sectorBytes]) {
			flipped, erased := slices.Clone(after), slices.Clone(after)
			flipped[offset+offset/sectorBytes*37%sectorBytes] ^= 1
			clear(erased[offset : offset+sectorBytes])
			contents[fmt.Sprint("flipped in offset=", offset)], contents[fmt.Sprint("erased at offset=", offset)] = flipped, erased
			contents[fmt.Sprint("truncated at offset=", offset)] = after[:offset]
		}
	}
	return contents
}

func TestDamagedLogAndPowerLossAllowNoConflictingSignature(t *testing.T) {
	for _, image := range recordCrashImages(t) {
		if image.previousLogs == nil {
			continue
		}
		contents := listDamagedWrites(image.previousLogs[logPath], storetest.ReadFile(t, image.disk, logPath))
		require.NotEmpty(t, contents)
		contents["deleted"] = nil
		for kind, content := range contents {
			var damaged vfs.FS = image.disk
			for _, path := range logPaths {
				if content != nil && (!testing.Short() || image.voteCount == 1) {
					err := checkRestart(t, storetest.ReplaceFile(t, image.disk, path, slices.Clone(content)), image.voteCount)
					require.NoError(t, err, "vote_count=%d file=%s %s", image.voteCount, path, kind)
				}
				damaged = storetest.ReplaceFile(t, damaged, path, slices.Clone(content))
			}
			require.ErrorIs(t, checkRestart(t, damaged, image.voteCount), store.ErrCorrupt, "vote_count=%d %s", image.voteCount, kind)
		}
	}
}

func TestPowerLossAndOneDamagedFileLoseNoVoteUnnoticed(t *testing.T) {
	var previousState string
	for index, image := range recordCrashImages(t) {
		if image.voteCount == 0 || testing.Short() && image.previousLogs == nil {
			continue
		}
		contents := map[string][]byte{"position": storetest.ReadFile(t, image.disk, "position")}
		for _, name := range must(image.disk.List("archive")) {
			contents["archive/"+name] = storetest.ReadFile(t, image.disk, "archive/"+name)
		}
		// Most operations change nothing that is durable.
		state := fmt.Sprintf("%d %s", image.voteCount, contents)
		if state == previousState {
			continue
		}
		previousState = state
		for path, intact := range contents {
			for kind, content := range storetest.ListDamagedContents(intact, 1) {
				if err := checkRestart(t, storetest.ReplaceFile(t, image.disk, path, content), image.voteCount); err != nil {
					require.True(t, store.IsCorrupt(err), "image_index=%d file=%s %s: %v", index, path, kind, err)
					require.NotRegexp(t, "position|OPTIONS|synced-", path, "the file holds no data")
				}
			}
		}
	}
}

func TestOldCopyOfTheLogAllowsNoConflictingSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		s := openFirstSigner(t, disk)
		require.NoError(t, s.SignVote(testChainID, buildNthVote(0, signedBlock)))
		oldLogs := readLogs(t, disk)
		require.NoError(t, s.SignVote(testChainID, buildNthVote(1, signedBlock)))
		killed := storetest.CopyDisk(t, disk)
		time.Sleep(positionSyncInterval)
		synctest.Wait()
		for _, stopped := range []*vfs.MemFS{killed, disk.CrashClone(vfs.CrashCloneCfg{})} {
			for path, content := range oldLogs {
				stopped = storetest.ReplaceFile(t, stopped, path, slices.Clone(content))
			}
			restarted := openTestSigner(t, stopped)
			require.ErrorContains(t, restarted.SignVote(testChainID, buildNthVote(1, otherBlock)), "startup nonce")
		}
	})
}

func TestVoteWaitsForOneSyncOfAnOverwrite(t *testing.T) {
	const syncDuration = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var operations []string
		var isSlow atomic.Bool
		s := openSignerWithOptions(t, store.Options{PreallocatesLog: true, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSlow.Load() && operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(syncDuration)
			}
			mutex.Lock()
			defer mutex.Unlock()
			operations = append(operations, fmt.Sprint(operation.Kind, operation.Path))
			return nil
		}))}, true)
		synctest.Wait()
		isSlow.Store(true)
		defer isSlow.Store(false)
		expected := []string{fmt.Sprint(errorfs.OpFileWriteAt, "position")}
		for _, path := range logPaths {
			expected = append(expected, fmt.Sprint(errorfs.OpFileWriteAt, path), fmt.Sprint(errorfs.OpFileSyncData, path))
		}
		for index := range 4 {
			synctest.Wait()
			operations = nil
			startTime := time.Now()
			require.NoError(t, s.SignVote(testChainID, buildNthVote(index, signedBlock)))
			require.ElementsMatch(t, expected, operations)
			require.Equal(t, syncDuration, time.Since(startTime), "the syncs of the copies overlap")
		}
	})
}

func TestFailedSyncOfThePositionEndsSigning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasFailed atomic.Bool
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && operation.Path == "position" && !hasFailed.Swap(true) {
				return syscall.EIO
			}
			return nil
		}))
		archive, blocks := openTestStore(t, disk)
		s := must(OpenSigner(buildSignerOptions(disk, blocks, true)))
		require.NoError(t, s.SignVote(testChainID, buildNthVote(0, signedBlock)))
		time.Sleep(2 * positionSyncInterval)
		require.ErrorIs(t, s.SignVote(testChainID, buildNthVote(1, signedBlock)), syscall.EIO)
		require.ErrorIs(t, s.Close(), syscall.EIO)
		require.NoError(t, archive.Close())
	})
}

// The page cache hides a write that the disk has acknowledged and dropped, so only a power loss reveals it.
func TestLostWriteAndPowerLossAllowNoConflictingSignature(t *testing.T) {
	for _, image := range recordCrashImages(t) {
		for path, content := range image.previousLogs {
			require.NoError(t, checkRestart(t, storetest.ReplaceFile(t, image.disk, path, slices.Clone(content)), image.voteCount), "file=%s", path)
		}
	}
}

func TestOpenBugLostWritesOfBothCopiesAndAPowerLossAllowASecondSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		s := openFirstSigner(t, disk)
		require.NoError(t, s.SignVote(testChainID, buildNthVote(0, signedBlock)))
		oldLogs := readLogs(t, disk)
		require.NoError(t, s.SignVote(testChainID, buildNthVote(1, signedBlock)))
		crashed := disk.CrashClone(vfs.CrashCloneCfg{})
		for path, content := range oldLogs {
			crashed = storetest.ReplaceFile(t, crashed, path, content)
		}
		var violation error
		if openTestSigner(t, crashed).SignVote(testChainID, buildNthVote(1, otherBlock)) == nil {
			violation = errors.New("second signature")
		}
		knownbug.ExpectFailure(t, "lost-writes-of-both-copies", "second signature", violation)
	})
}
