package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
)

func TestRotationOfAStoppedValidatorKeepsTheSetAndTheThreshold(t *testing.T) {
	f := newUnevenFixture(t, 3)
	oldKeys, newKeys := f.NodeKeys["validator-1"], f.DeriveValidatorKeys("rotated")
	f.commitBlock(f.signUpdate("validator-1", newKeys))
	expected := []ledger.ValidatorUpdate{{ConsensusKey: oldKeys.Consensus.Public()}, {ConsensusKey: newKeys.Consensus.Public(), Power: 1}}
	require.Equal(t, expected, f.runToActivation().ValidatorUpdates)
	require.Empty(t, f.runToActivation().ValidatorUpdates)
	require.Equal(t, f.Validators, f.ReadSummary().Validators)

	t.Log("the two shares of operator-0 do not give the output")
	f.runToPhase(phaseRevealing)
	f.commitBlock(f.buildBeaconTransactions("validator-0", "validator-6")...)
	require.Equal(t, phaseRevealing, f.ReadSummary().BeaconPhase)
	f.commitBlock(f.buildBeaconTransactions("validator-2")...)
	require.Equal(t, phaseElected, f.ReadSummary().BeaconPhase)
}

func TestKeyWithPowerCountsAsChangedUntilItsNonce(t *testing.T) {
	const node = "validator-0"
	signOtherRotation := func(f *fixture) []byte { return f.signUpdate("validator-1", f.DeriveValidatorKeys("other")) }
	for name, change := range map[string]func(*fixture){
		"no change":             func(*fixture) {},
		"repeated registration": func(f *fixture) { f.commitBlock(f.signUpdate(node, f.NodeKeys[node])) },
		"second rotation after the first nonce": func(f *fixture) {
			f.commitBlock(f.signNonce(node, f.NodeKeys[node].Consensus))
			f.NodeKeys[node] = f.DeriveValidatorKeys("second")
			f.commitBlock(f.signUpdate(node, f.NodeKeys[node]))
		},
		"nonce of a withdrawn second key": func(f *fixture) {
			withdrawn := f.DeriveValidatorKeys("second")
			f.commitBlock(f.signUpdate(node, withdrawn))
			f.commitBlock(f.signNonce(node, withdrawn.Consensus))
			f.commitBlock(f.signUpdate(node, f.NodeKeys[node]))
		},
		"withdrawn suspension": func(f *fixture) {
			f.enactProposal(f.parseAction(`"suspend_node": %q`, node))
			f.enactProposal(f.parseAction(`"reinstate_node": %q`, node))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUnprovedKeyFixture(t)
			change(f)
			f.requireInvalidBlock("only 3 of 5 validators", signOtherRotation(f))
			f.runToActivation()
			require.Equal(t, f.Validators, f.ReadSummary().Validators)
			f.requireInvalidBlock("only 3 of 5 validators", signOtherRotation(f))

			f.commitBlock(f.signNonce(node, f.NodeKeys[node].Consensus))
			require.Nil(t, f.findKeyWithoutNonce(node))
			f.commitBlock(signOtherRotation(f))
		})
	}
}

// newUnprovedKeyFixture returns five validators, of which validator-0 has new keys in force and no nonce.
func newUnprovedKeyFixture(t *testing.T) *fixture {
	f := newFixture(t, ledgertest.Config{ValidatorCount: 5})
	f.NodeKeys["validator-0"] = f.DeriveValidatorKeys("first")
	f.commitBlock(f.signUpdate("validator-0", f.NodeKeys["validator-0"]))
	f.runToActivation()
	return f
}

func TestSuspensionOrRemovalEndsThePowerOfAKeyWithoutANonce(t *testing.T) {
	for _, action := range []string{"suspend_node", "remove_node"} {
		t.Run(action, func(t *testing.T) {
			f := newUnprovedKeyFixture(t)
			f.enactProposal(f.parseAction(`%q: "validator-0"`, action))
			require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: f.NodeKeys["validator-0"].Consensus.Public()}}, f.runToActivation().ValidatorUpdates)
			f.forkChain(t).commitBlock(f.signUpdate("validator-1", f.DeriveValidatorKeys("other")))
			if action == "suspend_node" {
				f.enactProposal(f.parseAction(`"reinstate_node": "validator-0"`))
				require.Empty(t, f.runToActivation().ValidatorUpdates)
			}
		})
	}
}

func TestReplacementByAStoppedValidatorGivesNoMemberAThird(t *testing.T) {
	f := newUnevenFixture(t, 3)
	f.enactProposal(f.parseAction(`"remove_node": "validator-1"`), f.buildValidatorAddition("added", "operator-1"))
	f.runToActivation()
	require.Len(t, f.ReadSummary().Validators, 7)
	require.Equal(t, f.NodeKeys["added"].Consensus.PublicBytes(), f.findKeyWithoutNonce("added"))
}

func TestNoValidatorSetDependsOnTwoAdditionsWithoutANonce(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ValidatorCount: 7, OperatorCount: 6})
	f.enactProposal(f.buildValidatorAddition("added-1", "operator-1"), f.buildValidatorAddition("added-2", "operator-2"))
	removal := f.buildProposal(f.parseAction(`"remove_node": "validator-1"`), f.parseAction(`"remove_node": "validator-2"`))
	f.requireInvalidBlock(`operator="operator-0" would hold 2 of 5 validators`, f.signBallots(removal)[0])

	f.commitBlock(f.signNonce("added-2", f.NodeKeys["added-2"].Consensus))
	f.commitBlock(f.signBallots(removal)...)
	require.Len(t, f.runToActivation().ValidatorUpdates, 4)
	require.Len(t, f.ReadSummary().Validators, 7)
}
