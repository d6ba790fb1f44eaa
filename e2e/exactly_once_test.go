package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
)

func TestResumedCommandExecutesOnceAfterAHalt(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	increment := []string{"tx", "kv", "increment", `{"key":"counter","delta":1}`}
	paused := n.getStatus().Validators[:2]
	n.run(append([]string{"devnet", "pause"}, paused...)...)
	advice := n.runFailing(3, slices.Concat(increment, []string{"--timeout", "8s"})...)
	transactionID := regexp.MustCompile(`transaction_id=(\w+)`).FindStringSubmatch(advice)[1]
	n.runFailing(3, "receipt", "fetch", "kv", transactionID, "--timeout", "4s")

	n.run(append([]string{"devnet", "resume"}, paused...)...)
	resumed := slices.Concat(increment, strings.Fields(regexp.MustCompile(`--resume \w+`).FindString(advice)))
	require.Contains(t, n.run(resumed...), `{"value":1}`)
	require.Contains(t, n.run(resumed...), `{"value":1}`)
	require.Equal(t, "1", n.run("get", "kv", "counter"))
}

func TestKilledBulkSubmissionKeepsTheOrderOfItsLines(t *testing.T) {
	t.Parallel()
	const lineCount = 6000
	n := startNetwork(t)
	path := filepath.Join(t.TempDir(), "increments.jsonl")
	content := strings.Repeat(`{"runtime":"kv","method":"increment","args":{"key":"counter","delta":1}}`+"\n", lineCount)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	for _, resultCount := range []int{1, lineCount / 3} {
		results, kill := n.startStreaming("submit", path, "--concurrency", "500")
		for index := range resultCount {
			require.True(t, results.Scan())
			if index == lineCount/4 {
				n.run("devnet", "kill", n.getRuntime("kv").Proposer)
			}
		}
		kill()
	}

	renamedPath := path + ".renamed"
	require.NoError(t, os.Rename(path, renamedPath))
	require.Contains(t, n.runFailing(1, "submit", renamedPath), "--resume")
	results := strings.Split(n.run("submit", renamedPath, "--resume"), "\n")
	require.Len(t, results, lineCount)
	for index, result := range results {
		require.Contains(t, result, fmt.Sprintf(`{"value":%d}`, index+1))
	}
	require.Equal(t, fmt.Sprint(lineCount), n.run("get", "kv", "counter"))
}

func TestSmallPagesComeFromOneRoundWhileTheStateChanges(t *testing.T) {
	t.Parallel()
	const rowCount = 12
	n := startNetwork(t)
	networkClient, opened := n.openClient(client.Options{})
	key := opened.GetDefaultAccountKey()
	putRows := func(value int) {
		var calls []client.Call
		for index := range rowCount + 1 {
			// The last row lies beyond the prefix that is read.
			args := fmt.Appendf(nil, `{"key":"rows%d/%02d","value":%d}`, index/rowCount, index, value)
			calls = append(calls, client.Call{Runtime: "kv", Method: "put", Args: args})
		}
		_, err := networkClient.ExecuteSequence(t.Context(), key, calls)
		require.NoError(t, err)
	}
	putRows(0)
	var values []string
	for token := ""; ; {
		page, nextToken, err := networkClient.ReadPage(t.Context(), key, client.PrefixQuery{Runtime: "kv", Prefix: "rows0/", Limit: 3}, token)
		require.NoError(t, err)
		for _, entry := range page.Entries {
			values = append(values, string(entry.Value))
		}
		if page.Complete {
			break
		}
		token = nextToken
		putRows(len(values))
	}
	require.Equal(t, slices.Repeat([]string{"0"}, rowCount), values)
}
