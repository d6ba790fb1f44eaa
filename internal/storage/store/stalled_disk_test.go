package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A node's /metrics and /readyz make these calls.
func TestStatusIsReportedWhileAnyDiskOperationStalls(t *testing.T) {
	var observed atomic.Pointer[Store]
	stalledKinds := map[errorfs.OpKind]bool{}
	w := newBusyWriter(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		s := observed.Load()
		if s == nil {
			return nil
		}
		stalledKinds[operation.Kind] = true
		reported := make(chan struct{})
		go func() {
			defer close(reported)
			s.GetDiskUsage()
			s.GetDurableNumber()
			s.AcquireLatest().Release()
		}()
		select {
		case <-reported:
		case <-time.After(30 * time.Second):
			observed.Store(nil)
			t.Errorf("the status waits for operation_kind=%d on path=%s", operation.Kind, operation.Path)
		}
		return nil
	})))
	observed.Store(w.store)
	w.runFlushes(t, 30)
	require.NoError(t, w.store.Clone("clone"))
	observed.Store(nil)
	for _, kind := range []errorfs.OpKind{
		errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData, errorfs.OpFileSync, errorfs.OpRename,
		errorfs.OpOpen, errorfs.OpFileReadAt, errorfs.OpRemove, errorfs.OpLink,
	} {
		require.Contains(t, stalledKinds, kind)
	}
}
