package attestation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/knownbug"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// Neither the seats that hold the round nor those that have pruned it are a quorum.
func TestRoundThatNoQuorumHoldsIsReportedAsPruned(t *testing.T) {
	runInVirtualTime(t, "half pruned", func(t *testing.T, c *committee) {
		_, err := c.newCollector(0b111111, refuseAll(pb.RefusalCode_REFUSAL_CODE_PRUNED)).Collect(t.Context(), c.readOwnClaims())
		require.Error(t, err)
		if getRefusalCode(err) == pb.RefusalCode_REFUSAL_CODE_PRUNED {
			err = nil
		}
		knownbug.ExpectFailure(t, "clients2-3", "fewer than quorum", err)
	})
}
