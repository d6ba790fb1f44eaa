package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// From protocol 4 on, a pending key is a learner: it may connect and catch up, and has no power. A validator confirms
// that it runs with a statement after the epoch's seal. An activation applies a change only if its entering keys and a
// quorum of the resulting set have confirmed, and the validators that it leaves unchanged are a quorum of both sets. Other changes stay pending.
// journal/validator-set-rules.md has the reasons.

// setChange is the state of one activation's selection.
type setChange struct {
	current, next validatorSet
	pending       map[string]*pb.Node
	isConfirmed   func(*pb.NodeRegistration) bool
}

// getVotingRegistration returns nil if node gives no power.
func getVotingRegistration(node *pb.Node) *pb.NodeRegistration {
	if node.Suspended {
		return nil
	}
	return node.Registration
}

// readCurrentValidators returns the validators with power.
func (t *transition) readCurrentValidators() validatorSet {
	current := validatorSet{}
	for _, name := range t.summary.Validators {
		current[name] = t.readNode(name).Registration
	}
	return current
}

// changesSet reports whether a pending node adds, removes or replaces keys with power.
func (s validatorSet) changesSet(name string, pending *pb.Node) bool {
	return !hasSameKeys(s[name], getVotingRegistration(pending))
}

// recordConfirmation takes a statement of a validator. learnerKey has signed it, or is nil if the keys in force have.
func (t *transition) recordConfirmation(name string, learnerKey []byte) {
	key := learnerKey
	if key == nil {
		key = t.readNode(name).Registration.GetValidator().GetConsensusKey()
	}
	if key != nil && t.acceptsConfirmations() {
		t.buffer.Set(tableConfirmations.Key(string(key)), nil)
	}
}

func (t *transition) acceptsConfirmations() bool {
	return t.hasProtocol4() && t.summary.BeaconPhase != pb.BeaconPhase_BEACON_PHASE_DEALING
}

func (t *transition) hasConfirmed(validator *pb.NodeRegistration) bool {
	_, found := t.readValue(tableConfirmations.Key(string(validator.GetValidator().GetConsensusKey())))
	return found
}

// DueConfirmations holds a validator's consensus keys on whose confirmation the next activation may depend. Either may be nil.
type DueConfirmations struct {
	// Learner confirms with a statement from SignNonce, and Voter with one that has no consensus_signature.
	Learner, Voter []byte
}

// FindDueConfirmations returns what the validator with name must still send in this epoch.
func FindDueConfirmations(state store.Reader, name string) (due DueConfirmations, _ error) {
	t := newReadTransition(state)
	if !t.acceptsConfirmations() {
		return due, t.failure
	}
	pending := t.readPendingNodes()
	if len(pending) == 0 {
		return due, t.failure
	}
	if !t.hasConfirmed(pending[name].GetRegistration()) {
		due.Learner = t.findKeyAwaitingPower(name)
	}
	current := t.readCurrentValidators()
	for other, node := range pending {
		if current.changesSet(other, node) && !t.hasConfirmed(current[name]) {
			due.Voter = current[name].GetValidator().GetConsensusKey()
		}
	}
	return due, t.failure
}

// tryChanges applies the pending changes of names to next, unless the result is invalid or may lack a live quorum.
func (c *setChange) tryChanges(names ...string) (isApplied bool) {
	next := maps.Clone(c.next)
	for _, name := range names {
		if next[name] = getVotingRegistration(c.pending[name]); next[name] == nil {
			delete(next, name)
		}
	}
	confirmedCount := 0
	for _, validator := range next {
		if c.isConfirmed(validator) {
			confirmedCount++
		}
	}
	if 3*confirmedCount <= 2*len(next) || cmp.Or(validateValidatorSet(next), checkUnchangedQuorum(c.current, next)) != nil {
		return false
	}
	c.next = next
	return true
}

