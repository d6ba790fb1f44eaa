package roundlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

func TestOpenBugLostWriteOfTheWriteAheadLogPassesForAnOldDisk(t *testing.T) {
	const path = "rounds/write-ahead-0"
	disk := vfs.NewCrashableMem()
	log := openWriteAheadLog(t, disk)
	older := storetest.ReadFile(t, disk, path)
	require.NoError(t, voteAndAnswer(log, 1))
	err := checkSmallLog(store.Options{FS: storetest.ReplaceFile(t, disk.CrashClone(vfs.CrashCloneCfg{}), path, older)}, 1)
	if store.IsCorrupt(err) {
		err = nil
	}
	knownbug.ExpectFailure(t, "lost-write", ErrNotFound.Error(), err)
}
