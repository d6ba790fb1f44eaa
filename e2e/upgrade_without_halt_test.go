//go:build upgrade

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/testing/devnet"
	"github.com/maren-ledger/maren/internal/testing/release"
	"github.com/maren-ledger/maren/protocol"
)

// buildNextRelease builds this source with one more protocol version, which has no rule of its own.
func buildNextRelease(t *testing.T) (path string) {
	sourcePath, err := filepath.Abs("../protocol/version.go")
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	directory := t.TempDir()
	editedPath, overlayPath := filepath.Join(directory, "version.go"), filepath.Join(directory, "overlay.json")
	edited := bytes.Replace(source, []byte("LatestProtocolVersion = "), []byte("LatestProtocolVersion = 1 + "), 1)
	require.NoError(t, os.WriteFile(editedPath, edited, 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: editedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	path = filepath.Join(directory, "maren")
	runProgram(t, "..", "go", "build", "-overlay", overlayPath, "-o", path, "./cmd/maren")
	return path
}

func (n *network) getVersions() client.Versions {
	var status struct{ Versions client.Versions }
	n.runJSON(&status, "status")
	return status.Versions
}

func (n *network) isRunning(node string) bool {
	isRunning, err := devnet.Node{Name: node, Path: n.getNodePath(node)}.IsRunning()
	require.NoError(n.t, err)
	return isRunning
}

// upgradeWithoutHalt moves a network of seven validators to the version of u.binaryPath with one vote, for which
// buildFlags returns the action. validator-0 stays behind until that version has begun, and then exits with exitText.
func (u *upgrade) upgradeWithoutHalt(version uint32, exitText string, buildFlags func() []string) {
	lagging, upgraded := u.validators[0], u.validators[1:]
	u.restartNodes(u.computeNodes...)
	for _, name := range upgraded {
		u.restartNodes(name)
	}
	u.waitUntil("only one node is behind", func() bool { return slices.Equal(u.getVersions().OutdatedNodes, []string{lagging}) })
	require.Equal(u.t, version-1, u.getVersions().Protocol, "signals alone change nothing")
	require.Contains(u.t, u.run("status"), fmt.Sprintf("no statement of protocol %d from %s", version, lagging))

	buildArguments := func() []string {
		return slices.Concat([]string{"governance", "propose", "--output", filepath.Join(u.t.TempDir(), "proposal.json")}, buildFlags())
	}
	require.Contains(u.t, u.run(buildArguments()...),
		fmt.Sprintf(`of 7 validators signal protocol_version=%d, which begins without a halt if 6 do; missing: [%q`, version, lagging))
	enactWithHomeKeys(u.t, u.network, buildArguments())
	u.waitUntil("the version has begun", func() bool { return u.getVersions().Protocol == version })
	u.waitUntil(lagging+" has exited", func() bool { return !u.isRunning(lagging) })
	log, err := os.ReadFile(filepath.Join(u.getNodePath(lagging), "node.log"))
	require.NoError(u.t, err)
	require.Contains(u.t, string(log), exitText)
	u.waitForRounds("claims", 30)
	for _, name := range upgraded {
		require.True(u.t, u.isRunning(name), "validator=%s", name)
	}

	u.t.Log("the last validator catches up without a setting, and the chain then needs its votes")
	u.run("devnet", "start", lagging)
	u.waitUntil("no node is behind", func() bool { return len(u.getVersions().OutdatedNodes) == 0 })
	u.run("devnet", "stop", upgraded[0], upgraded[1])
	u.waitForEpochs(1)
	u.run("devnet", "start", "--all")
	u.finishLoad()
}

func TestUpgradeFromProtocol3NeedsNoHalt(t *testing.T) {
	u := startUpgrade(t, buildRelease(t, release.Protocol3Commit), "--validators", "7", "--operators", "7")
	u.upgradeWithoutHalt(protocol.LatestProtocolVersion, "governance has set halt_height", func() []string {
		return []string{"--halt-height", fmt.Sprint(u.getStatus().Height + haltLeadBlocks)}
	})
}

func TestUpgradeToTheNextProtocolNeedsNoHalt(t *testing.T) {
	const nextVersion = protocol.LatestProtocolVersion + 1
	nextBinaryPath := buildNextRelease(t)
	u := startUpgrade(t, binaryPath, "--validators", "7", "--operators", "7")
	u.binaryPath = nextBinaryPath
	u.upgradeWithoutHalt(nextVersion, fmt.Sprint("the network needs protocol_version=", nextVersion), func() []string {
		return []string{"--protocol-version", fmt.Sprint(nextVersion)}
	})
}
