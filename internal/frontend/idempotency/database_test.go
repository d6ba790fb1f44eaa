package idempotency

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestFullDiskFailsEveryOperationAndKeepsSyncedRecords(t *testing.T) {
	for _, substring := range []string{".log", ".sst", "MANIFEST"} {
		t.Run(substring, func(t *testing.T) {
			var isFull atomic.Bool
			disk := vfs.NewCrashableMem()
			database, err := openDatabase(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, substring) {
					return syscall.ENOSPC
				}
				return nil
			})), "records")
			require.NoError(t, err)
			records := recordTable{database}
			syncedID, otherID := computeRecordID(chosenKeyPrefix, "synced"), computeRecordID(chosenKeyPrefix, "other")
			require.NoError(t, records.writeRecord(syncedID, &pb.IdempotencyRecord{CreationUnixMs: 1}))
			require.NoError(t, records.syncLog())

			isFull.Store(true)
			for err == nil {
				if err = records.writeRecord(otherID, &pb.IdempotencyRecord{CallHash: make([]byte, 1<<20)}); err == nil {
					err = records.syncLog()
				}
			}
			require.ErrorIs(t, err, syscall.ENOSPC)
			_, err = records.readRecord(otherID)
			require.ErrorIs(t, err, syscall.ENOSPC)
			require.ErrorIs(t, records.visitOldRecords(2, nil), syscall.ENOSPC)
			require.ErrorIs(t, records.Close(), syscall.ENOSPC)

			records.database, err = openDatabase(disk.CrashClone(vfs.CrashCloneCfg{}), "records")
			require.NoError(t, err)
			record, err := records.readRecord(syncedID)
			require.NoError(t, err)
			require.EqualValues(t, 1, record.CreationUnixMs)
			require.NoError(t, records.Close())
		})
	}
}
