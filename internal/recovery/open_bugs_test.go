package recovery

import (
	"testing"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/testing/knownbug"
)

func TestOpenBugRecoveryWithoutABlockCannotBeReplaced(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{})
	c = c.continueAfter(must(c.recoverAt(false)))
	// Two of the new validators lose their disks before the first block.
	reports := c.buildReports(2, c.Height)
	reports[0].HighestBlock, reports[1].HighestBlock = c.changes[0].Block, c.changes[0].Block
	_, err := c.deriveRecovery(reports, c.writeSnapshot(c.Height, c.Height))
	knownbug.ExpectFailure(t, "second-certificate", "have made no block", err)
}

func TestOpenBugThreeOfFourMembersCannotRecover(t *testing.T) {
	c := newTestChain(t, ledgertest.Config{})
	_, err := c.deriveRecovery(c.buildReports(2, c.Height)[:3], c.writeSnapshot(c.Height-1, c.Height))
	knownbug.ExpectFailure(t, "absent-member", "the new set lacks validators", err)
}
