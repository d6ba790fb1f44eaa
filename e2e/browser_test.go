//go:build typescript && browser

package e2e

import "testing"

func TestBrowserRunsExplorerAndClient(t *testing.T) {
	t.Parallel()
	n, environment := startTypeScriptNetwork(t)
	t.Log(n.runShellScript(`cd "$PACKAGE"; node dist/test/devnet/browser.js`, environment...))
}
