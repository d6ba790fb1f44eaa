package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledger"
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

func TestOpenBugReplacedValidatorKeepsItsPowerBeyondTheNextEpoch(t *testing.T) {
	checkRemoval := func(protocolVersion uint32) error {
		f := newReplacementFixture(t, protocolVersion)
		f.runToActivation()
		if validators := f.ReadSummary().Validators; slices.Contains(validators, "validator-1") {
			return fmt.Errorf("the removed validator is among validators=%q", validators)
		}
		return nil
	}
	require.NoError(t, checkRemoval(2))
	knownbug.ExpectFailure(t, "verify-ledger2-3", "the removed validator is among", checkRemoval(3))
	knownbug.ExpectFailure(t, "verify-ledger2-3", "the removed validator is among", checkRemoval(4))
}

func TestOpenBugKeyThatARemovalNeedsOutlivesItsOperatorKey(t *testing.T) {
	checkCancellation := func(protocolVersion uint32, hasRemoval bool) error {
		f := newFixture(t, ledgertest.Config{ProtocolVersion: protocolVersion})
		f.enactProposal(f.buildValidatorAddition("added", "operator-4"))
		f.NodeKeys["added"] = f.DeriveValidatorKeys("pending")
		f.commitBlock(f.signUpdate("added", f.NodeKeys["added"]))
		f.commitNonce("added")
		if hasRemoval {
			f.enactProposal(f.parseAction(`"remove_node": "validator-1"`))
		}
		f.commitBlock(f.signOperatorRotation("operator-4"))
		if slices.Contains(f.activateWith(f.listDirectories(append([]string{"added"}, f.Validators...)...)...), f.buildPowerUpdate("added", 1)) {
			return errors.New("a key that the replaced operator key has registered gets power")
		}
		return nil
	}
	require.NoError(t, checkCancellation(3, false))
	require.NoError(t, checkCancellation(4, true))
	knownbug.ExpectFailure(t, "verify-ledger2-4", "gets power", checkCancellation(3, true))
}

// If the added validator has stopped and the rotated one's old keys are lost, only three of five then vote.
func TestOpenBugAdditionThatHasYieldedPrecedesAnOverdueRotation(t *testing.T) {
	checkOrder := func(protocolVersion uint32) error {
		f := newOverdueAdditionFixture(t, ledgertest.Config{ProtocolVersion: protocolVersion})
		replacement, rotated := f.DeriveValidatorKeys("replacement"), f.DeriveValidatorKeys("rotated")
		running := f.listDirectories("validator-0", "validator-2", "validator-3")
		f.commitBlock(f.signUpdate("validator-1", replacement))
		f.activateWith(running...)
		f.commitBlock(f.signUpdate("validator-2", rotated))
		f.commitBlock(f.signNonceWithKeys("validator-2", rotated))
		f.commitNonce("added")
		running[1].keys = rotated
		require.Len(t, f.activateWith(running...), 2)
		f.commitBlock(f.signNonceWithKeys("validator-1", replacement))
		updates := f.activateWith(append(running, directory{"validator-1", replacement})...)
		if slices.Equal(updates, []ledger.ValidatorUpdate{f.buildPowerUpdate("added", 1)}) {
			return errors.New("the addition precedes the replacement")
		}
		require.Contains(t, updates, ledger.ValidatorUpdate{ConsensusKey: replacement.Consensus.Public(), Power: 1})
		return nil
	}
	require.NoError(t, checkOrder(4))
	knownbug.ExpectFailure(t, "verify-last-5", "precedes the replacement", checkOrder(3))
}
