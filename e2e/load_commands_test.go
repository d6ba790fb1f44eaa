package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardedLoadIsCheckedAndMerged(t *testing.T) {
	t.Parallel()
	n, tracePath := newNetwork(t), filepath.Join(t.TempDir(), "trace.jsonl")
	n.run("trace", "generate", "--rate", "200", "--duration", "3s", "--output", tracePath)
	n.run("devnet", "up", "--detach")
	shards := []*loadRun{n.startLoad(tracePath, "--shard", "0/2"), n.startLoad(tracePath, "--shard", "1/2")}
	for index, shard := range shards {
		require.Zero(t, shard.process.wait(), "%s", &shard.process.stderr)
		n.run("history", "check", "--trace", tracePath, "--history", shard.historyPath, "--shard", fmt.Sprint(index, "/2"), "--summary", fmt.Sprint(tracePath, index))
	}
	require.Equal(t,
		n.run("history", "report", "--trace", tracePath, "--history", shards[0].historyPath, "--history", shards[1].historyPath),
		n.run("history", "report", "--plot", tracePath+".svg", tracePath+"0", tracePath+"1"))
	require.FileExists(t, tracePath+".svg")

	content, err := os.ReadFile(shards[0].historyPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(shards[0].historyPath, bytes.Replace(content, []byte(`"submitted"`), []byte(`"settled"`), 1), 0o600))
	n.runFailing(1, "history", "check", "--trace", tracePath, "--history", shards[0].historyPath, "--shard", "0/2", "--summary", tracePath+"0")
	require.Contains(t, n.runFailing(1, "history", "report", tracePath+"0", tracePath+"1"), "shard=0/2 has verdict=incorrect")
}

func TestBenchPrintsItsFiguresLast(t *testing.T) {
	t.Parallel()
	output := newNetwork(t).run("bench", "--rate", "200", "--duration", "2s")
	require.Regexp(t, `history is correct: .*\n\d+ tx/s, p50 [\d.]+ ms, p99 [\d.]+ ms, .*CPU [1-9]\d* us/tx .*$`, output)
}
