package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// minValidators is the smallest set in which no operator holds a third.
const minValidators = 4

// minVotingValidators is the smallest set while a key lacks its nonce. checkNextValidators ensures it.
const minVotingValidators = 2*minValidators/3 + 1

// validatorSet holds the validators with voting power, by name.
type validatorSet map[string]*pb.NodeRegistration

func (s validatorSet) countByOperator() map[string]int {
	counts := map[string]int{}
	for _, validator := range s {
		counts[validator.GetOperator()]++
	}
	return counts
}

func validateValidatorSet(validators validatorSet) error {
	if err := protocol.CheckBounds("validator_count", len(validators), minValidators, protocol.MaxValidators); err != nil {
		return err
	}
	counts := validators.countByOperator()
	for _, operator := range slices.Sorted(maps.Keys(counts)) {
		if 3*counts[operator] >= len(validators) {
			return fmt.Errorf("operator=%q holds %d of %d validators, expected less than a third", operator, counts[operator], len(validators))
		}
	}
	return nil
}

func (t *transition) readPendingNodes() map[string]*pb.Node {
	pending, err := protocol.DecodeTable[pb.Node](protocol.TablePendingNodes, t.listRows(protocol.TablePendingNodes))
	t.recordFailure(err)
	return pending
}

// readValidatorSets lists a successor in next under the name of the validator that it replaces, like a rotation.
func (t *transition) readValidatorSets(pending map[string]*pb.Node) (current, next validatorSet) {
	current = t.readCurrentValidators()
	next = maps.Clone(current)
	for name, node := range pending {
		if next[name] = node.Registration; node.Registration == nil || node.Suspended {
			delete(next, name)
		}
	}
	for name := range pending {
		if successor := t.findSuccessor(name); next[successor] != nil {
			next[name] = next[successor]
			delete(next, successor)
		}
	}
	return current, next
}

// checkNextValidators requires that the unchanged validators are a quorum of both sets. A new or
// re-keyed validator may not be running at the activation, and one that leaves loses its links one
// block before it loses its power.
func (t *transition) checkNextValidators() error {
	pending := t.readPendingNodes()
	if len(pending) == 0 {
		return nil
	}
	current, next := t.readValidatorSets(pending)
	if err := validateValidatorSet(next); err != nil {
		return fmt.Errorf("validators of the next epoch: %w", err)
	}
	// An activation of protocol 4 spreads the changes over several epochs by itself.
	if t.hasProtocol4() {
		return nil
	}
	t.postponeOverdueRotations(current, next)
	t.postponeOverdueAdditions(current, next)
	return checkUnchangedQuorum(current, next)
}

// postponeOverdueRotations restores in next the current keys of each validator for whose nonce an activation
// has waited. That nonce may never come, so the rotation must not block other changes.
func (t *transition) postponeOverdueRotations(current, next validatorSet) {
	for _, name := range t.listOverdueRotations(current, next) {
		next[name] = current[name]
	}
}

// listOverdueRotations returns the names in the order in which the waits for their nonces started.
func (t *transition) listOverdueRotations(current, next validatorSet) []string {
	if !t.hasProtocol3() {
		return nil
	}
	startTimes := map[string]int64{}
	for name := range current {
		if start := (&pb.WaitStart{}); next[name] != nil && t.readRow(tableNonceWaits.Key(name), start) {
			startTimes[name] = start.TimeUnixMs
		}
	}
	return slices.SortedFunc(maps.Keys(startTimes), func(a, b string) int {
		return cmp.Or(cmp.Compare(startTimes[a], startTimes[b]), cmp.Compare(a, b))
	})
}

func checkUnchangedQuorum(current, next validatorSet) error {
	unchangedCount, validatorCount := 0, max(len(current), len(next))
	for name, validator := range current {
		if hasSameKeys(validator, next[name]) {
			unchangedCount++
		}
	}
	if 3*unchangedCount <= 2*validatorCount {
		return fmt.Errorf("only %d of %d validators would enter the next epoch unchanged, expected more than two thirds: spread the changes over several epochs",
			unchangedCount, validatorCount)
	}
	return nil
}

// listAdditions returns the validators that only next has, and those among them whose keys lack a nonce.
func (t *transition) listAdditions(current, next validatorSet) (added, unproved []string) {
	for _, name := range slices.Sorted(maps.Keys(next)) {
		if current[name] != nil {
			continue
		}
		added = append(added, name)
		if t.findKeyWithoutNonce(name) != nil {
			unproved = append(unproved, name)
		}
	}
	return added, unproved
}

func (s validatorSet) excludeNames(names []string) validatorSet {
	remaining := maps.Clone(s)
	for _, name := range names {
		delete(remaining, name)
	}
	return remaining
}

