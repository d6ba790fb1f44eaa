package ledger

import (
	"bytes"
	"maps"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// cancelPendingRotations restores the registration in force of each validator of operator, whose key is being
// replaced and may have leaked. It changes no key with power, and keeps what the members have decided: an addition,
// a removal, a suspension or a reinstatement.
func (t *transition) cancelPendingRotations(operator string) {
	pending := t.readPendingNodes()
	requiredNames := t.listRequiredAdditions(pending)
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		current, next := t.readNode(name).Registration, pending[name].Registration
		if next.GetOperator() != operator {
			continue
		}
		if !bytes.Equal(current.GetValidator().GetConsensusKey(), next.GetValidator().GetConsensusKey()) {
			if slices.Contains(requiredNames, name) {
				continue
			}
			t.deleteExistingRows(tableNonceKeys.Key(name))
		}
		// The new operator key may register the canceled keys again. They were never in force, and their registration
		// cannot be replayed, since its signer is revoked. updateNode records the keys of current again.
		for _, key := range listPublicKeys(next) {
			t.deleteExistingRows(tableUsedKeys.Key(string(key)))
		}
		// The row of tableNonceWaits stays until the activation, so that a further rotation cannot restart the wait.
		t.updateNode(name, &pb.Node{Registration: current, Suspended: pending[name].Suspended})
	}
}

// listRequiredAdditions returns the added validators on whose nonces an enacted removal or suspension depends.
// They get power with the next activation.
func (t *transition) listRequiredAdditions(pending map[string]*pb.Node) []string {
	if t.hasProtocol4() {
		return nil
	}
	current, next := t.readValidatorSets(pending)
	added, unproved := t.listAdditions(current, next)
	if len(unproved) > 0 || len(t.listOptionalAdditions(current, next)) > 0 {
		return nil
	}
	return added
}
