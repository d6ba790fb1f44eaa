package store

import (
	"crypto/rand"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedWriteOfABlobFileIsReportedWithoutAPanic(t *testing.T) {
	const minSeparatedValueBytes = 2 << 10
	for name, testCase := range map[string]struct {
		failedKind errorfs.OpKind
		valueBytes int
	}{
		"write of the last buffer":   {errorfs.OpFileWrite, minSeparatedValueBytes},
		"write of an earlier buffer": {errorfs.OpFileWrite, 3 * len(tableBuffer{})},
		"sync":                       {errorfs.OpFileSyncData, minSeparatedValueBytes},
	} {
		t.Run(name, func(t *testing.T) {
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == testCase.failedKind && strings.HasSuffix(operation.Path, ".blob") {
					return syscall.ENOSPC
				}
				return nil
			}))
			failures := make(chan error, 1)
			reportFailure := func(err error) { failures <- err }
			settings := NewPebbleOptions(Options{FS: disk, ReportFailure: reportFailure})
			// A validator's archive separates its values in this way.
			settings.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
				return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: minSeparatedValueBytes, MaxBlobReferenceDepth: 10}
			}
			// The flush blocks after its failure, so the database cannot be closed.
			database, err := OpenPebble("archive", settings)
			require.NoError(t, err)
			value := make([]byte, testCase.valueBytes)
			_, _ = rand.Read(value)
			require.NoError(t, database.Set([]byte("key"), value, pebble.NoSync))
			flushed, err := database.AsyncFlush()
			require.NoError(t, err)
			select {
			case err := <-failures:
				require.ErrorIs(t, err, syscall.ENOSPC)
			case <-flushed:
				t.Fatal("the flush succeeded, expected a failure")
			}
		})
	}
}
