package backup

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
)

func TestOfflineBackupLosesNoModule(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	input, directory := buildBackup(t, chain, "value"), createNode(t, chain)
	restored, err := Restore(t.Context(), directory, bytes.NewReader(input))
	require.NoError(t, err)
	require.Len(t, restored.Modules, 1)
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, input, 0o600))

	t.Log("the restored node has not started yet")
	summary, err := WriteOffline(t.Context(), directory, restored.Runtime, io.Discard)
	require.NoError(t, err)
	require.Equal(t, restored.Modules, summary.Modules)
	require.NoError(t, CheckReplaceable(t.Context(), chain.Genesis, path, summary))

	t.Log("its module is damaged")
	modulePath := filepath.Join(directory.GetStoredModulesPath(restored.Runtime), restored.Modules[0])
	truncateFiles(t, filepath.Join(modulePath, "module.wasm"))
	_, err = WriteOffline(t.Context(), directory, restored.Runtime, io.Discard)
	require.ErrorContains(t, err, "holds no intact module")

	t.Log("it lacks the module")
	require.NoError(t, os.RemoveAll(modulePath))
	summary, err = WriteOffline(t.Context(), directory, restored.Runtime, io.Discard)
	require.NoError(t, err)
	require.ErrorContains(t, CheckReplaceable(t.Context(), chain.Genesis, path, summary), "which the node lacks")
}
