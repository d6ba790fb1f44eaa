package modules

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/wait"
	"github.com/maren-ledger/maren/protocol"
)

// openSetWithSlowPeer returns a Set whose only peer needs transferDuration to deliver code.
func openSetWithSlowPeer(t *testing.T, code []byte, transferDuration time.Duration) *Set {
	set := openSet(t, t.TempDir())
	set.config.ListCandidates = func(ctx context.Context, _ protocol.Hash, limiter *TransferLimiter) iter.Seq2[[]byte, error] {
		return func(yield func([]byte, error) bool) {
			yield(code, limiter.RunTransfer(ctx, func(ctx context.Context) error { return wait.Sleep(ctx, transferDuration) }))
		}
	}
	return set
}

// blockPendingCompilations replaces the slot, since only a channel of its own lets a synctest bubble's clock advance.
func blockPendingCompilations(t *testing.T) {
	original := compileSlot
	compileSlot = make(chan struct{})
	t.Cleanup(func() { compileSlot = original })
}

func TestStartedSetIsUnreadyUntilPendingCodeHasArrivedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blockPendingCompilations(t)
		code, hash := buildModule(1)
		set := openSetWithSlowPeer(t, code, 3*TransferTimeout)
		set.Pin([]Key{NewKey(hash, 2)})
		for !set.IsReady() {
			time.Sleep(10 * time.Millisecond)
		}
		_, found := set.ReadCode(hash)
		require.True(t, found)

		_, laterHash := buildModule(2)
		set.Pin([]Key{NewKey(laterHash, 2)})
		require.True(t, set.IsReady())
	})
}

func TestStalledPeerDelaysReadinessForABoundedTimeAndNoUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blockPendingCompilations(t)
		code, hash := buildModule(1)
		waiting, uploaded := openSetWithSlowPeer(t, nil, time.Hour), openSetWithSlowPeer(t, nil, time.Hour)
		waiting.Pin([]Key{NewKey(hash, 2)})
		uploaded.Pin([]Key{NewKey(hash, 2)})
		synctest.Wait()
		require.NoError(t, uploaded.Upload(code))
		time.Sleep(time.Second)
		require.True(t, uploaded.IsReady())
		require.False(t, waiting.IsReady())
		time.Sleep(pendingCodeTimeout)
		require.True(t, waiting.IsReady())
	})
}

func TestCodeInForceDoesNotWaitForPendingCompilations(t *testing.T) {
	blockPendingCompilations(t)
	code, hash := buildModule(1)
	set, key := openSet(t, t.TempDir(), code), NewKey(hash, 2)
	set.Pin([]Key{key})
	set.Pin([]Key{key}, key)
	require.Eventually(t, set.IsReady, time.Minute, 10*time.Millisecond)
	require.Len(t, set.ListCompiled(2), 1)
}

func TestStoredCodeInForceIsNotAwaitedButMustBeLoaded(t *testing.T) {
	code, hash := buildModule(1)
	set, key := openSet(t, t.TempDir()), NewKey(hash, 2)
	require.NoError(t, set.storeCode(hash, code))
	urgentCompileSlot <- struct{}{}
	defer func() { <-urgentCompileSlot }()
	set.Pin([]Key{key}, key)
	require.False(t, set.AwaitsCodeInForce())
	require.False(t, set.IsReady())
}
