package validator

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestSyncThatCannotSaveItsChangesLeavesTheDataComplete(t *testing.T) {
	disk := vfs.NewMem()
	database, err := pebble.Open("archive", &pebble.Options{FS: disk})
	require.NoError(t, err)
	require.NoError(t, database.Close())
	database, err = pebble.Open("archive", &pebble.Options{FS: disk, ReadOnly: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	restorer, err := store.OpenRestorer("state", protocol.NewChain("test"), store.Options{FS: disk})
	require.NoError(t, err)
	defer func() { require.NoError(t, restorer.Close()) }()

	s := &ledgerSync{directory: &nodedir.Directory{DataPath: t.TempDir()}, logger: slog.New(slog.DiscardHandler), archive: archive{DB: database}}
	change := &pb.ValidatorSetChange{Block: &pb.SignedBlock{Header: &pb.BlockHeader{Height: 1}}}
	err = s.restoreTarget(t.Context(), restorer, syncTarget{height: 2, changes: []*pb.ValidatorSetChange{change}}, statesync.Config{})
	require.ErrorIs(t, err, pebble.ErrReadOnly)
	require.False(t, s.isIncomplete())
}
