package ledger

import (
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// A member registers and removes its compute nodes alone. The rules in this file keep it from using
// that right to invalidate a proposal that names a node.

func (t *transition) readNameUse(node string) *pb.NodeNameUse {
	use := &pb.NodeNameUse{}
	t.readRow(tableNodeNames.Key(node), use)
	return use
}

// recordNameUse runs after an operator alone has registered or removed a node.
func (t *transition) recordNameUse(node, operator string) {
	if t.isProtocol1() {
		return
	}
	// An open proposal about the former owner's node must not apply to the new owner's.
	if previous := t.readNameUse(node).Operator; previous != "" && previous != operator {
		t.recordDecision(subjectNode + node)
	}
	t.writeRow(tableNodeNames.Key(node), &pb.NodeNameUse{Operator: operator, RegistryVersion: t.summary.RegistryVersion})
}

// releaseNames removes each compute node that took a name of the action's nodes after baseVersion.
func (t *transition) releaseNames(action *pb.GovernanceAction, baseVersion uint64) {
	for _, name := range listAddedNodes(action) {
		node := t.readNode(name).Registration
		if node == nil || node.Validator != nil {
			continue
		}
		if use := t.readNameUse(name); use.RegistryVersion > baseVersion && use.Operator == node.Operator {
			t.installNode(name, &pb.Node{})
		}
	}
}

// isRemovalDone reports whether the action removes a node that its operator removed after baseVersion.
func (t *transition) isRemovalDone(action *pb.GovernanceAction, baseVersion uint64) bool {
	name := action.GetRemoveNode()
	return t.readNameUse(name).RegistryVersion > baseVersion && t.readNode(name).Registration == nil
}

// recordFormerOwner lets recordNameUse detect that a removed member's node name gets a new owner.
func (t *transition) recordFormerOwner(node, operator string) {
	if !t.isProtocol1() {
		// No member has this name, so one that is admitted under the former name is a new owner too.
		t.writeRow(tableNodeNames.Key(node), &pb.NodeNameUse{Operator: "removed/" + operator})
	}
}
