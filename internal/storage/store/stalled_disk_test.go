package store

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestDiskUsageIsReportedWhileAWriteOfTheManifestStalls(t *testing.T) {
	var shouldStall atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	reportStall := sync.OnceFunc(func() { close(stalled) })
	s := openStore(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if shouldStall.Load() && strings.Contains(operation.Path, "MANIFEST") {
			reportStall()
			<-resumed
		}
		return nil
	}))})
	defer close(resumed)
	commitLog(t, s, &pb.WriteLog{Writes: []*pb.Write{{Key: []byte("key"), Value: []byte("value")}}})
	shouldStall.Store(true)
	_, err := s.database.AsyncFlush()
	require.NoError(t, err)
	<-stalled

	usages := make(chan DiskUsage, 1)
	go func() { usages <- s.GetDiskUsage() }()
	select {
	case <-usages:
	case <-time.After(30 * time.Second):
		require.FailNow(t, "GetDiskUsage waits for the disk")
	}
}
