package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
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

func TestOpenBugVoteCannotReplaceTheValidatorOfOneOfFourMembers(t *testing.T) {
	replaceValidator := func(protocolVersion uint32) error {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: protocolVersion})
		proposal := f.buildProposal(f.parseAction(`"remove_node": "validator-1"`), f.buildValidatorAddition("added", "operator-1"))
		_, err := f.CommitBlock(f.signBallots(proposal)...)
		return err
	}
	require.NoError(t, replaceValidator(2))
	knownbug.ExpectFailure(t, "verify-ledger2-3", "maren node init with the existing name", replaceValidator(3))
}

func TestOpenBugPendingRotationOutlivesItsOperatorKey(t *testing.T) {
	replaceOperatorKey := func(republishesNode bool) error {
		f := newFixture(t, ledgertest.Config{})
		f.commitBlock(f.signUpdate("validator-0", f.DeriveValidatorKeys("thief")))
		f.runToActivation()
		operatorKey := f.DeriveKey("new")
		f.commitBlock(f.SignBallot("operator-0", f.buildProposal(f.buildMemberUpdate("operator-0", "region-0", operatorKey))))
		f.OperatorKeys["operator-0"] = operatorKey
		if republishesNode {
			f.commitBlock(f.signUpdate("validator-0", f.NodeKeys["validator-0"]))
		}
		f.runToActivation()
		if key := f.findKeyWithoutNonce("validator-0"); key != nil {
			return fmt.Errorf("consensus_key=%x can still get power", key)
		}
		return nil
	}
	require.NoError(t, replaceOperatorKey(true))
	knownbug.ExpectFailure(t, "verify-ledger2-4", "can still get power", replaceOperatorKey(false))
}
