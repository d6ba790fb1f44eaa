package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledgerclient"
)

// enactWithHomeKeys runs the arguments of writeSettings, and enacts the proposal without uploading its module.
func enactWithHomeKeys(t *testing.T, n *network, arguments []string) {
	n.run(arguments...)
	opened, err := home.Open(n.homePath)
	require.NoError(t, err)
	document, err := governance.ReadDocument(arguments[slices.Index(arguments, "--output")+1], opened.Genesis.ChainId, "proposal")
	require.NoError(t, err)
	ledger, err := ledgerclient.New(opened.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	_, err = governance.Enact(t.Context(), ledger, opened.Keyring, "upgrade", document.GetProposal().Actions...)
	require.NoError(t, err)
}

// The table stays empty, so only the types of the earlier code can show each loss.
func TestUpgradeCheckCoversCodeWhoseSchemaNoHostReports(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--runtimes", "1", "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	writeProject := func(directory, field string, migratedFields ...string) {
		n.run("runtime", "new", directory)
		source := strings.Replace(stockSource, "count", field, 1)
		for _, oldField := range migratedFields {
			migration := `sdk.Migrate(func(old struct{ Units int64 "sdk:\"` + oldField + `\"" }) row { return row(old) })`
			source = strings.Replace(source, `"stock/"`, `"stock/", `+migration, 1)
		}
		require.NoError(t, os.WriteFile(filepath.Join(n.workingDirectory, directory, "main.go"), []byte(source), 0o600))
	}
	writeProject("first", "count")
	installReleasedSDK(t, filepath.Join(n.workingDirectory, "first"))
	n.run("runtime", "deploy", "first", "--name", "stock")

	writeProject("second", "units")
	upgrade := []string{"runtime", "upgrade", "second", "--name", "stock"}
	require.Contains(t, n.runFailing(1, upgrade...), "has no schema; pass --earlier-module")
	require.Contains(t, n.runFailing(1, append(upgrade, "--earlier-module", "first")...), "value.count is removed or renamed")

	writeProject("stock", "units", "count")
	enactWithHomeKeys(t, n, append(writeUpgradeSettings(t, n), "--module", "stock.wasm", "--earlier-module", "first", "--timeout", "5m"))
	writeProject("third", "quantity", "count")
	upgrade = []string{"runtime", "upgrade", "third", "--name", "stock", "--earlier-module", "first"}
	require.Contains(t, n.runFailing(1, upgrade...), "can run before the new code, and its types are unknown")
	require.Contains(t, n.runFailing(1, append(upgrade, "--earlier-module", "stock.wasm")...), "value.units is removed or renamed")

	// The upload is refused too if the proposal has passed unchecked.
	n.run("runtime", "upgrade", "stock.wasm")
	require.NoError(t, os.RemoveAll(filepath.Join(n.workingDirectory, "stock")))
	writeProject("stock", "quantity", "count")
	enactWithHomeKeys(t, n, append(writeUpgradeSettings(t, n), "--allow-data-loss"))
	require.Contains(t, n.runFailing(1, "runtime", "upgrade", "stock.wasm"), "value.units is removed or renamed")
}
