package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
)

// newOverdueAdditionFixture returns a ledger whose validator "added" has missed an activation.
func newOverdueAdditionFixture(t *testing.T, config ledgertest.Config) *fixture {
	f := newFixture(t, config)
	f.enactProposal(f.buildValidatorAddition("added", "operator-5"))
	require.Empty(t, f.runToActivation().ValidatorUpdates)
	return f
}

func TestOverdueAdditionYieldsToARotationOnce(t *testing.T) {
	f := newOverdueAdditionFixture(t, ledgertest.Config{ProtocolVersion: 3})
	keys := f.DeriveValidatorKeys("rotated")
	f.commitBlock(f.signUpdate("validator-1", keys))
	f.commitBlock(f.signNonceWithKeys("validator-1", keys))
	f.commitNonce("added")
	require.Len(t, f.runToActivation().ValidatorUpdates, 2)
	require.Equal(t, f.Validators, f.ReadSummary().Validators)

	f.requireInvalidBlock("only 3 of 5 validators", f.signUpdate("validator-1", f.DeriveValidatorKeys("second")))
	require.Equal(t, []ledger.ValidatorUpdate{f.buildPowerUpdate("added", 1)}, f.runToActivation().ValidatorUpdates)
}

func TestProtocol2CountsAnOverdueAddition(t *testing.T) {
	f := newOverdueAdditionFixture(t, ledgertest.Config{ProtocolVersion: 2})
	f.requireInvalidBlock("only 3 of 5 validators", f.signUpdate("validator-1", f.DeriveValidatorKeys("rotated")))
}

func TestOverdueAdditionsTakeEffectInConsecutiveEpochs(t *testing.T) {
	f := newOverdueAdditionFixture(t, ledgertest.Config{ProtocolVersion: 3})
	f.enactProposal(f.buildValidatorAddition("second", "operator-4"))
	f.runToActivation()
	f.commitNonce("added")
	f.commitNonce("second")
	for _, name := range []string{"added", "second"} {
		require.Equal(t, []ledger.ValidatorUpdate{f.buildPowerUpdate(name, 1)}, f.runToActivation().ValidatorUpdates)
	}
}

func TestOverdueAdditionCountsOnceARemovalDependsOnIt(t *testing.T) {
	f := newOverdueAdditionFixture(t, ledgertest.Config{ProtocolVersion: 3})
	f.enactProposal(f.buildValidatorAddition("second", "operator-4"))
	f.commitNonce("added")
	f.commitNonce("second")
	removal := f.parseAction(`"remove_node": "validator-1"`)
	f.requireInvalidBlock("only 3 of 5 validators", f.signBallots(f.buildProposal(removal))[0])
	f.enactProposal(removal, f.parseAction(`"remove_node": "second"`))
	expected := []ledger.ValidatorUpdate{f.buildPowerUpdate("added", 1), f.buildPowerUpdate("validator-1", 0)}
	require.Equal(t, expected, f.runToActivation().ValidatorUpdates)
}

// The old keys of the rotation may be lost, so that postponing it leaves no margin for the added validator.
func TestOverdueRotationPrecedesAnOverdueAddition(t *testing.T) {
	f := newOverdueAdditionFixture(t, ledgertest.Config{ProtocolVersion: 3})
	keys := f.DeriveValidatorKeys("rotated")
	f.commitBlock(f.signUpdate("validator-1", keys))
	require.Empty(t, f.runToActivation().ValidatorUpdates)
	f.commitBlock(f.signNonceWithKeys("validator-1", keys))
	f.commitNonce("added")
	require.Contains(t, f.runToActivation().ValidatorUpdates, ledger.ValidatorUpdate{ConsensusKey: keys.Consensus.Public(), Power: 1})
	require.Equal(t, []ledger.ValidatorUpdate{f.buildPowerUpdate("added", 1)}, f.runToActivation().ValidatorUpdates)
}