// applyChanges tries all of names together, since they may be valid only so. Otherwise it makes two passes over them, since one
// change can make another valid, and in between tries each removal with an addition. A further dependency waits for the next epoch.
func (c *setChange) applyChanges(names []string) {
	if c.tryChanges(names...) {
		return
	}
	tryAlone := func(name string) bool { return c.tryChanges(name) }
	names = slices.DeleteFunc(names, tryAlone)
	isRemoval := func(name string) bool { return getVotingRegistration(c.pending[name]) == nil }
	additions := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return c.current[name] != nil })
	for _, name := range names {
		if isRemoval(name) {
			if index := slices.IndexFunc(additions, func(added string) bool { return c.tryChanges(name, added) }); index >= 0 {
				additions = slices.Delete(additions, index, index+1)
			}
		}
	}
	for _, name := range names {
		tryAlone(name)
	}
}

// checkChangesReachable repeats activations at which every key has confirmed, until no addition or removal is left.
// It omits rotations, since each can apply alone.
func (t *transition) checkChangesReachable() error {
	if !t.hasProtocol4() {
		return nil
	}
	pending := t.readPendingNodes()
	if len(pending) == 0 {
		return nil
	}
	change := &setChange{next: t.readCurrentValidators(), pending: pending, isConfirmed: func(*pb.NodeRegistration) bool { return true }}
	isApplied := func(name string) bool {
		return (change.next[name] == nil) == (getVotingRegistration(pending[name]) == nil)
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(pending)), isApplied)
	for len(names) > 0 {
		change.current = change.next
		change.applyChanges(slices.Clone(names))
		if !slices.ContainsFunc(names, isApplied) {
			return fmt.Errorf("the changes of validators=%q would never apply, because an epoch must leave more than two thirds "+
				"of the validators unchanged, and no member with a third: propose fewer changes first", names)
		}
		names = slices.DeleteFunc(names, isApplied)
	}
	return nil
}

// selectConfirmedValidators returns the current set and the one that an activation installs.
func (t *transition) selectConfirmedValidators(pending map[string]*pb.Node) (current, next validatorSet) {
	current = t.readCurrentValidators()
	confirmedKeys := map[string]bool{}
	for _, row := range t.listRows(tableConfirmations) {
		confirmedKeys[string(row.Key[len(tableConfirmations):])] = true
	}
	change := &setChange{current: current, next: current, pending: pending, isConfirmed: func(validator *pb.NodeRegistration) bool {
		return confirmedKeys[string(validator.GetValidator().GetConsensusKey())]
	}}
	var names []string
	ranks := map[string]protocol.Hash{}
	for name, node := range pending {
		if current.changesSet(name, node) && (getVotingRegistration(node) == nil || change.isConfirmed(node.Registration)) {
			names = append(names, name)
			ranks[name] = t.ledger.chain.Hash(protocol.DomainChangeOrder, t.summary.BeaconOutput, []byte(name))
		}
	}
	// The order differs in each epoch, so no member can postpone another's change for ever by changes of its own.
	slices.SortFunc(names, func(a, b string) int {
		rankA, rankB := ranks[a], ranks[b]
		return cmp.Or(bytes.Compare(rankA[:], rankB[:]), cmp.Compare(a, b))
	})
	change.applyChanges(names)
	return current, change.next
}

// installConfirmedValidators puts in force the pending nodes that agree with the selected set. The caller writes the summary.
func (t *transition) installConfirmedValidators() (updates []ValidatorUpdate) {
	defer t.deleteConfirmations()
	pending := t.readPendingNodes()
	if len(pending) == 0 {
		return nil
	}
	current, next := t.selectConfirmedValidators(pending)
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		if next.changesSet(name, pending[name]) {
			continue
		}
		t.deletePendingNode(name)
		t.installNode(name, pending[name])
		updates = appendPowerUpdates(updates, current[name], next[name])
	}
	t.summary.Validators = slices.Sorted(maps.Keys(next))
	t.summary.RegistryVersion++
	if len(updates) > 0 {
		t.summary.ValidatorSetChangeCount++
	}
	return updates
}

func (t *transition) deleteConfirmations() {
	for _, row := range t.listRows(tableConfirmations) {
		t.buffer.Delete(row.Key)
	}
}
