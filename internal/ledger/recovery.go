package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// minRecoveryVersion is the first protocol version that follows a recovery.
const minRecoveryVersion = 4

// Recovery is the members' replacement of all validator keys after a base block.
type Recovery struct {
	Base Block
	// NamesNextValidators is set if the base's next_validators_hash differs from its validators_hash.
	NamesNextValidators bool
	// Registrations have the new keys, at most one for each validator.
	Registrations []*pb.SignedRegistration
}

// ApplyRecovery returns the joint effect of the base and the recovery on the state after the base's parent.
// A recovery is no transaction, so nothing in a block can cause one.
//
// It ends every pending change of a validator. Validators with a registration get their power at once,
// unless governance has suspended or removed them, and the others are suspended.
func (l *Ledger) ApplyRecovery(state store.Reader, recovery Recovery) (*Result, error) {
	t, err := l.executeBlock(state, recovery.Base)
	if err != nil {
		return nil, err
	}
	registrations, err := t.checkRecoveredKeys(recovery.Registrations)
	if err == nil {
		err = t.installRecoveredValidators(registrations)
	}
	if err != nil && t.failure == nil {
		return nil, err
	}
	t.countRecovery(recovery)
	if t.summary.BeaconPhase != pb.BeaconPhase_BEACON_PHASE_ELECTED {
		t.restartBeacon()
	}
	t.advanceRegistryVersion()
	t.result.ValidatorUpdates = nil
	return t.buildResult()
}

func (t *transition) checkRecoveredKeys(signed []*pb.SignedRegistration) (validatorSet, error) {
	registrations := validatorSet{}
	for _, request := range signed {
		decoded, err := t.getDecoder().decodeRegistration(request)
		if err != nil {
			return nil, err
		}
		name := decoded.body.Name
		if registrations[name] != nil {
			return nil, fmt.Errorf("duplicate registration of node=%q", name)
		}
		if t.readNextNode(name).Registration == nil {
			continue
		}
		if err := decoded.checkRecovered(t); err != nil {
			return nil, fmt.Errorf("registration of node=%q: %w", name, err)
		}
		// No later registration can then name these keys.
		t.recordKeys(decoded.body)
		registrations[name] = decoded.body
	}
	return registrations, nil
}

// checkRecovered requires unused consensus and beacon keys, so that no old vote counts in the new set.
func (r *registration) checkRecovered(t *transition) error {
	if r.body.Validator == nil {
		return fmt.Errorf("node=%q is no validator", r.body.Name)
	}
	for _, key := range [][]byte{r.body.Validator.ConsensusKey, r.body.Validator.BeaconKey} {
		if err := t.checkKeyUnused(key); err != nil {
			return err
		}
	}
	required, err := r.check(t)
	if err != nil {
		return err
	}
	return t.ledger.runVerification(required)
}

func (t *transition) installRecoveredValidators(registrations validatorSet) error {
	validators := validatorSet{}
	var absent []string
	for _, current := range t.readRegistry(protocol.TableNodes).ListValidators() {
		next := t.readNextNode(current.Name)
		switch recovered := registrations[current.Name]; {
		case recovered != nil:
			next.Registration = recovered
		case next.Registration != nil && !next.Suspended:
			next.Suspended = true
			absent = append(absent, current.Name)
		}
		t.deletePendingNode(current.Name)
		t.installNode(current.Name, next)
		if next.Registration != nil && !next.Suspended {
			validators[current.Name] = next.Registration
		}
	}
	t.summary.Validators = slices.Sorted(maps.Keys(validators))
	if err := validateValidatorSet(validators); err != nil {
		return &IncompleteSetError{Absent: absent, Cause: err}
	}
	return nil
}

// IncompleteSetError reports that the validators with new keys are no valid set.
type IncompleteSetError struct {
	// Absent names the validators that would have power with a registration.
	Absent []string
	Cause  error
}

func (e *IncompleteSetError) Error() string {
	return fmt.Sprintf("the new set lacks validators=%v: %v", e.Absent, e.Cause)
}

// countRecovery replaces, in the number of validator-set changes, those that the ledger has decided and
// whose sets never sign. It also begins minRecoveryVersion.
func (t *transition) countRecovery(recovery Recovery) {
	for _, isDiscarded := range []bool{recovery.NamesNextValidators, len(t.result.ValidatorUpdates) > 0} {
		if isDiscarded && t.summary.ValidatorSetChangeCount > 0 {
			t.summary.ValidatorSetChangeCount--
		}
	}
	if t.getProtocolVersion() < minRecoveryVersion {
		t.beginProtocolVersion(minRecoveryVersion, t.height+1)
	}
	if t.height > t.summary.ValidatorSetCountStartHeight {
		t.summary.ValidatorSetChangeCount++
	}
}

// restartBeacon discards the running beacon, whose shares are encrypted to the old keys.
func (t *transition) restartBeacon() {
	for _, row := range t.listRows(getTranscriptTables(t.summary.Epoch + 1).all) {
		t.buffer.Delete(row.Key)
	}
	t.setPhase(pb.BeaconPhase_BEACON_PHASE_DEALING)
	t.startBeacon()
}
