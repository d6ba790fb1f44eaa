package comet

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/protocol"
)

func TestChainResumesAfterHalfOfItsValidatorsStoredAnotherResultOfTheLastBlock(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(3, c.nodes...))
		height := c.nodes[0].getHeight()
		c.stopAll()
		for _, n := range c.nodes[:2] {
			archive, stored := openTestStore(t, n.disk)
			state := must(stored.states.Load())
			state.AppHash = bytes.Repeat([]byte{1}, protocol.HashSize)
			require.NoError(t, stored.states.Save(state))
			stored.Close()
			require.NoError(t, archive.Close())
		}
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(height+5, c.nodes...))
	})
}
