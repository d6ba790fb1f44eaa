package e2e

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/maren-ledger/maren/client"
)

const stockSource = `package main

import "github.com/maren-ledger/maren/sdk"

type (
	row    struct{ Units int64 "sdk:\"count\"" }
	args   struct{ Item int64 "sdk:\"item\""; Units int64 "sdk:\"units,nat\"" }
	result struct{ Units int64 "sdk:\"units\"" }
)

var stock = sdk.NewTable[row]("stock/")

func addUnits(tx *sdk.Transaction, a args) (result, error) {
	key := string(rune('a' + a.Item))
	stored, _ := stock.Get(tx, key)
	stored.Units += a.Units
	stock.Set(tx, key, stored)
	return result{Units: stored.Units}, nil
}

func init() { sdk.Register(sdk.Application{"add": sdk.NewMethod("admin", addUnits)}) }
func main() {}
`

// installReleasedSDK gives a project the SDK of protocol 1, which embeds no schema.
func installReleasedSDK(t *testing.T, project string) {
	archive, err := zip.OpenReader("testdata/sdk-0befe2f.zip")
	require.NoError(t, err)
	directory := filepath.Join(project, "third_party/maren/sdk")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.CopyFS(directory, archive))
	require.NoError(t, archive.Close())
}

// writeSettings returns the arguments that propose a setting for the runtime "stock".
func writeSettings(t *testing.T, setting string) []string {
	path := filepath.Join(t.TempDir(), "stock.toml")
	require.NoError(t, os.WriteFile(path, []byte("format_version = 1\nname = 'stock'\n"+setting), 0o600))
	return []string{"governance", "propose", "--upgrade-runtime", path, "--output", path + ".json"}
}

// writeUpgradeSettings builds stock.wasm, and returns the arguments that propose its hash.
func writeUpgradeSettings(t *testing.T, n *network) []string {
	_, hash, _ := strings.Cut(n.run("runtime", "build", "stock"), "wasm_hash")
	return writeSettings(t, fmt.Sprintf("wasm_hash = %q", strings.TrimSpace(hash)))
}

