package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
)

// runToLastBlock returns when the next block would activate an epoch.
func (f *fixture) runToLastBlock() {
	f.runToPhase(phaseElected)
	trial := f.forkChain(f.t)
	trial.runToActivation()
	for f.Height+1 < trial.Height {
		f.commitBlock()
	}
}

// newUnevenFixture returns seven validators, of which the first of six operators runs two, at an epoch's last block.
func newUnevenFixture(t *testing.T, protocolVersion uint32) *fixture {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: protocolVersion, ValidatorCount: 7, OperatorCount: 6})
	f.runToLastBlock()
	return f
}

func TestLateRotationGivesNoMemberAThird(t *testing.T) {
	f := newUnevenFixture(t, 3)
	keys := f.DeriveValidatorKeys("rotated")
	require.Empty(t, f.commitBlock(f.signUpdate("validator-1", keys)).ValidatorUpdates)
	require.Empty(t, f.commitBlock().ValidatorUpdates)
	require.Len(t, f.commitBlock(f.signNonceWithKeys("validator-1", keys)).ValidatorUpdates, 2)
	require.Equal(t, f.Validators, f.ReadSummary().Validators)
}

func TestRepeatedRotationsDelayAnActivationOnlyOnce(t *testing.T) {
	f := newUnevenFixture(t, 3)
	f.BlockInterval = 5 * time.Second
	epoch := f.ReadSummary().Epoch
	for _, label := range []string{"first", "second", "third"} {
		require.Equal(t, epoch, f.ReadSummary().Epoch)
		f.commitBlock(f.signUpdate("validator-1", f.DeriveValidatorKeys(label)))
	}
	require.Equal(t, epoch+1, f.ReadSummary().Epoch)

	t.Log("the missing nonce delays no later epoch")
	f.BlockInterval = time.Second
	f.runToLastBlock()
	summary := f.ReadSummary()
	require.Less(t, f.Time.UnixMilli(), summary.EpochStartUnixMs+summary.Parameters.EpochDurationMs)
}

func TestProtocol2DelaysNoActivationForANonce(t *testing.T) {
	f := newUnevenFixture(t, 2)
	require.Len(t, f.commitBlock(f.signUpdate("validator-1", f.DeriveValidatorKeys("rotated"))).ValidatorUpdates, 1)
}
