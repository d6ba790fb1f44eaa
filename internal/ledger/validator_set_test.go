package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
)

func TestRotationStaysPendingUntilItsNonce(t *testing.T) {
	const node = "validator-1"
	f := newUnevenFixture(t, 3)
	oldKeys, newKeys := f.NodeKeys[node], f.DeriveValidatorKeys("rotated")
	f.commitBlock(f.signUpdate(node, newKeys))
	for range 2 {
		require.Empty(t, f.runToActivation().ValidatorUpdates)
		require.Equal(t, f.Validators, f.ReadSummary().Validators)
		require.True(t, oldKeys.MatchRegistration(f.readRegistry().Nodes[node].Registration))
	}

	t.Log("the two shares of operator-0 do not give the output")
	f.runToPhase(phaseRevealing)
	f.commitBlock(f.buildBeaconTransactions("validator-0", "validator-6")...)
	require.Equal(t, phaseRevealing, f.ReadSummary().BeaconPhase)

	t.Log("the replaced node key cannot take every sequence before the nonce")
	f.commitBlock(f.SignStatement(node, 1))
	f.requireInvalidBlock("replaced node key", f.SignStatement(node, 2))
	f.commitBlock(f.signNonceWithKeys(node, newKeys))
	expected := []ledger.ValidatorUpdate{{ConsensusKey: oldKeys.Consensus.Public()}, {ConsensusKey: newKeys.Consensus.Public(), Power: 1}}
	require.Equal(t, expected, f.runToActivation().ValidatorUpdates)
	require.True(t, newKeys.MatchRegistration(f.readRegistry().Nodes[node].Registration))
}

func TestSuspensionOrRemovalEndsThePowerOfAKeyWithAPendingRotation(t *testing.T) {
	for _, action := range []string{"suspend_node", "remove_node"} {
		t.Run(action, func(t *testing.T) {
			f := newFixture(t, ledgertest.Config{ValidatorCount: 5})
			f.commitBlock(f.signUpdate("validator-0", f.DeriveValidatorKeys("rotated")))
			f.runToActivation()
			f.enactProposal(f.parseAction(`%q: "validator-0"`, action))
			require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: f.NodeKeys["validator-0"].Consensus.Public()}}, f.runToActivation().ValidatorUpdates)
			if action == "suspend_node" {
				f.enactProposal(f.parseAction(`"reinstate_node": "validator-0"`))
				require.Empty(t, f.runToActivation().ValidatorUpdates)
			}
		})
	}
}

func TestRemovalCannotDependOnAValidatorWithoutANonce(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3, ValidatorCount: 7, OperatorCount: 6})
	removal, addition := f.parseAction(`"remove_node": "validator-1"`), f.buildValidatorAddition("added", "operator-1")
	f.requireInvalidBlock(`add and start validator="added" first`, f.signBallots(f.buildProposal(removal, addition))[0])
	f.enactProposal(addition)
	f.requireInvalidBlock(`operator="operator-0" holds 2 of 6 validators`, f.signBallots(f.buildProposal(removal))[0])

	f.commitBlock(f.signNonce("added", f.NodeKeys["added"].Consensus))
	f.enactProposal(removal)
	f.requireInvalidBlock("it has signed no nonce", f.signUpdate("added", f.DeriveValidatorKeys("rotated")))
	require.Len(t, f.runToActivation().ValidatorUpdates, 2)
	require.Len(t, f.ReadSummary().Validators, 7)
}

func TestAdditionsThatAreValidOnlyTogetherGetPowerTogether(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3, ValidatorCount: 5})
	f.enactProposal(f.buildValidatorAddition("added-1", "operator-1"), f.buildValidatorAddition("added-2", "operator-2"))
	f.commitBlock(f.signNonce("added-1", f.NodeKeys["added-1"].Consensus))
	require.Empty(t, f.runToActivation().ValidatorUpdates)
	f.commitBlock(f.signNonce("added-2", f.NodeKeys["added-2"].Consensus))
	require.Len(t, f.runToActivation().ValidatorUpdates, 2)
}

func TestOverdueRotationYieldsToOtherChanges(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	keys := f.DeriveValidatorKeys("rotated")
	f.commitBlock(f.signUpdate("validator-0", keys))
	f.runToActivation()
	f.enactProposal(f.buildValidatorAddition("added", "operator-4"))
	addedKey := f.NodeKeys["added"].Consensus
	f.commitBlock(f.signNonce("added", addedKey), f.signNonceWithKeys("validator-0", keys))

	t.Log("both changes together would leave only 3 of 5 validators unchanged")
	require.Equal(t, []ledger.ValidatorUpdate{{ConsensusKey: addedKey.Public(), Power: 1}}, f.runToActivation().ValidatorUpdates)
	require.Len(t, f.runToActivation().ValidatorUpdates, 2)
	require.True(t, keys.MatchRegistration(f.readRegistry().Nodes["validator-0"].Registration))
}

func TestOverdueRotationsTakeEffectInConsecutiveEpochs(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	names := f.Validators[:2]
	for _, name := range names {
		f.commitBlock(f.signUpdate(name, f.DeriveValidatorKeys("rotated-"+name)))
		require.Empty(t, f.runToActivation().ValidatorUpdates)
	}
	for _, name := range names {
		f.commitBlock(f.signNonceWithKeys(name, f.DeriveValidatorKeys("rotated-"+name)))
	}
	for _, name := range names {
		require.Len(t, f.runToActivation().ValidatorUpdates, 2)
		require.True(t, f.DeriveValidatorKeys("rotated-"+name).MatchRegistration(f.readRegistry().Nodes[name].Registration))
	}
}
