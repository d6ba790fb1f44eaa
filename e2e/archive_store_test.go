//go:build s3

package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/storage/objectstore/objectstoretest"
)

const storeNode = "compute-0"

// archiveNetwork is a network whose storeNode has moved the rounds of results to server, each in an object of its own.
type archiveNetwork struct {
	*network
	server  *objectstoretest.Server
	value   string
	results []*client.Result
}

func (n *network) voteOnRetention(retention, archiveHosts string) {
	settingsPath, proposalPath := filepath.Join(n.t.TempDir(), "kv.toml"), filepath.Join(n.t.TempDir(), "proposal.json")
	settings := fmt.Appendf(nil, "format_version = 1\nname = 'kv'\nretention = '%s'\narchive_hosts = [%s]\n", retention, archiveHosts)
	require.NoError(n.t, os.WriteFile(settingsPath, settings, 0o600))
	n.run("governance", "propose", "--upgrade-runtime", settingsPath, "--output", proposalPath)
	n.enactProposalFile(proposalPath)
}

func startArchiveNetwork(t *testing.T, flags ...string) archiveNetwork {
	t.Parallel()
	n := archiveNetwork{server: objectstoretest.StartServer(t), value: rand.Text()}
	n.network = startNetwork(t, append([]string{"--compute-nodes", "4", "--committee", "2+1"}, flags...)...)
	n.voteOnRetention("1h", "'operator-0'")
	n.changeSetting(storeNode, "write_log_retention_mib", "0")
	// Each stop seals a segment. The rounds of the last one exceed the write logs that the node keeps.
	for index, fillerCount := range []int{0, 0, 0, 20} {
		n.putValues("filler", n.value, fillerCount)
		n.results = append(n.results, n.putValues(fmt.Sprint("key", index, "-"), n.value, 1))
		require.NoError(t, n.fetchReceipt(storeNode, n.results[index], waitTimeout))
		n.run("devnet", "restart", storeNode)
	}
	n.results = n.results[:3]
	// The store is set last, because a restart during a move can leave an object that holds no segment.
	config, settingsPath := n.server.Config, filepath.Join(n.getNodePath(storeNode), "node.toml")
	settings, err := os.ReadFile(settingsPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(settingsPath, fmt.Appendf(settings,
		"\n[compute.archive_store]\nendpoint = %q\nbucket = %q\nlocal_history_mib = 0\n", config.Endpoint, config.Bucket), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(n.getNodePath(storeNode), "keys", "archive-store.toml"), fmt.Appendf(nil,
		"format_version = 1\naccess_key_id = %q\nsecret_access_key = %q\n", config.AccessKeyID, config.SecretAccessKey), 0o600))
	n.run("devnet", "restart", storeNode)
	n.waitUntil("three segments have left the disk", func() bool {
		paths, err := filepath.Glob(filepath.Join(n.getRuntimePath(storeNode), "rounds", "receipts-0000000[123].*"))
		return err == nil && len(paths) == 0
	})
	return n
}

// fetchReceipt asks any node if node is empty.
func (n archiveNetwork) fetchReceipt(node string, expected *client.Result, timeout time.Duration) error {
	reader, keys := n.openClient(client.Options{Node: node})
	// A host may apply the round after another one has answered its sender.
	reader.RaiseHighestRound("kv", expected.Round)
	ctx, cancel := context.WithTimeout(n.t.Context(), timeout)
	defer cancel()
	fetched, err := reader.FetchReceipt(ctx, keys.GetDefaultAccountKey(), "kv", expected.TransactionID)
	if err == nil {
		require.Equal(n.t, expected.Round, fetched.Round)
	}
	return err
}

func (n archiveNetwork) requireReceipts(node string) {
	for _, expected := range n.results {
		require.NoError(n.t, n.fetchReceipt(node, expected, waitTimeout), "node=%s round=%d", node, expected.Round)
	}
}

func (n archiveNetwork) waitForStoreRefusal(refused *client.Result) {
	n.waitUntil("the archive host names its store", func() bool {
		err := n.fetchReceipt(storeNode, refused, time.Second)
		require.Error(n.t, err)
		require.False(n.t, client.IsHistoryMissing(err), err)
		return strings.Contains(err.Error(), "cannot read its archive store")
	})
}

func (n archiveNetwork) readArchiveMetric(name string) string {
	return n.readMetricLine(storeNode, "maren_runtime_archive_"+name+`{runtime="kv"}`)
}

