package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidatorThatIsDownAtItsKeyRotationKeepsItsPower(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Second)
	north, south := c.members[0], c.members[1]
	south.waitUntil("the validator has its signing state", func() bool { return south.isValidatorReady("south-validator") })
	south.run("devnet", "stop", "south-validator")
	south.updateNode("south-validator", "--rotate", "node,consensus,beacon")
	north.waitForEpochs(2)
	require.Contains(t, north.getStatus().Validators, "south-validator")

	// Without west, the new key must vote before any block can hold its nonce.
	c.runInParallel(c.members, "devnet", "kill", "--all")
	c.runInParallel(c.members[:3], "devnet", "start", "--all")
	north.run("receipt", "verify", north.putValue("resumed", "--timeout", "1m"), "--genesis", c.getGenesisPath())
}
