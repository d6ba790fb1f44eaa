package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (t *transition) addOperator(operator *pb.Operator) error {
	if err := t.checkNameUnused(protocol.TableOperators, operator.GetName()); err != nil {
		return err
	}
	return t.installOperator(operator)
}

func (t *transition) installOperator(operator *pb.Operator) error {
	err := cmp.Or(
		protocol.ValidateName("name", operator.GetName()),
		protocol.ValidateName("region", operator.GetRegion()),
		protocol.CheckLength("public_key", operator.GetPublicKey(), protocol.PublicKeySize),
		t.checkSigningKey("public_key", operator.GetPublicKey()),
	)
	if err == nil && !bytes.Equal(operator.PublicKey, t.readOperator(operator.Name).GetPublicKey()) {
		err = t.checkKeyUnused(operator.PublicKey)
	}
	if err != nil {
		return err
	}
	t.writeRow(protocol.TableOperators.Key(operator.Name), operator)
	t.buffer.Set(tableUsedKeys.Key(string(operator.PublicKey)), protocol.TableOperators.Key(operator.Name))
	return nil
}

// readNextNode is readNode for the time after the next activation.
func (t *transition) readNextNode(name string) *pb.Node {
	if pending := (&pb.Node{}); t.readRow(protocol.TablePendingNodes.Key(name), pending) {
		return pending
	}
	return t.readNode(name)
}

// updateNode changes a compute node at once, and a validator at the next activation. A Node
// without a registration removes it.
func (t *transition) updateNode(name string, next *pb.Node) {
	if t.readNode(name).Registration.GetValidator() == nil {
		t.installNode(name, next)
		return
	}
	t.recordKeys(next.Registration)
	t.writeRow(protocol.TablePendingNodes.Key(name), next)
}

// installNode writes or deletes a node's registry row, and revokes the seats that it loses.
func (t *transition) installNode(name string, next *pb.Node) {
	previous := t.readNode(name).Registration
	operator := cmp.Or(previous, next.Registration).GetOperator()
	usage := t.readUsage(operator)
	if previous == nil {
		usage.NodeCount++
	}
	if next.Registration == nil {
		usage.NodeCount--
		t.buffer.Delete(protocol.TableNodes.Key(name))
		t.buffer.Delete(protocol.TableStatuses.Key(name))
	} else {
		t.recordKeys(next.Registration)
		t.writeRow(protocol.TableNodes.Key(name), next)
		if t.hasProtocol3() && !hasSameKeys(previous, next.Registration) {
			t.clearProbeAnswer(name)
		}
	}
	t.writeRow(tableUsage.Key(operator), usage)
	for _, runtime := range previous.GetRuntimes() {
		if next.Suspended || !hasSameKeys(previous, next.Registration) || !slices.Contains(next.Registration.GetRuntimes(), runtime) {
			t.revokeSeats(runtime, func(member *pb.Member) bool { return member.Node == name })
		}
	}
}

// readUsage returns an operator's usage with the change count of the current epoch.
func (t *transition) readUsage(operator string) *pb.OperatorUsage {
	usage := &pb.OperatorUsage{}
	t.readRow(tableUsage.Key(operator), usage)
	if usage.Epoch != t.summary.Epoch {
		usage.Epoch, usage.ChangeCount = t.summary.Epoch, 0
	}
	return usage
}

func (t *transition) countChange(operator string) error {
	usage := t.readUsage(operator)
	if usage.ChangeCount >= protocol.MaxChangesPerEpoch {
		return fmt.Errorf("operator=%q has reached max_changes_per_epoch=%d", operator, protocol.MaxChangesPerEpoch)
	}
	usage.ChangeCount++
	t.writeRow(tableUsage.Key(operator), usage)
	return nil
}

func (t *transition) recordKeys(node *pb.NodeRegistration) {
	for _, key := range listPublicKeys(node) {
		t.buffer.Set(tableUsedKeys.Key(string(key)), protocol.TableNodes.Key(node.Name))
	}
}

// checkSigningKey refuses a key for which anyone can sign.
func (t *transition) checkSigningKey(field string, publicKey []byte) error {
	if t.isProtocol1() {
		return nil
	}
	return protocol.CheckPublicKey(field, publicKey)
}

// checkKeyUnused refuses every key that was ever registered. A revoked key thus stays revoked,
// and nobody can replay the signed message that once registered it.
func (t *transition) checkKeyUnused(publicKey []byte) error {
	if owner, found := t.readValue(tableUsedKeys.Key(string(publicKey))); found {
		return fmt.Errorf("public_key=%x is or was a key of %s", publicKey, owner)
	}
	return nil
}

func (t *transition) checkNameUnused(table protocol.LedgerTable, name string) error {
	if _, found := t.readValue(table.Key(name)); found {
		return fmt.Errorf("duplicate name=%q", name)
	}
	return nil
}

func (t *transition) checkNamesRegistered(field string, table protocol.LedgerTable, names ...string) error {
	for _, name := range names {
		if _, found := t.readValue(table.Key(name)); !found {
			return fmt.Errorf("%s: name=%.80q is not registered", field, name)
		}
	}
	return nil
}
