package state

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestIdleRuntimeRemovesTheSegmentsThatAReaderHadPinned(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	synctest.Test(t, func(t *testing.T) {
		config := newTestConfig(t, chain)
		config.Directory = nodedir.RuntimeDirectory{FS: vfs.NewMem()}
		s, empty, err := Open(config)
		require.NoError(t, err)
		reader, err := empty.Version.Apply(&pb.WriteLog{Writes: []*pb.Write{{Key: []byte("a")}, {Key: []byte("b")}}})
		require.NoError(t, err)
		empty.Release()
		require.NoError(t, s.State.CommitDurably(reader))
		version, err := reader.Apply(nil)
		require.NoError(t, err)
		require.NoError(t, s.State.Commit(version))
		time.Sleep(time.Second)
		require.NoError(t, s.State.RewriteFiles(time.Now()))
		path := config.Directory.FS.PathJoin(config.Directory.GetStatePath(), "00000001.segment")
		_, err = config.Directory.FS.Stat(path)
		require.NoError(t, err)

		reader.Release()
		time.Sleep(2 * time.Minute)
		_, err = config.Directory.FS.Stat(path)
		require.ErrorContains(t, err, "does not exist")
		require.NoError(t, s.Close())
	})
}
