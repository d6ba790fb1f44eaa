package e2e

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// startWithExplorer runs "devnet up --detach" and returns the explorer's URL that it prints.
func (n *network) startWithExplorer() string {
	url := regexp.MustCompile(`http://127\.0\.0\.1:\d+`).FindString(n.run("devnet", "up", "--detach"))
	require.NotEmpty(n.t, url)
	return url
}

func (n *network) waitForSnapshot(explorerURL, expectedText string) {
	n.waitUntil("the snapshot contains "+expectedText, func() bool {
		response, err := http.Get(explorerURL + "/snapshot.json")
		require.NoError(n.t, err)
		require.Contains(n.t, response.Header.Get("Content-Security-Policy"), "default-src 'none'")
		body, err := io.ReadAll(response.Body)
		require.NoError(n.t, errors.Join(err, response.Body.Close()))
		return strings.Contains(string(body), expectedText)
	})
}

func TestExplorerStartsAndStopsWithDevnet(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	url := n.startWithExplorer()
	n.waitForSnapshot(url, `"name":"pharmacy"`)
	require.Equal(t, url, n.startWithExplorer())
	n.run("devnet", "down")
	require.Empty(t, listProcesses(t, n.homePath))

	standaloneURL, _ := n.startHTTPServer("explorer")
	n.waitForSnapshot(standaloneURL, `"error":"read ledger`)
	n.waitForSnapshot(n.startWithExplorer(), `"name":"pharmacy"`)
	n.waitForSnapshot(standaloneURL, `"name":"pharmacy"`)
}
