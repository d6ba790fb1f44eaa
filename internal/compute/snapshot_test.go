package compute

import (
	"testing"
	"testing/synctest"
	"time"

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
		snapshots := &snapshotSet{}
		publishRounds := func(count int, interval time.Duration) {
			for range count {
				snapshots.publishTip(&snapshot{heldState: heldState{version: version}, round: snapshots.getServedRound() + 1})
				time.Sleep(interval)
			}
		}
		isReadable := func(round uint64) bool {
			pinned, err := snapshots.acquirePinned(round)
			if err == nil {
				pinned.release()
			}
			return err == nil
		}
		publishRounds(2, 0)
		require.False(t, isReadable(1))

		snapshots.pinSnapshot(snapshots.tip, protocol.PublicKey{}, true)
		publishRounds(protocol.MaxPagedRounds, 0)
		require.Len(t, snapshots.pinned, 1+maxStandbyRounds)
		continued, err := snapshots.acquirePinned(4)
		require.NoError(t, err)
		snapshots.pinSnapshot(continued, protocol.PublicKey{}, false)
		continued.release()

		publishRounds(10, protocol.SecondHostTimeout/3)
		for round := range snapshots.getServedRound() {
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
		snapshots := &snapshotSet{}
		startRead := func(account protocol.PublicKey) uint64 {
			snapshots.publishTip(&snapshot{heldState: heldState{version: version}, round: snapshots.getServedRound() + 1})
			snapshots.pinSnapshot(snapshots.tip, account, true)
			return snapshots.tip.round
		}
		continueRead := func(account protocol.PublicKey, round uint64) (isReadable bool) {
			pinned, err := snapshots.acquirePinned(round)
			if err == nil {
				snapshots.pinSnapshot(pinned, account, false)
				pinned.release()
			}
			return err == nil
		}
		continueAllReads := func(duration time.Duration) (readableCount int) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(protocol.PageLifetime - time.Second) {
				readableCount = 0
				for round := range snapshots.getServedRound() {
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
