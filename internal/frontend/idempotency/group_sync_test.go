package idempotency

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store/storetest"
)

func TestCallersShareOnlyAnFsyncThatStartsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		syncResults, callerResults := make(chan error), make(chan error)
		group := groupSync{syncLog: func() error { return <-syncResults }, running: make(chan struct{}, 1)}
		for range 3 {
			go func() { callerResults <- group.waitUntilDurable() }()
			synctest.Wait()
		}
		syncResults <- nil
		require.NoError(t, <-callerResults)
		syncResults <- errors.New("disk failed")
		require.Error(t, <-callerResults)
		require.Error(t, <-callerResults)
	})
}

func TestTransactionSurvivesPowerLossOnceANodeHasSeenIt(t *testing.T) {
	f, disk := newFixture(t), storetest.NewDisk()
	openTable := func(disk vfs.FS) recordTable {
		database, err := openDatabase(disk, "records")
		require.NoError(t, err)
		return recordTable{database}
	}
	require.NoError(t, f.executor.Close())
	f.executor = newExecutor(openTable(disk), f.executor.client, f.AdminKey)
	for index := range 10 {
		losePower := sync.OnceValue(func() vfs.FS { return disk.CrashClone(vfs.CrashCloneCfg{}) })
		f.SetFault(func(_ proto.Message, answer func() proto.Message) proto.Message {
			losePower()
			return answer()
		}, f.ComputeNodes...)
		key := fmt.Sprint(index)
		f.requireValue(key, fmt.Sprintf(`{"value":%d}`, index+1))

		recovered := openTable(losePower())
		record, err := recovered.readRecord(computeRecordID(chosenKeyPrefix, key))
		require.NoError(t, errors.Join(err, recovered.Close()))
		assert.NotNil(t, record.Transaction)
	}
}
