package backup

import (
	"bytes"
	"context"
	"io"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/modules"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/protocol"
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

// uploadModule stores code as a running node does, which prunes the oldest modules.
func uploadModule(t *testing.T, chain *protocol.Chain, modulesPath string, code []byte) {
	searching := make(chan struct{})
	notifySearch := sync.OnceFunc(func() { close(searching) })
	set := modules.NewSet(modules.Config{
		Chain: chain, Directory: modulesPath, Logger: slog.New(slog.DiscardHandler),
		// The search lasts until Close, so the code is never compiled.
		ListCandidates: func(ctx context.Context, _ protocol.Hash, _ *modules.TransferLimiter) iter.Seq2[[]byte, error] {
			notifySearch()
			<-ctx.Done()
			return func(func([]byte, error) bool) {}
		},
	})
	defer set.Close()
	set.Pin([]modules.Key{modules.NewKey(chain.Hash(protocol.DomainWasm, code), 2)})
	<-searching
	require.NoError(t, set.Upload(code))
}

func TestOfflineBackupReplacesOneWithAPrunedModule(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	input, directory := buildBackup(t, chain, "value"), createNode(t, chain)
	restored, err := Restore(t.Context(), directory, bytes.NewReader(input))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, input, 0o600))
	checkReplaceable := func() error {
		summary, err := WriteOffline(t.Context(), directory, restored.Runtime, io.Discard)
		require.NoError(t, err)
		return CheckReplaceable(t.Context(), chain.Genesis, path, summary)
	}
	modulesPath := directory.GetStoredModulesPath(restored.Runtime)
	modulePath := filepath.Join(modulesPath, restored.Modules[0])
	require.NoError(t, os.Chtimes(modulePath, time.Time{}, time.Now().Add(-time.Hour)))
	for version := range byte(10) {
		uploadModule(t, chain.Chain, modulesPath, []byte{version})
	}
	require.NoDirExists(t, modulePath)
	require.NoError(t, checkReplaceable())

	t.Log("the node stores the module again, and loses it")
	_, err = Restore(t.Context(), directory, bytes.NewReader(input))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(modulePath))
	require.ErrorContains(t, checkReplaceable(), "which the node lacks")
}
