package statesync

import (
	"context"
	"math"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/cpuload/cpuloadtest"
	"github.com/maren-ledger/maren/internal/goruntime"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestServerPausesItsBuildersOnFullMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const buildDuration, requestsPerBuilder = 20 * time.Millisecond, 10
		source, server := newOrigin(t), NewServer(testChain, math.MaxInt, cpuloadtest.NewSettledMeter(1))
		startTime := time.Now()
		var requests sync.WaitGroup
		for index := range requestsPerBuilder * ((goruntime.GetCoreCount() + 3) / 4) {
			requests.Go(func() {
				assert.NoError(t, server.ServeBulk(t.Context(), strconv.Itoa(index), "kv", func() (int, error) {
					time.Sleep(buildDuration)
					return 0, nil
				}))
			})
			requests.Go(func() {
				request := &pb.ChunkRequest{MaxBytes: testChunkBytes}
				assert.NoError(t, server.ServeChunk(strconv.Itoa(index), request, &countingStream{}, func(number uint64) (*store.Version, error) {
					time.Sleep(buildDuration)
					return source.acquireVersion(number)
				}))
			})
		}
		requests.Wait()
		// Each build but the last is followed by a pause of three times its duration.
		require.Equal(t, (2*requestsPerBuilder*4-3)*buildDuration, time.Since(startTime))
	})
}

func TestDownloadVerifiesOnlyWithinItsThrottle(t *testing.T) {
	source := newOrigin(t)
	config, restorer := source.buildConfig(startPeer(t, source.newHonestHandler())), openRestorer(t, vfs.NewMem())
	config.Verifiers = cpuload.NewThrottle(1, nil)
	endTask, err := config.Verifiers.BeginTask(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, Download(ctx, restorer, config), context.DeadlineExceeded)
	require.Zero(t, config.Progress.restoredBytes.Load())

	endTask()
	require.NoError(t, Download(t.Context(), restorer, config))
	source.finishRestore(restorer)
}
