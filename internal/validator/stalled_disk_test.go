package validator

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/validator/comet"
	"github.com/maren-ledger/maren/protocol"
)

func TestReadinessIsAnsweredWhileTheSignerWaitsForTheDisk(t *testing.T) {
	var shouldStall atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	reportStall := sync.OnceFunc(func() { close(stalled) })
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if shouldStall.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			reportStall()
			<-resumed
		}
		return nil
	}))
	v := &validator{archive: openTestArchive(t, disk), recent: &recentBlocks{latest: &recentBlock{}, appendTime: time.Now().Add(time.Hour)}}
	v.isSurveyed.Store(true)
	v.hasSoughtProofs.Store(true)
	v.hasSoughtFingerprints.Store(true)
	var err error
	v.signer, err = comet.OpenSigner(comet.SignerOptions{
		Key: protocol.GeneratePrivateKey(), Store: v.archive.blocks, FS: disk, PositionPath: "position", Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)

	var writing sync.WaitGroup
	defer writing.Wait()
	defer close(resumed)
	shouldStall.Store(true)
	writing.Go(func() {
		_, err := v.signer.GetNonce()
		assert.NoError(t, err)
	})
	<-stalled
	answers := make(chan bool, 1)
	go func() { answers <- v.isReady() }()
	select {
	case isReady := <-answers:
		require.False(t, isReady)
	case <-time.After(30 * time.Second):
		require.FailNow(t, "isReady waits for the disk")
	}
}