// The first rename starts from a module without a schema, and the second from one with a schema.
func TestRenamedFieldKeepsItsTotalsUnderLoad(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "--runtimes", "1", "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	n.run("runtime", "new", "stock")
	sourcePath := filepath.Join(n.workingDirectory, "stock/main.go")
	require.NoError(t, os.WriteFile(sourcePath, []byte(stockSource), 0o600))
	installReleasedSDK(t, filepath.Dir(sourcePath))
	n.run("runtime", "deploy", "stock")
	require.Contains(t, n.run("runtime", "show", "stock"), "every role reads everything with proofs")

	networkClient, keys := n.openClient(client.Options{})
	// Item 0 gets no load, so its row keeps the first type until the end.
	var totals [5]int64
	addUnits := func(item int, units int64) error {
		call := client.Call{Runtime: "stock", Method: "add", Args: fmt.Appendf(nil, `{"item":%d,"units":%d}`, item, units)}
		result, err := networkClient.ExecuteCall(t.Context(), keys.GetDefaultAccountKey(), call)
		if err != nil {
			return err
		}
		totals[item] += units
		if expected := fmt.Sprintf(`{"units":%d}`, totals[item]); string(result.Outcome.Result) != expected {
			return fmt.Errorf("item=%d has outcome=%v, expected %s", item, result.Outcome, expected)
		}
		return nil
	}
	require.NoError(t, addUnits(0, 20607))
	var senders errgroup.Group
	var isFinished atomic.Bool
	for item := 1; item < len(totals); item++ {
		senders.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				err = addUnits(item, 1)
			}
			return err
		})
	}
	addMigration := func(field string) {
		migration := `sdk.Migrate(func(old struct{ Units int64 "sdk:\"` + field + `\"" }) row { return row(old) })`
		replaceInFile(t, sourcePath, `"stock/"`, `"stock/", `+migration)
	}

	// copyProject returns the arguments of an upgrade from the project as it is now.
	copyProject := func(name string) []string {
		require.NoError(t, os.CopyFS(filepath.Join(n.workingDirectory, name), os.DirFS(filepath.Dir(sourcePath))))
		return []string{"runtime", "upgrade", "stock", "--earlier-module", name}
	}

	upgrade := copyProject("first")
	replaceInFile(t, sourcePath, `"add":`, `"add_more": sdk.NewMethod("admin", addUnits), "add":`)
	require.Contains(t, n.runFailing(1, "runtime", "upgrade", "stock"), "has no schema; pass --earlier-module")
	n.run(upgrade...)
	upgrade = copyProject("second")
	replaceInFile(t, sourcePath, "count", "total")
	require.Contains(t, n.runFailing(1, upgrade...), `key="stock/a": value.count is removed or renamed`)
	n.run("runtime", "update-sdk", "stock")
	require.Contains(t, n.runFailing(1, upgrade...), `key="stock/a": value.count is removed or renamed`)
	addMigration("count")
	n.run(upgrade...)
	require.Contains(t, n.run("runtime", "show", "stock"), "other roles only their declared scopes")

	require.Contains(t, n.runFailing(1, "runtime", "upgrade", "stock", "--name", "claims"), `table "claim/" is no longer declared`)
	replaceInFile(t, sourcePath, "total", "sum")
	require.Contains(t, n.runFailing(1, "runtime", "upgrade", "stock"), `table "stock/": value.total is removed or renamed`)
	proposeUpgrade := writeUpgradeSettings(t, n)
	require.Contains(t, n.runFailing(1, proposeUpgrade...), "--module")
	require.Contains(t, n.runFailing(1, append(proposeUpgrade, "--module", "stock.wasm")...), "value.total is removed or renamed")
	n.run(append(proposeUpgrade, "--allow-data-loss")...)
	require.Contains(t, n.runFailing(1, writeSettings(t, `builtin = "kv"`)...), `table "stock/" is no longer declared`)
	n.run(writeSettings(t, `key_window = "2h"`)...)
	addMigration("total")
	n.run(append(writeUpgradeSettings(t, n), "--module", "stock.wasm")...)
	n.run("runtime", "upgrade", "stock")
	isFinished.Store(true)
	require.NoError(t, senders.Wait())

	t.Logf("totals=%v", totals)
	for item, total := range totals {
		require.NoError(t, addUnits(item, 0))
		require.JSONEq(t, fmt.Sprintf(`{"sum":%d}`, total), n.run("get", "stock", fmt.Sprintf("stock/%c", 'a'+item)))
	}
}

func TestUpgradeDoesNotOverwriteAFieldThatAnEarlierVersionRemoved(t *testing.T) {
	t.Parallel()
	const (
		countField = `Units int64 "sdk:\"count\""`
		noteField  = `; Note string "sdk:\"note\""`
	)
	n := startNetwork(t, "--runtimes", "1", "--compute-nodes", "3", "--committee", "2+1", "--epoch", "2s")
	n.run("runtime", "new", "stock")
	writeSource := func(fields string, migratedFields ...string) {
		source := strings.Replace(stockSource, countField, fields, 1)
		for _, oldFields := range migratedFields {
			migration := `sdk.Migrate(func(old struct{ ` + oldFields + ` }) row { return row{Units: old.Units} })`
			source = strings.Replace(source, `"stock/"`, `"stock/", `+migration, 1)
		}
		require.NoError(t, os.WriteFile(filepath.Join(n.workingDirectory, "stock/main.go"), []byte(source), 0o600))
	}
	writeSource(countField + noteField)
	n.run("runtime", "deploy", "stock")
	n.run("tx", "stock", "add", `{"item":0,"units":7}`)
	writeSource(countField)
	n.run("runtime", "upgrade", "stock")

	const reusingFields = `Units int64 "sdk:\"total\""` + noteField
	writeSource(reusingFields, countField)
	require.Contains(t, n.runFailing(1, "runtime", "upgrade", "stock"), "would overwrite value.note")
	writeSource(reusingFields, countField, countField+noteField)
	n.run("runtime", "upgrade", "stock")
}