// checkRemainingValidators requires a valid set without the added validators while one of them lacks its nonce.
// A removal or suspension takes effect with the next epoch, whether or not that validator ever starts.
func (t *transition) checkRemainingValidators() error {
	if t.getProtocolVersion() != 3 {
		return nil
	}
	pending := t.readPendingNodes()
	if len(pending) == 0 {
		return nil
	}
	current, next := t.readValidatorSets(pending)
	added, unproved := t.listAdditions(current, next)
	if err := validateValidatorSet(next.excludeNames(added)); err != nil && len(unproved) > 0 {
		return fmt.Errorf("add and start validator=%q first, since it has signed no nonce: without the added validators, %w. "+
			"A member replaces its own validator without a vote: run maren node init with the existing name, and publish the request", unproved[0], err)
	}
	return nil
}

// selectVotingValidators returns the current set and the one that an activation installs, in which every
// key has signed its nonce.
func (t *transition) selectVotingValidators(pending map[string]*pb.Node) (current, next validatorSet) {
	current, next = t.readValidatorSets(pending)
	if !t.hasProtocol3() {
		maps.DeleteFunc(next, func(name string, _ *pb.NodeRegistration) bool { return t.findKeyWithoutNonce(name) != nil })
		return current, next
	}
	for name := range pending {
		if t.isRotationAwaitingNonce(name) {
			next[name] = current[name]
		}
	}
	_, unproved := t.listAdditions(current, next)
	proved := next.excludeNames(unproved)
	// An overdue rotation may replace a lost validator, so it precedes the overdue additions.
	withoutOverdueAdditions := maps.Clone(proved)
	t.postponeOverdueAdditions(current, withoutOverdueAdditions)
	maps.Copy(proved, t.limitOverdueRotations(current, withoutOverdueAdditions))
	t.limitAdditions(current, proved)
	return current, proved
}

// limitOverdueRotations returns next with as many overdue rotations, oldest first, as leave a quorum unchanged.
func (t *transition) limitOverdueRotations(current, next validatorSet) validatorSet {
	limited := maps.Clone(next)
	t.postponeOverdueRotations(current, limited)
	for _, name := range t.listOverdueRotations(current, next) {
		if limited[name] = next[name]; checkUnchangedQuorum(current, limited) != nil {
			limited[name] = current[name]
		}
	}
	return limited
}

// installNextValidators puts the pending nodes in force. One whose key gets no voting power yet stays
// pending. Under protocol 3 its old keys then keep their power, since a smaller set has a smaller quorum and
// beacon threshold. The caller writes the summary.
func (t *transition) installNextValidators() (updates []ValidatorUpdate) {
	if t.hasProtocol4() {
		return t.installConfirmedValidators()
	}
	pending := t.readPendingNodes()
	if len(pending) == 0 {
		return nil
	}
	current, next := t.selectVotingValidators(pending)
	next = next.indexByOwnName()
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		if next[name] != nil && !hasSameKeys(next[name], pending[name].Registration) {
			continue
		}
		if next[name] != nil || pending[name].Registration == nil || pending[name].Suspended {
			t.deletePendingNode(name)
		}
		t.installNode(name, pending[name])
		updates = appendPowerUpdates(updates, current[name], next[name])
	}
	t.summary.Validators = slices.Sorted(maps.Keys(next))
	t.markOverdueAdditions()
	t.summary.RegistryVersion++
	if len(updates) > 0 && !t.isProtocol1() {
		t.summary.ValidatorSetChangeCount++
	}
	return updates
}

// appendPowerUpdates takes nil for a validator without power.
func appendPowerUpdates(updates []ValidatorUpdate, current, next *pb.NodeRegistration) []ValidatorUpdate {
	oldKey, newKey := current.GetValidator().GetConsensusKey(), next.GetValidator().GetConsensusKey()
	if bytes.Equal(oldKey, newKey) {
		return updates
	}
	if oldKey != nil {
		updates = append(updates, ValidatorUpdate{ConsensusKey: protocol.PublicKey(oldKey)})
	}
	if newKey != nil {
		updates = append(updates, ValidatorUpdate{ConsensusKey: protocol.PublicKey(newKey), Power: ValidatorPower})
	}
	return updates
}

// deletePendingNode also deletes the nonce, so that a reinstatement needs a new one.
func (t *transition) deletePendingNode(name string) {
	t.buffer.Delete(protocol.TablePendingNodes.Key(name))
	t.deleteExistingRows(tableNonceKeys.Key(name), tableNonceWaits.Key(name), tableOldKeyUses.Key(name), tableSuccessors.Key(name))
}
