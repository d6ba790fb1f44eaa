package comet

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	cometpb "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	"github.com/maren-ledger/maren/protocol"
)

// The first release's "node init" leaves no record of a first start, so its directory equals a wiped one.
func TestUnstartedDirectoryOfTheFirstReleaseSignsTheFirstBlock(t *testing.T) {
	err := openTestSigner(t, vfs.NewMem()).SignVote(testChainID, buildVote(1, 0, cometpb.PrevoteType, 1))
	knownbug.ExpectFailure(t, "K21", "waiting for a block with the startup nonce", err)
}

// No block proves the state after the latest one, which a clean shutdown of the first release stores.
func TestCopiedStateAfterTheLatestBlockIsVerified(t *testing.T) {
	runInSimulatedTime(t, 4, 0, func(t *testing.T, c *cluster) {
		c.startNodes(c.nodes...)
		require.NoError(t, c.waitForHeight(3, c.nodes...))
		c.stopAll()
		n := c.nodes[0]
		archive, stored := openTestStore(t, n.disk)
		n.importedHeight, n.importedRoot = stored.GetHeight(), protocol.Hash{1}
		stored.Close()
		require.NoError(t, archive.Close())

		p := c.openProcess(n)
		defer p.close()
		var violation error
		if n.importedRoot.Equal(p.engine.machine.GetState().AppHash) {
			violation = errors.New("the validator has adopted a forged state")
		}
		knownbug.ExpectFailure(t, "K21", "adopted a forged state", violation)
	})
}
