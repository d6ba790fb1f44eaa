//go:build scale && upgrade

package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/release"
	"github.com/maren-ledger/maren/protocol"
)

// Each case has load only during one step, so the longest stall in its report is that of the step.
func TestScaleUpgradeFromProtocol3ReportsItsStalls(t *testing.T) {
	releaseBinaryPath := buildRelease(t, release.Protocol3Commit)
	enactProposal := func(u *upgrade, flags ...string) {
		enactWithHomeKeys(u.t, u.network, append([]string{"governance", "propose", "--output", filepath.Join(u.t.TempDir(), "proposal.json")}, flags...))
	}
	beginProtocol4 := func(u *upgrade, outdatedCount int) {
		u.waitUntil("the nodes have signalled", func() bool { return len(u.getVersions().OutdatedNodes) == outdatedCount })
		enactProposal(u, "--halt-height", fmt.Sprint(u.getStatus().Height+haltLeadBlocks))
		u.waitUntil("protocol 4 has begun", func() bool { return u.getVersions().Protocol == protocol.LatestProtocolVersion })
	}
	finishLoad := func(u *upgrade) {
		u.waitForRounds("claims", 60)
		u.load.finish()
	}
	startNetwork := func(t *testing.T, flags ...string) *upgrade {
		return startReleasedNetwork(t, releaseBinaryPath, append([]string{"--epoch", "20s"}, flags...)...)
	}

	t.Run("replace the binaries", func(t *testing.T) {
		u := startNetwork(t)
		u.beginLoad()
		u.restartNodes(slices.Concat(u.computeNodes, u.validators)...)
		finishLoad(u)
	})
	for outdatedCount := range 2 {
		t.Run(fmt.Sprint("switch with outdated_validator_count=", outdatedCount), func(t *testing.T) {
			u := startNetwork(t, "--validators", "7", "--operators", "7")
			u.restartNodes(slices.Concat(u.computeNodes, u.validators[outdatedCount:])...)
			u.beginLoad()
			beginProtocol4(u, outdatedCount)
			finishLoad(u)
		})
	}
	t.Run("move 25 hosts to engine 4", func(t *testing.T) {
		u := startNetwork(t, "--compute-nodes", "25", "--committee", "7+5")
		u.run("devnet", "stop", "--all")
		u.run("devnet", "start", "--all")
		beginProtocol4(u, 0)
		u.run("devnet", "ready", "--all")
		u.beginLoad()
		enactProposal(u, "--upgrade-versions", "claims")
		u.waitUntil("claims has engine 4", func() bool { return u.getVersions().Engines["claims"] == protocol.LatestEngineVersion })
		require.Regexp(t, `committee +9\+6(?s:.*)8 colluding and 10 failed operators`, u.run("runtime", "show", "claims"))
		finishLoad(u)
	})
}
