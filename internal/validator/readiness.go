package validator

import (
	"errors"
	"fmt"
	"time"

	"github.com/maren-ledger/maren/internal/readiness"
)

// readinessTimeout bounds a readiness check. The signer and CometBFT's block store hold their locks while they write.
const readinessTimeout = time.Second

func (v *validator) isReady() bool { return v.checkReady() == nil }

func (v *validator) checkReady() error {
	cause, isCurrent := v.readiness.GetValue(readinessTimeout, v.findUnreadinessCause)
	if !isCurrent {
		cause = fmt.Errorf("a write to the disk has lasted for over %v", readinessTimeout)
	}
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", readiness.ErrNotReady, cause)
}

func (v *validator) findUnreadinessCause() error {
	if v.draining.Load() {
		return errors.New("shutting down")
	}
	if err := v.checkEvidence(); err != nil {
		return err
	}
	switch {
	case !v.isSurveyed.Load():
		return errors.New("waiting for the start time, and for a quorum of validators to answer")
	case v.isSyncing():
		return fmt.Errorf("catching up from height=%d", v.archive.blocks.GetHeight())
	case v.isStalled() || v.recent.getLatest() == nil:
		return v.describeStall()
	case !v.signer.HasState():
		return errors.New("waiting for a block with this validator's nonce")
	case v.links.CountPeers() == 0:
		return errors.New("no consensus link is open")
	case v.address.IsUnreachable():
		return errors.New("peers cannot reach the registered address")
	case !v.hasSoughtProofs.Load() || !v.hasSoughtFingerprints.Load():
		return errors.New("fetching earlier proofs and fingerprints")
	}
	return v.checkSigning()
}

func (v *validator) describeStall() error {
	stall := fmt.Errorf("waiting for a quorum of validators to make the block after height=%d", v.archive.blocks.GetHeight())
	if !v.signer.HasLostState() {
		return stall
	}
	return fmt.Errorf("%w; this one has lost its signing state and cannot vote for it: "+
		`if that holds for a third of the validators, the members must run "maren recovery"`, stall)
}

// checkSigning returns the cause for which a validator that has caught up still cannot vote.
func (v *validator) checkSigning() error {
	node := v.registry.getRegistry().Nodes[v.name]
	registration := node.GetRegistration()
	switch {
	case registration == nil:
		return fmt.Errorf("node=%q is not registered", v.name)
	case !v.directory.Keys.MatchRegistration(registration):
		return errors.New(`keys/ does not hold the registered keys: restore those, or register new ones with "node update --rotate"`)
	case v.signer.HasLostState():
		return errors.New("the signing state is lost, and the other validators have not made a block with this one's nonce")
	// A suspended validator awaits nothing, so a rolling restart need not wait for it.
	case !node.Suspended && v.recent.getLatest().excludesValidator(v.name):
		return errors.New("the validator has no voting power in this epoch")
	}
	return nil
}
