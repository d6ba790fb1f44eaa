package backup

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/compute"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
)

func TestRestoreReplacesADamagedDatabase(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	input := buildBackup(t, chain, "value")
	for _, pattern := range []string{"state/*.sst", "state/MANIFEST-*", "rounds/0*.log", "rounds/MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			config, nodePath := nodedir.DefaultConfig(), filepath.Join(t.TempDir(), "node")
			config.Name = "node"
			require.NoError(t, nodedir.Create(nodePath, config, chain.Genesis, ledger.NodeKeys{Node: protocol.GeneratePrivateKey()}))
			directory, err := nodedir.Open(nodePath)
			require.NoError(t, err)
			defer func() { require.NoError(t, directory.Close()) }()
			restored, err := Restore(t.Context(), directory, bytes.NewReader(input))
			require.NoError(t, err)
			runtimePath := directory.GetRuntimeDirectory(restored.Runtime).Path
			paths, err := filepath.Glob(filepath.Join(runtimePath, pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.Truncate(path, 5))
			}
			_, err = WriteOffline(t.Context(), directory, restored.Runtime, io.Discard)
			require.True(t, store.IsCorrupt(err), "%v", err)

			_, err = Restore(t.Context(), directory, bytes.NewReader(input))
			require.NoError(t, err)
			require.DirExists(t, filepath.Join(runtimePath, filepath.Dir(pattern)+".damaged"))
			require.NoError(t, compute.ReadStoredRuntime(directory, restored.Runtime, func(stored compute.StoredRuntime) error {
				require.Equal(t, restored.Root, stored.State.Root().String())
				return nil
			}))
		})
	}
}
