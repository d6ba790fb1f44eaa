package ledger

import (
	"errors"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// beaconMessage is what dealings and reveals have in common.
type beaconMessage struct {
	signedHash
	kind   transactionKind
	signed *pb.Signed
	body   *pb.BeaconMessage
}

func (d decoder) decodeBeaconMessage(kind transactionKind, domain protocol.Domain, signed *pb.Signed) (beaconMessage, error) {
	body := &pb.BeaconMessage{}
	signature, err := d.decodeSigned(domain, signed, body)
	return beaconMessage{signedHash: signature, kind: kind, signed: signed, body: body}, err
}

func (m beaconMessage) getPoolKey() poolKey {
	return poolKey{group: poolGroup{kind: m.kind, name: m.body.Validator}}
}

// findNewSender returns the running beacon and the sender's index in it, unless the participants
// whose messages of this kind are included make this one redundant.
func (m beaconMessage) findNewSender(t *transition, included []uint32) (*beacon, int, error) {
	running, err := t.loadBeacon()
	if err != nil {
		return nil, 0, err
	}
	sender, err := running.findParticipant(m.body)
	switch {
	case err != nil:
		return nil, 0, m.wrapError(err)
	case len(included) >= t.getThreshold():
		return nil, 0, m.wrapError(fmt.Errorf("threshold=%d is already reached", t.getThreshold()))
	case slices.Contains(included, uint32(sender)):
		return nil, 0, m.wrapError(errors.New("one is already included"))
	}
	return running, sender, nil
}

// wrapError returns nil for a nil cause.
func (m beaconMessage) wrapError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%s of validator=%.64q: %w", m.kind, m.body.Validator, cause)
}

// dealing is the transaction that contributes a secret to the running beacon.
type dealing struct{ beaconMessage }

func (d decoder) decodeDealing(signed *pb.Signed) (dealing, error) {
	message, err := d.decodeBeaconMessage(kindDealing, protocol.DomainDealing, signed)
	return dealing{message}, err
}

func (d dealing) buildVerificationTask(b *beacon, dealer int) verificationTask {
	required := d.buildSignatureTask(b.setup.Participants[dealer].NodeKey)
	required.proofInputs = [][]byte{b.context[:]}
	required.verifyProof = func() error { return d.wrapError(b.instance.VerifyDealing(dealer, d.body.Payload)) }
	return required
}

func (d dealing) check(t *transition) (verificationTask, error) {
	running, dealer, err := d.findNewSender(t, t.loadProgress().Dealers)
	if err != nil {
		return verificationTask{}, err
	}
	return d.buildVerificationTask(running, dealer), nil
}

func (d dealing) include(t *transition) error {
	if len(t.dealings) >= protocol.MaxDealingsPerBlock {
		return d.wrapError(fmt.Errorf("block already has max_dealings_per_block=%d", protocol.MaxDealingsPerBlock))
	}
	t.dealings = append(t.dealings, d.body.Payload)
	t.progress.Dealers = append(t.progress.Dealers, uint32(t.beacon.indexes[d.body.Validator]))
	t.writeRow(t.beacon.tables.dealings.Key(d.body.Validator), d.signed)
	return nil
}

// reveal is the transaction that publishes a validator's share of the sum of the secrets.
type reveal struct{ beaconMessage }

func (d decoder) decodeReveal(signed *pb.Signed) (reveal, error) {
	message, err := d.decodeBeaconMessage(kindReveal, protocol.DomainReveal, signed)
	return reveal{message}, err
}

func (r reveal) buildVerificationTask(b *beacon, revealer int, aggregate []byte) verificationTask {
	required := r.buildSignatureTask(b.setup.Participants[revealer].NodeKey)
	required.proofInputs = [][]byte{b.context[:], aggregate}
	required.verifyProof = func() error { return r.wrapError(b.instance.VerifyReveal(revealer, aggregate, r.body.Payload)) }
	return required
}

// check does not require the seal, which the sender may have committed before this validator.
func (r reveal) check(t *transition) (verificationTask, error) {
	progress := t.loadProgress()
	running, revealer, err := r.findNewSender(t, progress.Revealers)
	if err != nil {
		return verificationTask{}, err
	}
	if len(progress.Dealers) < t.getThreshold() {
		return verificationTask{}, r.wrapError(fmt.Errorf("dealing_count=%d is below threshold=%d", len(progress.Dealers), t.getThreshold()))
	}
	return r.buildVerificationTask(running, revealer, progress.Aggregate), nil
}

func (r reveal) include(t *transition) error {
	if t.summary.BeaconPhase != pb.BeaconPhase_BEACON_PHASE_REVEALING {
		return r.wrapError(fmt.Errorf("beacon of epoch=%d is not sealed", r.body.Epoch))
	}
	t.revealCount++
	t.progress.Revealers = append(t.progress.Revealers, uint32(t.beacon.indexes[r.body.Validator]))
	t.writeRow(t.beacon.tables.reveals.Key(r.body.Validator), r.signed)
	return nil
}
