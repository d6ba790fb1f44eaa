package state

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/protocol"
)

func TestRoundsThatFollowAFirstPageStayReadableBriefly(t *testing.T) {
	state, err := store.Open(t.TempDir(), &protocol.Chain{}, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, state.Close()) })
	version := state.AcquireLatest()
	defer version.Release()
	synctest.Test(t, func(t *testing.T) {
		snapshots := &SnapshotSet{}
		publishRounds := func(count int, interval time.Duration) {
			for range count {
				snapshots.PublishTip(&Snapshot{RoundState: RoundState{Version: version}, Round: snapshots.GetServedRound() + 1})
				time.Sleep(interval)
			}
		}
		isReadable := func(round uint64) bool {
			pinned, err := snapshots.AcquirePinned(round)
			if err == nil {
				pinned.Release()
			}
			return err == nil
		}
		publishRounds(2, 0)
		require.False(t, isReadable(1))

		snapshots.PinSnapshot(snapshots.tip, protocol.PublicKey{}, true)
		publishRounds(protocol.MaxPagedRounds, 0)
		require.Len(t, snapshots.pinned, 1+maxStandbyRounds)
		continued, err := snapshots.AcquirePinned(4)
		require.NoError(t, err)
		snapshots.PinSnapshot(continued, protocol.PublicKey{}, false)
		continued.Release()

		publishRounds(10, protocol.SecondHostTimeout/3)
		for round := range snapshots.GetServedRound() {
			require.Equal(t, round == 2 || round == 4, isReadable(round), round)
		}
		time.Sleep(pinLifetime)
		require.False(t, isReadable(2) || isReadable(4))
	})
}

// One account starts a paged read in each round, and continues each just in time.
func TestOneAccountNeitherTakesAllPagedRoundsNorKeepsAnyForEver(t *testing.T) {
	state, err := store.Open(t.TempDir(), &protocol.Chain{}, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, state.Close()) })
	version := state.AcquireLatest()
	defer version.Release()
	synctest.Test(t, func(t *testing.T) {
		hostile, honest := protocol.PublicKey{1}, protocol.PublicKey{2}
		snapshots := &SnapshotSet{}
		startRead := func(account protocol.PublicKey) uint64 {
			snapshots.PublishTip(&Snapshot{RoundState: RoundState{Version: version}, Round: snapshots.GetServedRound() + 1})
			snapshots.PinSnapshot(snapshots.tip, account, true)
			return snapshots.tip.Round
		}
		continueRead := func(account protocol.PublicKey, round uint64) (isReadable bool) {
			pinned, err := snapshots.AcquirePinned(round)
			if err == nil {
				snapshots.PinSnapshot(pinned, account, false)
				pinned.Release()
			}
			return err == nil
		}
		continueAllReads := func(duration time.Duration) (readableCount int) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(protocol.PageLifetime - time.Second) {
				readableCount = 0
				for round := range snapshots.GetServedRound() {
					if continueRead(hostile, round+1) {
						readableCount++
					}
				}
			}
			return readableCount
		}
		for range protocol.MaxPagedRounds {
			startRead(hostile)
		}
		honestRound := startRead(honest)
		for range protocol.MaxPagedRounds {
			startRead(hostile)
		}
		continueAllReads(time.Second)
		require.True(t, continueRead(honest, honestRound))

		require.Equal(t, protocol.MaxLongReads, continueAllReads(2*protocol.LongReadAge))
		require.Zero(t, continueAllReads(protocol.MaxCheckpointLifetime))
	})
}

func TestRecentRoundsAreReadableAndBounded(t *testing.T) {
	state, err := store.Open("state", protocol.NewChain("test"), store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, state.Close()) }()
	var snapshots SnapshotSet
	snapshots.SetKeepsRecentRounds(true)
	const tipRound = maxRecentRounds + 2
	for round := range uint64(tipRound) {
		snapshots.PublishTip(&Snapshot{RoundState: RoundState{Version: state.AcquireLatest()}, Round: round + 1})
	}
	_, err = snapshots.AcquirePinned(1)
	require.ErrorContains(t, err, "no longer held")
	recent, err := snapshots.AcquirePinned(tipRound - 1)
	require.NoError(t, err)
	require.EqualValues(t, tipRound-1, recent.Round)
}

func TestRecentRoundsKeepBoundedMemory(t *testing.T) {
	state, err := store.Open("state", protocol.NewChain("test"), store.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	writes := store.NewBuffer(nil)
	for index := range 8000 {
		writes.Set(binary.BigEndian.AppendUint16(nil, uint16(index)), make([]byte, 900))
	}
	synctest.Test(t, func(t *testing.T) {
		var snapshots SnapshotSet
		snapshots.SetKeepsRecentRounds(true)
		// Each round replaces 7 to 12 MB of pages.
		const tipRound = 80
		for version := state.AcquireLatest(); version.Number() < tipRound; {
			version, err = version.Apply(writes.BuildWriteLog())
			require.NoError(t, err)
			snapshots.ReplaceTip(&Snapshot{RoundState: RoundState{Version: version}, Round: version.Number()}, nil)
		}
		_, err = snapshots.AcquirePinned(1)
		require.ErrorContains(t, err, "no longer held")
		_, err = snapshots.AcquirePinned(tipRound / 2)
		require.NoError(t, err)
		require.NoError(t, state.Close())
	})
}

func TestCostlyRecentRoundsExpireSooner(t *testing.T) {
	// A round of 8,000 rows replaces 7 to 12 MB of pages.
	for rowCount, expectedLifetime := range map[int]time.Duration{10: recentRoundLifetime, 8000: minRecentRoundLifetime} {
		state, err := store.Open("state", protocol.NewChain("test"), store.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		writes := store.NewBuffer(nil)
		for index := range rowCount {
			writes.Set(binary.BigEndian.AppendUint16(nil, uint16(index)), make([]byte, 900))
		}
		synctest.Test(t, func(t *testing.T) {
			const roundInterval, tipRound = 250 * time.Millisecond, 28
			var snapshots SnapshotSet
			snapshots.SetKeepsRecentRounds(true)
			for version := state.AcquireLatest(); version.Number() < tipRound; {
				time.Sleep(roundInterval)
				version, err = version.Apply(writes.BuildWriteLog())
				require.NoError(t, err)
				snapshots.ReplaceTip(&Snapshot{RoundState: RoundState{Version: version}, Round: version.Number()}, nil)
			}
			_, err = snapshots.AcquirePinned(tipRound - uint64(expectedLifetime/roundInterval))
			require.NoError(t, err, "row_count=%d", rowCount)
			_, err = snapshots.AcquirePinned(tipRound - uint64((expectedLifetime+expiryInterval)/roundInterval) - 2)
			require.ErrorContains(t, err, "no longer held", "row_count=%d", rowCount)
			require.NoError(t, state.Close())
		})
	}
}
