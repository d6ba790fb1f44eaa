package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/config/nodedir"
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

	// Without west, the old key must vote for the block with the nonce, and the new key for later ones.
	c.runInParallel(c.members, "devnet", "kill", "--all")
	c.runInParallel(c.members[:3], "devnet", "start", "--all")
	south.waitUntil("the validator switches keys", func() bool { return len(nodedir.ListStagedKeys(south.getNodePath("south-validator"))) == 0 })
	north.run("receipt", "verify", north.putValue("resumed", "--timeout", "1m"), "--genesis", c.getGenesisPath())
}

func TestValidatorMovesToANewDirectoryWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := createCooperative(t, time.Second)
	north, south, west := c.members[0], c.members[1], c.members[3]
	for _, m := range c.members {
		m.waitUntil("the validator has its signing state", func() bool { return m.isValidatorReady(m.name + "-validator") })
	}
	west.run("devnet", "kill", "west-validator")
	moved := c.createMember("south")
	requestPath := moved.createValidator()
	moved.installGenesis()
	south.publishRequest(requestPath)
	moved.run("devnet", "start", "--all")
	moved.waitUntil("the new directory has power", func() bool { return moved.isValidatorReady("south-validator") })
	north.waitForEpochs(1)
	south.run("devnet", "kill", "south-validator")
	north.putValue("moved", "--timeout", "1m")
}