func TestS3ArchiveServesItsHistoryOutlastsAnOutageAndErasesAfterAVote(t *testing.T) {
	n := startArchiveNetwork(t)
	n.requireReceipts(storeNode)
	reader, keys := n.openClient(client.Options{Node: storeNode})
	var eventRounds []uint64
	require.ErrorIs(t, reader.FollowEvents(t.Context(), keys.GetDefaultAccountKey(), "kv", client.Cursor{}, func(batch *client.EventBatch) error {
		if eventRounds = append(eventRounds, batch.Start.Round); batch.CaughtUp {
			return io.EOF
		}
		return nil
	}), io.EOF)
	require.Subset(t, eventRounds, []uint64{n.results[0].Round, n.results[1].Round, n.results[2].Round})
	changes, err := reader.FetchChanges(t.Context(), keys.GetDefaultAccountKey(), "kv", reader.GetChangeCursor("kv", n.results[0].Round))
	require.NoError(t, err)
	require.Contains(t, fmt.Sprintf("%+v", changes.Sets), "key1-0")
	for name, content := range n.server.CopyObjects() {
		require.NotContains(t, string(content), n.value, name)
	}

	// The archive host is the only source of a host with a new disk.
	n.run("devnet", "stop", "compute-2", "compute-3")
	n.run("devnet", "wipe", "compute-1")
	n.run("devnet", "restart", "compute-1")
	n.requireReceipts("compute-1")
	n.run("devnet", "start", "compute-2", "compute-3")

	require.NoError(t, n.server.Process.Signal(syscall.SIGSTOP))
	n.run("devnet", "kill", storeNode)
	n.run("devnet", "restart", storeNode)
	n.waitForStoreRefusal(n.results[0])
	n.requireReceipts("")
	require.NoError(t, n.fetchReceipt(storeNode, n.putValues("later", n.value, 1), waitTimeout))
	require.NotContains(t, []string{"", "0"}, n.readArchiveMetric("failures_total"))
	require.Equal(t, "0", n.readArchiveMetric("damaged"))
	n.waitForLogLine(storeNode, "archive store fails")
	require.NoError(t, n.server.Process.Signal(syscall.SIGCONT))
	n.requireReceipts(storeNode)
	require.NotContains(t, n.readLog(storeNode), n.server.Config.SecretAccessKey)

	n.voteOnRetention("2s", "")
	n.waitUntil("the objects are deleted", func() bool { return len(n.server.CopyObjects()) == 0 && n.readArchiveMetric("bytes") == "0" })
}

func TestS3DamagedObjectsAreRefusedAndRepairedFromOtherHosts(t *testing.T) {
	n := startArchiveNetwork(t)
	n.run("devnet", "stop", storeNode, "compute-1", "compute-2", "compute-3")
	objects := n.server.CopyObjects()
	names := slices.Sorted(maps.Keys(objects))[:3]
	n.server.SetObject(names[0], nil)
	n.server.SetObject(names[1], objects[names[1]][:100])
	objects[names[2]][100] ^= 1
	n.server.SetObject(names[2], objects[names[2]])
	n.run("devnet", "start", storeNode)
	for _, refused := range n.results {
		n.waitForStoreRefusal(refused)
	}
	require.Equal(t, "3", n.readArchiveMetric("damaged"))

	n.run("devnet", "start", "compute-1", "compute-2", "compute-3")
	n.waitUntil("the objects are replaced", func() bool {
		objects := n.server.CopyObjects()
		return n.readArchiveMetric("damaged") == "0" && objects[names[1]] == nil && objects[names[2]] == nil
	})
	n.requireReceipts(storeNode)
}

func TestS3DelistedFormerArchiveDeletesItsObjects(t *testing.T) {
	n := startArchiveNetwork(t, "--epoch", "2s")
	n.run("devnet", "stop", storeNode)
	n.voteOnRetention("2s", "")
	proposalPath := filepath.Join(t.TempDir(), "proposal.json")
	n.run("governance", "propose", "--set-hosts", "kv=operator-1,operator-2,operator-3", "--output", proposalPath)
	n.enactProposalFile(proposalPath)
	require.NotEmpty(t, n.server.CopyObjects())
	n.run("devnet", "start", storeNode)
	n.waitUntil("the objects are deleted", func() bool { return len(n.server.CopyObjects()) == 0 })
	require.NoDirExists(t, n.getRuntimePath(storeNode))
}
