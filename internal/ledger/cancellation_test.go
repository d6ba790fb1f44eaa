package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/protocol"
)

// signOperatorRotation returns the operator's ballot for a new key, with which the fixture signs from then on.
func (f *fixture) signOperatorRotation(operator string) []byte {
	key := f.DeriveKey(fmt.Sprint(operator, "/", f.Height))
	ballot := f.SignBallot(operator, f.buildProposal(f.buildMemberUpdate(operator, f.readRegistry().Operators[operator].Region, key)))
	f.OperatorKeys[operator] = key
	return ballot
}

func TestNewOperatorKeyCancelsAPendingRotation(t *testing.T) {
	for _, hasNonce := range []bool{false, true} {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
		keys := f.DeriveValidatorKeys("pending")
		registration := f.signUpdate("validator-0", keys)
		f.commitBlock(registration)
		f.runToActivation()
		if hasNonce {
			f.commitBlock(f.signNonceWithKeys("validator-0", keys))
		}
		f.commitBlock(f.signOperatorRotation("operator-0"))
		f.requireInvalidBlock("no key of the node awaits one", f.signNonceWithKeys("validator-0", keys))
		f.requireInvalidBlock("invalid signature", registration)
		require.Empty(t, f.runToActivation().ValidatorUpdates)
		require.True(t, f.NodeKeys["validator-0"].MatchRegistration(f.readRegistry().Nodes["validator-0"].Registration))

		t.Log("the new operator key can register the same keys, which need a new nonce")
		f.commitBlock(f.signUpdate("validator-0", keys))
		f.commitBlock(f.signNonceWithKeys("validator-0", keys))
		f.commitBlock(f.signOperatorRotation("operator-0"), f.signUpdate("validator-0", keys))
		require.NotNil(t, f.findKeyWithoutNonce("validator-0"))
		f.commitBlock(f.signNonceWithKeys("validator-0", keys))
		require.Len(t, f.runToActivation().ValidatorUpdates, 2)
	}
}

func TestPendingRotationSurvivesOtherMemberUpdates(t *testing.T) {
	f := newFixture(t, ledgertest.Config{OperatorCount: 4})
	f.commitBlock(f.signUpdate("validator-3", f.DeriveValidatorKeys("pending")))
	f.commitBlock(f.signOperatorRotation("operator-1"))
	f.enactProposal(f.buildMemberUpdate("operator-3", "other-region", f.OperatorKeys["operator-3"]))
	require.NotNil(t, f.findKeyWithoutNonce("validator-3"))
	f.enactProposal(f.buildMemberUpdate("operator-3", "other-region", f.DeriveKey("new")))
	require.Nil(t, f.findKeyWithoutNonce("validator-3"))
}

func TestProtocol2CancelsNoRotation(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 2})
	f.commitBlock(f.signUpdate("validator-0", f.DeriveValidatorKeys("pending")), f.signOperatorRotation("operator-0"))
	require.NotNil(t, f.findKeyWithoutNonce("validator-0"))
}

func TestCancellationKeepsASuspensionOrRemoval(t *testing.T) {
	for _, action := range []string{"suspend_node", "remove_node"} {
		f := newFixture(t, ledgertest.Config{ValidatorCount: 5})
		f.commitBlock(f.signUpdate("validator-0", f.DeriveValidatorKeys("pending")))
		f.enactProposal(f.parseAction(`%q: "validator-0"`, action))
		f.commitBlock(f.signOperatorRotation("operator-0"))
		require.Equal(t, []ledger.ValidatorUpdate{f.buildPowerUpdate("validator-0", 0)}, f.runToActivation().ValidatorUpdates)
		require.False(t, f.DeriveValidatorKeys("pending").MatchRegistration(f.readRegistry().Nodes["validator-0"].GetRegistration()))
	}
}

func TestCancellationRestoresTheVotedKeysOfASuccessor(t *testing.T) {
	f := newReplacementFixture(t, 3)
	keys := f.DeriveValidatorKeys("pending")
	f.commitBlock(f.signUpdate("added", keys))
	f.commitBlock(f.signNonceWithKeys("added", keys), f.signOperatorRotation("operator-1"))
	require.Empty(t, f.runToActivation().ValidatorUpdates)
	f.commitNonce("added")
	require.Contains(t, f.runToActivation().ValidatorUpdates, f.buildPowerUpdate("added", 1))
}

func TestCancellationKeepsTheNonceOnWhichARemovalDepends(t *testing.T) {
	f := newFixture(t, ledgertest.Config{ProtocolVersion: 3})
	f.enactProposal(f.buildValidatorAddition("added", "operator-4"))
	f.NodeKeys["added"] = f.DeriveValidatorKeys("pending")
	f.commitBlock(f.signUpdate("added", f.NodeKeys["added"]))
	f.commitNonce("added")
	f.enactProposal(f.parseAction(`"remove_node": "validator-1"`))
	f.commitBlock(f.signOperatorRotation("operator-4"))
	require.Contains(t, f.runToActivation().ValidatorUpdates, f.buildPowerUpdate("added", 1))
	require.Len(t, f.ReadSummary().Validators, 4)
}

func TestCancellationDoesNotRestartTheWaitForANonce(t *testing.T) {
	f := newUnevenFixture(t, 3)
	f.BlockInterval = 5 * time.Second
	epoch := f.ReadSummary().Epoch
	for _, label := range []string{"first", "second", "third"} {
		f.commitBlock(f.signOperatorRotation("operator-1"), f.signUpdate("validator-1", f.DeriveValidatorKeys(label)))
	}
	require.Equal(t, epoch+1, f.ReadSummary().Epoch)
}

func TestProposalsOfAReplacedKeyDoNotExhaustTheLimits(t *testing.T) {
	f := newFixture(t, ledgertest.Config{})
	action := f.parseAction(`"set_halt_height": 5000`)
	seconded := f.buildProposal(action)
	f.commitBlock(f.SignBallot("operator-0", seconded), f.SignBallot("operator-1", seconded))
	const keyCount = protocol.MaxUnexpiredProposals/protocol.MaxOpenProposals + 1
	for range keyCount {
		for range protocol.MaxOpenProposals - 1 {
			f.commitBlock(f.SignBallot("operator-0", f.buildProposal(action)))
		}
		f.requireInvalidBlock("max_open_proposals", f.SignBallot("operator-0", f.buildProposal(action)))
		f.commitBlock(f.signOperatorRotation("operator-0"))
	}
	require.NotNil(t, f.readProposal(seconded).Proposal)
	require.LessOrEqual(t, len(f.listRows(protocol.TableProposals.Range())), protocol.MaxUnexpiredProposals+keyCount)
}
