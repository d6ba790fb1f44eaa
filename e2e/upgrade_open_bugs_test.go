//go:build upgrade

package e2e

import (
	"errors"
	"testing"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/internal/testing/release"
)

func TestUpgradeLetsTheLastValidatorOfTheFirstReleaseRestart(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	released := *n
	released.binaryPath = buildRelease(t, release.Commit)
	released.run("devnet", "up", "--detach", "--epoch", "3s", "--validators", "7", "--operators", "7", "--runtimes", "1")
	n.reservePortBlocks()
	validators := n.getStatus().Validators
	n.run(append([]string{"devnet", "restart"}, validators[1:]...)...)

	released.run("devnet", "stop", validators[0])
	released.run("devnet", "start", validators[0])
	var violation error
	if ready := n.start("devnet", "ready", validators[0], "--timeout", "20s"); ready.wait() != 0 {
		violation = errors.New(ready.stderr.String())
	}
	knownbug.ExpectFailure(t, "K21", "not ready", violation)

	// A restart waits until the validator is ready, so this shows that its release was the cause.
	n.run("devnet", "restart", validators[0])
}
