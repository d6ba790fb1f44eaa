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
	require.Len(t, f.commitBlock(f.signNonce("validator-1", keys.Consensus)).ValidatorUpdates, 2)
	require.Equal(t, f.Validators, f.ReadSummary().Validators)
}

func TestLateReplacementOfAValidatorGivesNoMemberAThird(t *testing.T) {
	f := newUnevenFixture(t, 3)
	f.enactProposal(f.parseAction(`"remove_node": "validator-1"`), f.buildValidatorAddition("added", "operator-1"))
	f.commitBlock(f.signNonce("added", f.NodeKeys["added"].Consensus))
	require.Contains(t, f.ReadSummary().Validators, "added")
	require.Len(t, f.ReadSummary().Validators, 7)
}

func TestRepeatedRotationsDelayAnActivationOnlyOnce(t *testing.T) {
	f := newUnevenFixture(t, 3)
	f.BlockInterval = 5 * time.Second
	require.Empty(t, f.commitBlock(f.signUpdate("validator-1", f.DeriveValidatorKeys("first"))).ValidatorUpdates)
	require.Empty(t, f.commitBlock(f.signUpdate("validator-1", f.DeriveValidatorKeys("second"))).ValidatorUpdates)
	require.Len(t, f.commitBlock(f.signUpdate("validator-1", f.DeriveValidatorKeys("third"))).ValidatorUpdates, 1)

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
