package roundlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/storage/store/storetest"
	"github.com/maren-ledger/maren/protocol"
)

// Without the list, no backfill would ask for the round's proof, and the host would be ready.
func TestDeletedListOfPlaceholdersIsDamage(t *testing.T) {
	disk := vfs.NewMem()
	log, round := openLog(t, disk), buildRound(1)
	round.Proof.Commitment.Path = nil
	require.NoError(t, log.AppendRound(round))
	require.NoError(t, log.Sync())
	_, err := Open("rounds", protocol.NewChain("test"), store.Options{FS: storetest.ReplaceFile(t, disk, "rounds/"+placeholdersName, nil)})
	require.ErrorIs(t, err, store.ErrCorrupt)
}
