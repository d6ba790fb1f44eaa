package ledger

import (
	"bytes"
	"cmp"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func (t *transition) installOperator(operator *pb.Operator) error {
	rowKey := protocol.TableOperators.Key(operator.GetName())
	err := cmp.Or(
		protocol.ValidateName("name", operator.GetName()),
		protocol.ValidateName("region", operator.GetRegion()),
		protocol.CheckLength("public_key", operator.GetPublicKey(), protocol.PublicKeySize),
		t.checkNameUnused(protocol.TableOperators, operator.GetName()),
		t.checkKeyAvailable(operator.GetPublicKey(), rowKey),
	)
	if err != nil {
		return err
	}
	t.writeRow(rowKey, operator)
	t.buffer.Set(tableKeyOwners.Key(string(operator.PublicKey)), rowKey)
	return nil
}

func (t *transition) installRuntime(descriptor *pb.RuntimeDescriptor) error {
	err := cmp.Or(
		validateDescriptor(descriptor),
		t.checkNameUnused(protocol.TableRuntimes, descriptor.GetName()),
		t.checkNamesRegistered("hosts", protocol.TableOperators, descriptor.GetHosts()),
	)
	if err != nil {
		return err
	}
	t.writeRow(protocol.TableRuntimes.Key(descriptor.Name), descriptor)
	t.writeRow(protocol.TableDescriptors.Key(hashDescriptor(t.ledger.chain, descriptor).String()), descriptor)
	return nil
}

func hashDescriptor(chain *protocol.Chain, descriptor *pb.RuntimeDescriptor) protocol.Hash {
	return chain.Hash(protocol.DomainDescriptor, protocol.Marshal(descriptor))
}

func validateDescriptor(descriptor *pb.RuntimeDescriptor) error {
	for _, admin := range descriptor.GetAdmins() {
		if err := protocol.CheckLength("admins", admin, protocol.PublicKeySize); err != nil {
			return err
		}
	}
	return cmp.Or(
		protocol.ValidateName("name", descriptor.GetName()),
		validateCode(descriptor),
		validateRange("primary_size", descriptor.GetPrimarySize(), 1, protocol.MaxCommitteeSeats),
		validateRange("backup_size", descriptor.GetBackupSize(), 0, protocol.MaxCommitteeSeats-descriptor.GetPrimarySize()),
		validateRange("max_batch_transactions", descriptor.GetMaxBatchTransactions(), 1, protocol.MaxBatchTransactions),
		validateRange("max_batch_bytes", descriptor.GetMaxBatchBytes(), protocol.MinBatchBytes, protocol.MaxBatchBytes),
		validateNames("hosts", descriptor.GetHosts(), protocol.MaxOperators),
		validateRange("admin_count", len(descriptor.GetAdmins()), 0, protocol.MaxRuntimeAdmins),
	)
}

// installRegistration puts a registration in force and discards a pending one.
func (t *transition) installRegistration(installed *pb.NodeRegistration) {
	node := t.readNode(installed.Name)
	if node.Registration == nil {
		usage := t.readUsage(installed.Operator)
		usage.NodeCount++
		t.writeRow(tableUsage.Key(installed.Operator), usage)
	} else {
		t.discardPendingRegistration(installed.Name)
		t.releaseKeys(node.Registration)
	}
	t.reserveKeys(installed)
	node.Registration = installed
	t.writeRow(protocol.TableNodes.Key(installed.Name), node)
}

// deferRegistration stores a validator's registration until the next activation. The old and
// the new keys are both reserved meanwhile.
func (t *transition) deferRegistration(current, pending *pb.NodeRegistration) {
	t.discardPendingRegistration(pending.Name)
	t.reserveKeys(current)
	t.reserveKeys(pending)
	t.writeRow(tablePendingRegistrations.Key(pending.Name), pending)
}

// discardPendingRegistration releases all its keys, also those that the node has in force.
func (t *transition) discardPendingRegistration(name string) {
	if pending := t.readPendingRegistration(name); pending != nil {
		t.releaseKeys(pending)
		t.buffer.Delete(tablePendingRegistrations.Key(name))
	}
}

func (t *transition) readPendingRegistration(name string) *pb.NodeRegistration {
	pending := &pb.NodeRegistration{}
	if !t.readRow(tablePendingRegistrations.Key(name), pending) {
		return nil
	}
	return pending
}

// installPendingRegistrations changes the validators' keys. The caller writes the summary.
func (t *transition) installPendingRegistrations() (updates []ValidatorUpdate) {
	for _, row := range t.listRows(tablePendingRegistrations) {
		name := string(row.Key[len(tablePendingRegistrations):])
		current, pending := t.readNode(name).Registration, t.readPendingRegistration(name)
		if t.failure != nil {
			return nil
		}
		if oldKey, newKey := current.Validator.ConsensusKey, pending.Validator.ConsensusKey; !bytes.Equal(oldKey, newKey) {
			updates = append(updates,
				ValidatorUpdate{ConsensusKey: protocol.PublicKey(oldKey)},
				ValidatorUpdate{ConsensusKey: protocol.PublicKey(newKey), Power: ValidatorPower})
		}
		t.installRegistration(pending)
		t.summary.RegistryVersion++
	}
	return updates
}

// readUsage returns an operator's usage with the registration count of the current epoch.
func (t *transition) readUsage(operator string) *pb.OperatorUsage {
	usage := &pb.OperatorUsage{}
	t.readRow(tableUsage.Key(operator), usage)
	if usage.Epoch != t.summary.Epoch {
		usage.Epoch, usage.RegistrationCount = t.summary.Epoch, 0
	}
	return usage
}

func (t *transition) reserveKeys(node *pb.NodeRegistration) {
	for _, key := range listPublicKeys(node) {
		t.buffer.Set(tableKeyOwners.Key(string(key)), protocol.TableNodes.Key(node.Name))
	}
}

func (t *transition) releaseKeys(node *pb.NodeRegistration) {
	for _, key := range listPublicKeys(node) {
		t.buffer.Delete(tableKeyOwners.Key(string(key)))
	}
}

func listPublicKeys(node *pb.NodeRegistration) [][]byte {
	if node.Validator == nil {
		return [][]byte{node.NodeKey}
	}
	return [][]byte{node.NodeKey, node.Validator.ConsensusKey, node.Validator.BeaconKey}
}

// checkKeyAvailable checks that no registry row except rowKey owns publicKey.
func (t *transition) checkKeyAvailable(publicKey, rowKey []byte) error {
	if owner, found := t.readValue(tableKeyOwners.Key(string(publicKey))); found && !bytes.Equal(owner, rowKey) {
		return fmt.Errorf("public_key=%x already belongs to %s", publicKey, owner)
	}
	return nil
}

func (t *transition) checkNameUnused(table protocol.LedgerTable, name string) error {
	if _, found := t.readValue(table.Key(name)); found {
		return fmt.Errorf("duplicate name=%q", name)
	}
	return nil
}

func (t *transition) checkNamesRegistered(field string, table protocol.LedgerTable, names []string) error {
	for _, name := range names {
		if _, found := t.readValue(table.Key(name)); !found {
			return fmt.Errorf("%s: name=%q is not registered", field, name)
		}
	}
	return nil
}
