//go:build upgrade

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/client"
	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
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

// runAsMembers has the first operator run script, which ends with a vote, and the others that vote. Each has a member's home.
func (u *upgrade) runAsMembers(script string) (output string) {
	directory, lines := u.t.TempDir(), strings.Split(strings.TrimSpace(script), "\n")
	var votes []*process
	for index, operator := range u.home.Genesis.Operators[:ledger.ComputeRequiredApprovals(len(u.home.Genesis.Operators))] {
		m := network{t: u.t, homePath: filepath.Join(directory, operator.Name), workingDirectory: directory, binaryPath: u.binaryPath}
		identity := governance.Identity{ChainID: u.home.Genesis.ChainId, Name: operator.Name, Region: "region"}
		_, err := governance.CreateMember(m.homePath, identity, u.home.Keyring)
		require.NoError(u.t, err)
		require.NoError(u.t, configfile.WriteSeed(filepath.Join(m.homePath, "operator.key"), u.home.GetOperatorKey(operator.Name).Seed()))
		require.NoError(u.t, configfile.WriteGenesis(m.getGenesisPath(), u.home.Genesis))
		if index == 0 {
			output = m.runShellScript(`cd "$DIRECTORY";`+script, "DIRECTORY="+directory)
		} else {
			votes = append(votes, m.start(strings.Fields(lines[len(lines)-1])[1:]...))
		}
	}
	for _, vote := range votes {
		require.Zero(u.t, vote.wait(), "%s", &vote.stderr)
	}
	return output
}

// upgradeWithoutHalt moves a network of seven validators to the version of u.binaryPath with one vote, for which
// buildScript returns the commands. validator-0 stays behind until that version has begun, and then exits with exitText.
func (u *upgrade) upgradeWithoutHalt(version uint32, exitText string, buildScript func() string) {
	lagging, upgraded := u.validators[0], u.validators[1:]
	u.restartNodes(u.computeNodes...)
	for _, name := range upgraded {
		u.restartNodes(name)
	}
	u.waitUntil("only one node is behind", func() bool { return slices.Equal(u.getVersions().OutdatedNodes, []string{lagging}) })
	require.Equal(u.t, version-1, u.getVersions().Protocol, "signals alone change nothing")
	require.Contains(u.t, u.run("status"), fmt.Sprintf("no statement of protocol %d from %s", version, lagging))

	require.Contains(u.t, u.runAsMembers(buildScript()),
		fmt.Sprintf(`of 7 validators signal protocol_version=%d, which begins without a halt if 6 do; missing: [%q`, version, lagging))
	u.waitUntil("the version has begun", func() bool { return u.getVersions().Protocol == version })
	u.waitUntil(lagging+" has exited", func() bool { return !u.isRunning(lagging) })
	log, err := os.ReadFile(filepath.Join(u.getNodePath(lagging), "node.log"))
	require.NoError(u.t, err)
	require.Contains(u.t, string(log), exitText)
	u.waitForRounds("claims", 30)
	for _, name := range upgraded {
		require.True(u.t, u.isRunning(name), "validator=%s", name)
	}

	u.t.Log("the last validator catches up without a setting, an empty one syncs, and the chain then needs their votes")
	u.run("devnet", "wipe", upgraded[2])
	u.run("devnet", "start", lagging, upgraded[2])
	u.run("devnet", "ready", lagging, upgraded[2])
	u.waitUntil("no node is behind", func() bool { return len(u.getVersions().OutdatedNodes) == 0 })
	u.run("devnet", "stop", upgraded[0], upgraded[1])
	u.waitForEpochs(1)
	u.run("devnet", "start", "--all")
	u.finishLoad()
}

func TestUpgradeFromProtocol3NeedsNoHalt(t *testing.T) {
	u := startUpgrade(t, buildRelease(t, release.Protocol3Commit), "--validators", "7", "--operators", "7")
	u.upgradeWithoutHalt(protocol.LatestProtocolVersion, "governance has set halt_height", func() string {
		haltHeight := fmt.Sprint(u.getStatus().Height + haltLeadBlocks)
		return strings.Replace(readCodeBlock(t, "versions.md", "--halt-height"), "500000", haltHeight, 1)
	})
}

func TestUpgradeToTheNextProtocolNeedsNoHalt(t *testing.T) {
	const nextVersion = protocol.LatestProtocolVersion + 1
	nextBinaryPath := buildNextRelease(t)
	u := startUpgrade(t, binaryPath, "--validators", "7", "--operators", "7")
	u.binaryPath = nextBinaryPath
	u.upgradeWithoutHalt(nextVersion, fmt.Sprint("the network needs protocol_version=", nextVersion), func() string {
		return readCodeBlock(t, "versions.md", fmt.Sprint("--protocol-version ", nextVersion))
	})
}

func TestUpgradeByARecoveryOfProtocol3AtItsHaltHeight(t *testing.T) {
	releaseBinaryPath := buildRelease(t, release.Protocol3Commit)
	t.Parallel()
	u := startReleasedNetwork(t, releaseBinaryPath)
	before := u.released.putWithReceipt("before")
	u.beginLoad()
	u.restartNodes(u.computeNodes...)
	u.haltValidators()
	u.run("devnet", "wipe", u.validators[0], u.validators[1])
	require.Contains(t, u.run("devnet", "recover"), "protocol_version=4")
	u.waitForRoundsOfAllRuntimes(10)
	u.finishLoad()
	u.run("receipt", "verify", before)
	u.run("receipt", "verify", u.putWithReceipt("after"))
}
