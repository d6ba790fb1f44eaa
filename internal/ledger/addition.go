package ledger

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// An addition or reinstatement is overdue once it has missed an activation. That validator may never start, so under
// protocol 3 it does not block other changes. The activation then limits the additions instead.

// listOptionalAdditions returns the validators that only next has, or nil if next is invalid without them.
func (t *transition) listOptionalAdditions(current, next validatorSet) []string {
	added, _ := t.listAdditions(current, next)
	if !t.hasProtocol3() || validateValidatorSet(next.excludeNames(added)) != nil {
		return nil
	}
	return added
}

func (t *transition) postponeOverdueAdditions(current, next validatorSet) {
	for _, name := range t.listOptionalAdditions(current, next) {
		if _, isOverdue := t.readValue(tableNonceWaits.Key(name)); isOverdue {
			delete(next, name)
		}
	}
}

// limitAdditions deletes optional additions from next until it is valid and a quorum enters it unchanged. It starts
// with the operator that has the most validators, which a subset of the additions can give a third.
func (t *transition) limitAdditions(current, next validatorSet) {
	added := t.listOptionalAdditions(current, next)
	for len(added) > 0 && cmp.Or(validateValidatorSet(next), checkUnchangedQuorum(current, next)) != nil {
		counts := next.countByOperator()
		postponed := slices.MaxFunc(added, func(a, b string) int {
			return cmp.Or(cmp.Compare(counts[next[a].GetOperator()], counts[next[b].GetOperator()]), cmp.Compare(a, b))
		})
		added = slices.DeleteFunc(added, func(name string) bool { return name == postponed })
		delete(next, postponed)
	}
}

// markOverdueAdditions runs after an activation. It exempts one addition that has its nonce and is valid alone,
// so that a member cannot postpone it by a rotation in every epoch.
func (t *transition) markOverdueAdditions() {
	current, next := t.readValidatorSets(t.readPendingNodes())
	hasExemption := false
	for _, name := range t.listOptionalAdditions(current, next) {
		if !hasExemption && t.findKeyWithoutNonce(name) == nil && current.isValidWith(next[name]) {
			hasExemption = true
			t.deleteExistingRows(tableNonceWaits.Key(name))
		} else {
			t.writeRow(tableNonceWaits.Key(name), &pb.WaitStart{TimeUnixMs: t.timeUnixMs})
		}
	}
}

func (s validatorSet) isValidWith(added *pb.NodeRegistration) bool {
	extended := maps.Clone(s)
	extended[added.GetName()] = added
	return validateValidatorSet(extended) == nil
}
