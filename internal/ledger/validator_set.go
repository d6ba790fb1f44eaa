package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// minValidators is the smallest set in which no operator holds a third.
const minValidators = 4

// minVotingValidators is the smallest set while a key lacks its nonce under protocol 2. checkNextValidators ensures it.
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

func (t *transition) readValidatorSets(pending map[string]*pb.Node) (current, next validatorSet) {
	current = validatorSet{}
	for _, name := range t.summary.Validators {
		current[name] = t.readNode(name).Registration
	}
	next = maps.Clone(current)
	for name, node := range pending {
		if next[name] = node.Registration; node.Registration == nil || node.Suspended {
			delete(next, name)
		}
	}
	return current, next
}

// checkNextValidators requires that the unchanged validators are a quorum of both sets. A new or
// re-keyed validator may not be running at the activation, and one that leaves loses its links one
// block before it loses its power. A key counts as changed until it has signed its nonce, also in later epochs.
func (t *transition) checkNextValidators() error {
	pending := t.readPendingNodes()
	if len(pending) == 0 {
		return nil
	}
	current, next := t.readValidatorSets(pending)
	if err := validateValidatorSet(next); err != nil {
		return fmt.Errorf("validators of the next epoch: %w", err)
	}
	unchangedCount, validatorCount := 0, max(len(current), len(next))
	for name, validator := range current {
		if hasSameKeys(validator, next[name]) && !t.hasUnprovedPower(name) {
			unchangedCount++
		}
	}
	if 3*unchangedCount <= 2*validatorCount {
		return fmt.Errorf("only %d of %d validators would enter the next epoch unchanged, expected more than two thirds: spread the changes over several epochs",
			unchangedCount, validatorCount)
	}
	return nil
}

// findUnprovedAdditions returns the validators of next that have neither power nor a nonce.
func (t *transition) findUnprovedAdditions(current, next validatorSet) validatorSet {
	additions := maps.Clone(next)
	maps.DeleteFunc(additions, func(name string, _ *pb.NodeRegistration) bool {
		return current[name] != nil || t.findKeyWithoutNonce(name) == nil
	})
	return additions
}

// checkUnprovedAdditions requires that no operator exceeds a third, whichever added validators miss the activation.
// One of them then makes the set valid, and does not raise its quorum: that is 2k+1 both for 3k and for 3k+1 validators.
func (t *transition) checkUnprovedAdditions() error {
	pending := t.readPendingNodes()
	if len(pending) == 0 || !t.hasProtocol3() {
		return nil
	}
	current, next := t.readValidatorSets(pending)
	additions := t.findUnprovedAdditions(current, next)
	counts, additionCounts := next.countByOperator(), additions.countByOperator()
	for _, operator := range slices.Sorted(maps.Keys(counts)) {
		if validatorCount := len(next) - len(additions) + additionCounts[operator]; 3*counts[operator] > validatorCount {
			return fmt.Errorf("operator=%q would hold %d of %d validators without the added ones that lack a nonce: add and start those first",
				operator, counts[operator], validatorCount)
		}
	}
	return nil
}

// selectVotingValidators returns the current set, and the set that an activation would install now.
//
// A key without its nonce gets no power, with two exceptions under protocol 3. A validator that has power keeps it,
// since a smaller set has a smaller quorum and beacon threshold. An added one gets it if the set is invalid otherwise.
func (t *transition) selectVotingValidators(pending map[string]*pb.Node) (current, next validatorSet) {
	current, next = t.readValidatorSets(pending)
	if !t.hasProtocol3() {
		maps.DeleteFunc(next, func(name string, _ *pb.NodeRegistration) bool { return t.findKeyWithoutNonce(name) != nil })
		return current, next
	}
	additions := t.findUnprovedAdditions(current, next)
	for name := range additions {
		delete(next, name)
	}
	for _, name := range slices.Sorted(maps.Keys(additions)) {
		if validateValidatorSet(next) == nil {
			break
		}
		next[name] = additions[name]
	}
	return current, next
}

// installNextValidators puts the pending nodes in force. One whose key lacks its nonce stays pending.
// The caller writes the summary.
func (t *transition) installNextValidators() (updates []ValidatorUpdate) {
	pending := t.readPendingNodes()
	if len(pending) == 0 {
		return nil
	}
	current, next := t.selectVotingValidators(pending)
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		if key := t.findKeyWithoutNonce(name); key == nil {
			t.deletePendingNode(name)
		} else if next[name] != nil {
			t.buffer.Set(tableUnprovedKeys.Key(name), key)
		}
		t.installNode(name, pending[name])
		oldKey, newKey := current[name].GetValidator().GetConsensusKey(), next[name].GetValidator().GetConsensusKey()
		if bytes.Equal(oldKey, newKey) {
			continue
		}
		if oldKey != nil {
			updates = append(updates, ValidatorUpdate{ConsensusKey: protocol.PublicKey(oldKey)})
		}
		if newKey != nil {
			updates = append(updates, ValidatorUpdate{ConsensusKey: protocol.PublicKey(newKey), Power: ValidatorPower})
		}
	}
	t.summary.Validators = slices.Sorted(maps.Keys(next))
	t.summary.RegistryVersion++
	if len(updates) > 0 && !t.isProtocol1() {
		t.summary.ValidatorSetChangeCount++
	}
	return updates
}

// deletePendingNode also deletes the nonce, so that a reinstatement needs a new one.
func (t *transition) deletePendingNode(name string) {
	t.buffer.Delete(protocol.TablePendingNodes.Key(name))
	for _, key := range [][]byte{tableNonceKeys.Key(name), tableUnprovedKeys.Key(name)} {
		if _, found := t.readValue(key); found {
			t.buffer.Delete(key)
		}
	}
}
