package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/protocol"
)

// newReplacementFixture returns four members that have voted to replace validator-1 by "added".
func newReplacementFixture(t *testing.T, protocolVersion uint32) *fixture {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: protocolVersion})
	f.enactProposal(f.parseAction(`"remove_node": "validator-1"`), f.buildValidatorAddition("added", "operator-1"))
	return f
}

func (f *fixture) buildPowerUpdate(node string, power int64) ledger.ValidatorUpdate {
	return ledger.ValidatorUpdate{ConsensusKey: f.NodeKeys[node].Consensus.Public(), Power: power}
}

func (f *fixture) commitNonce(node string) {
	f.commitBlock(f.signNonceWithKeys(node, f.NodeKeys[node]))
}

func TestVoteReplacesTheValidatorOfOneOfFourMembers(t *testing.T) {
	for _, delayEpochCount := range []int{0, 2} {
		f := newReplacementFixture(t, 3)
		for range delayEpochCount {
			require.Empty(t, f.runToActivation().ValidatorUpdates)
			require.Equal(t, f.Validators, f.ReadSummary().Validators)
		}
		f.commitNonce("added")
		expected := []ledger.ValidatorUpdate{f.buildPowerUpdate("added", 1), f.buildPowerUpdate("validator-1", 0)}
		require.Equal(t, expected, f.runToActivation().ValidatorUpdates)
		require.Equal(t, []string{"added", "validator-0", "validator-2", "validator-3"}, f.ReadSummary().Validators)
		require.NotContains(t, f.readRegistry().Nodes, "validator-1")
		for _, table := range []protocol.LedgerTable{protocol.TablePendingNodes, "successor/", "nonce-wait/"} {
			require.Empty(t, f.listRows(table.Range()))
		}
		require.Empty(t, f.runToActivation().ValidatorUpdates)
	}
}

func TestProtocol2RemovesAReplacedValidatorWithoutANonce(t *testing.T) {
	f := newReplacementFixture(t, 2)
	require.Equal(t, []ledger.ValidatorUpdate{f.buildPowerUpdate("validator-1", 0)}, f.runToActivation().ValidatorUpdates)
}

func TestOnlyARemovalWaitsForASuccessorOfTheSameOperator(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	for action, operator := range map[string]string{"suspend_node": "operator-1", "remove_node": "operator-4"} {
		proposal := f.buildProposal(f.parseAction(`%q: "validator-1"`, action), f.buildValidatorAddition("added", operator))
		f.requireInvalidBlock(`add and start validator="added" first`, f.signBallots(proposal)[0])
	}
}

func TestOverdueReplacementYieldsToOtherChanges(t *testing.T) {
	f := newReplacementFixture(t, 3)
	keys := f.DeriveValidatorKeys("rotated")
	f.requireInvalidBlock("only 2 of 4 validators", f.signUpdate("validator-0", keys))
	f.runToActivation()
	f.commitBlock(f.signUpdate("validator-0", keys))
	f.commitBlock(f.signNonceWithKeys("validator-0", keys))
	f.commitNonce("added")
	require.Len(t, f.runToActivation().ValidatorUpdates, 2)
	require.Equal(t, f.Validators, f.ReadSummary().Validators)
	require.Contains(t, f.runToActivation().ValidatorUpdates, f.buildPowerUpdate("added", 1))
}

func TestSuspensionOrRemovalOfASuccessorEndsTheWait(t *testing.T) {
	for _, action := range []string{"suspend_node", "remove_node"} {
		f := newReplacementFixture(t, 3)
		f.runToActivation()
		f.requireInvalidBlock("validator_count=3", f.signBallots(f.buildProposal(f.parseAction(`%q: "added"`, action)))[0])
		f.enactProposal(f.buildValidatorAddition("fifth", "operator-4"))
		f.commitNonce("fifth")
		require.Equal(t, []ledger.ValidatorUpdate{f.buildPowerUpdate("fifth", 1)}, f.runToActivation().ValidatorUpdates)
		f.requireInvalidBlock(`successor="added"`, f.signBallots(f.buildProposal(f.parseAction(`%q: "validator-1"`, action)))[0])
		f.enactProposal(f.parseAction(`%q: "added"`, action))
		require.Equal(t, []ledger.ValidatorUpdate{f.buildPowerUpdate("validator-1", 0)}, f.runToActivation().ValidatorUpdates)
	}
}

func TestReplacementDoesNotUndoAnEnactedSuspension(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	f.enactProposal(f.buildValidatorAddition("fifth", "operator-4"))
	f.runToActivation()
	f.commitNonce("fifth")
	f.enactProposal(f.parseAction(`"suspend_node": "validator-1"`))
	replacement := f.buildProposal(f.parseAction(`"remove_node": "validator-1"`), f.buildValidatorAddition("added", "operator-1"))
	f.requireInvalidBlock("only 3 of 5 validators", f.signBallots(replacement)[0])
	require.Contains(t, f.runToActivation().ValidatorUpdates, f.buildPowerUpdate("validator-1", 0))
}
