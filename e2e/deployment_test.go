//go:build deployment

package e2e

// These tests need Prometheus and a git checkout, so "make test-deployment" runs them separately.

import (
	"encoding/json"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeploymentFromAReleaseArchive(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runProgram(t, "..", "make", "release", "VERSION=v0.0.0", "DIST="+directory, "PLATFORMS="+runtime.GOOS+"-"+runtime.GOARCH)
	runProgram(t, directory, "shasum", "--check", "SHA256SUMS")
	name := "maren-v0.0.0-" + runtime.GOOS + "-" + runtime.GOARCH
	runProgram(t, directory, "tar", "-xzf", name+".tar.gz")
	require.FileExists(t, filepath.Join(directory, name, "deploy", "maren@.service"))
	program := filepath.Join(directory, name, "maren")
	require.Contains(t, runProgram(t, directory, program, "version"), "maren v0.0.0 ")
	require.Contains(t, runProgram(t, directory, program, "version", "--json"), `"faults":false`)
	require.Contains(t, runProgram(t, directory, program, "demo"), "verifies from the genesis file")
}

func TestDeploymentFromAGitURL(t *testing.T) {
	directory, checkout := t.TempDir(), t.TempDir()
	repository, err := filepath.Abs("..")
	require.NoError(t, err)
	runProgram(t, checkout, "git", "clone", "--depth=1", "file://"+repository, ".")
	t.Setenv("GOBIN", directory)
	runProgram(t, checkout, "make", "install")
	require.NoError(t, os.RemoveAll(checkout))
	require.Contains(t, runProgram(t, directory, filepath.Join(directory, "maren"), "demo"), "verifies from the genesis file")
}

func TestDeploymentIsMonitoredByPrometheus(t *testing.T) {
	t.Parallel()
	runProgram(t, "../deploy", "promtool", "test", "rules", "alerts_test.yml")
	n := startNetwork(t)
	query := startPrometheus(n)
	n.runFailing(1, "get", "kv", "k", "--account", "no-role")
	n.run("devnet", "stop", n.getRuntime("kv").Proposer)

	rules, err := os.ReadFile("../deploy/alerts.yml")
	require.NoError(t, err)
	for _, metric := range regexp.MustCompile(`\b(maren|process)_\w+`).FindAllString(string(rules), -1) {
		// The sync metrics exist only during a checkpoint sync.
		if !strings.HasPrefix(metric, "maren_sync_") {
			n.waitUntil("Prometheus has "+metric, func() bool { return strings.Contains(query(metric), metric+"{") })
		}
	}
	n.waitUntil("only the stopped node has an alert", func() bool {
		alerts := query("ALERTS")
		return strings.Count(alerts, "alertname=") == 1 && strings.Contains(alerts, "MarenNodeDown")
	})
}

// startPrometheus runs the shipped configuration against the network's nodes.
func startPrometheus(n *network) (query func(expression string) string) {
	t, directory := n.t, n.t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("../deploy")))
	var nodes []map[string]any
	n.runJSON(&nodes, "devnet", "nodes")
	var addresses []any
	for _, node := range nodes {
		addresses = append(addresses, node["debug_address"])
	}
	targets, err := json.Marshal(addresses)
	require.NoError(t, err)
	configPath := filepath.Join(directory, "prometheus.yml")
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, regexp.MustCompile(`targets: .*`).ReplaceAll(config, append([]byte("targets: "), targets...)), 0o600))

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file", configPath,
		"--storage.tsdb.path", t.TempDir(), "--web.listen-address", listener.Addr().String())
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return func(expression string) string {
		// The query fails, with no output, until the server has started.
		output, _ := exec.Command("promtool", "query", "instant", "http://"+listener.Addr().String(), expression).Output()
		return string(output)
	}
}
