package validator

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/storage/store"
)

// Opening the archive flushes its log, which creates a blob file for a value of a block's size.
func TestArchiveOpensWithALargeValueInItsLog(t *testing.T) {
	path := t.TempDir()
	for index := range 3 {
		records, err := openArchive(path, store.Options{})
		require.NoError(t, err)
		require.EqualValues(t, index, records.Metrics().BlobFiles.LiveCount)
		require.NoError(t, records.Set(encodeRoundKey(proofPrefix, "kv", uint64(index)), make([]byte, 8<<10), pebble.Sync))
		require.NoError(t, records.Close())
	}
}
