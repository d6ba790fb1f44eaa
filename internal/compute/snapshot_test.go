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
		snapshots := &snapshotSet{pinned: map[uint64]pinnedSnapshot{}}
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

		snapshots.pinSnapshot(snapshots.tip, true)
		publishRounds(protocol.MaxPagedRounds, 0)
		require.Len(t, snapshots.pinned, protocol.MaxPagedRounds/2)
		continued, err := snapshots.acquirePinned(4)
		require.NoError(t, err)
		snapshots.pinSnapshot(continued, false)
		continued.release()

		publishRounds(10, protocol.SecondHostTimeout/3)
		for round := range snapshots.getServedRound() {
			require.Equal(t, round == 2 || round == 4, isReadable(round), round)
		}
		time.Sleep(protocol.PageLifetime)
		require.False(t, isReadable(2) || isReadable(4))
	})
}
