package ledger

import (
	"slices"
)

// recordSuccessors runs after the actions of a proposal. It pairs a removed validator with an added one of the same
// operator if the set is invalid with neither and with both, so that no order of two votes could replace it.
// The pair then counts as a rotation: the removed validator keeps its power until its successor's nonce.
func (t *transition) recordSuccessors(removedNames []string) {
	if !t.hasProtocol3() || len(removedNames) == 0 || t.checkRemainingValidators() == nil {
		return
	}
	current, next := t.readValidatorSets(t.readPendingNodes())
	_, unproved := t.listAdditions(current, next)
	for _, name := range removedNames {
		index := slices.IndexFunc(unproved, func(added string) bool { return next[added].GetOperator() == current[name].GetOperator() })
		if index < 0 {
			continue
		}
		if successor := unproved[index]; !current.isValidWith(next[successor]) {
			t.buffer.Set(tableSuccessors.Key(name), []byte(successor))
			unproved = slices.Delete(unproved, index, index+1)
		}
	}
}

// findSuccessor returns the validator for whose nonce the removal of name waits, or "". A successor's
// removal or suspension ends that wait.
func (t *transition) findSuccessor(name string) string {
	successor, found := t.readValue(tableSuccessors.Key(name))
	if !found || t.hasProtocol4() {
		return ""
	}
	if node := t.readNextNode(string(successor)); node.Registration == nil || node.Suspended {
		return ""
	}
	return string(successor)
}

// indexByOwnName returns s with each successor under its own name.
func (s validatorSet) indexByOwnName() validatorSet {
	indexed := validatorSet{}
	for _, validator := range s {
		indexed[validator.GetName()] = validator
	}
	return indexed
}
