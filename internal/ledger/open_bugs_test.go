package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

// The remaining hosts stay silent, as they do after the loss of their disks.
func TestOpenBugVoteRemovesTheLastHolderUnderProtocol2(t *testing.T) {
	removeHolder := func(protocolVersion uint32) error {
		f := newHostedFixture(t, protocolVersion, 2)
		proposal := f.buildProposal(f.parseAction(`"set_hosts": {"runtime": "kv", "hosts": ["operator-0", "operator-1"]}`))
		f.commitBlock(f.signBallots(proposal)...)
		if height := f.readProposal(proposal).EnactedHeight; height != 0 {
			return fmt.Errorf("the holder was removed at height=%d without a confirmed copy", height)
		}
		return nil
	}
	require.NoError(t, removeHolder(3))
	knownbug.ExpectFailure(t, "K15", "without a confirmed copy", removeHolder(2))
}
