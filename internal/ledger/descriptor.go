package ledger

import (
	"cmp"
	"fmt"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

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
		protocol.CheckBounds("primary_size", descriptor.GetPrimarySize(), 1, protocol.MaxCommitteeSeats),
		protocol.CheckBounds("backup_size", descriptor.GetBackupSize(), 0, protocol.MaxCommitteeSeats-descriptor.GetPrimarySize()),
		protocol.CheckBounds("max_batch_transactions", descriptor.GetMaxBatchTransactions(), 1, protocol.MaxBatchTransactions),
		protocol.CheckBounds("max_batch_bytes", descriptor.GetMaxBatchBytes(), protocol.MinBatchBytes, protocol.MaxBatchBytes),
		validateNames("hosts", descriptor.GetHosts(), protocol.MaxOperators),
		protocol.CheckBounds("admin_count", len(descriptor.GetAdmins()), 0, protocol.MaxRuntimeAdmins),
	)
}

// addRuntime refuses the name of a retired runtime, whose receipts and transactions carry it.
func (t *transition) addRuntime(descriptor *pb.RuntimeDescriptor) error {
	if _, retired := t.readValue(tableRetired.Key(descriptor.GetName())); retired {
		return fmt.Errorf("name=%q is that of a retired runtime", descriptor.GetName())
	}
	return cmp.Or(t.checkNameUnused(protocol.TableRuntimes, descriptor.GetName()), t.installRuntime(descriptor))
}

// installRuntime changes the hosts at once. The other fields apply to the next election that is
// not yet sealed.
func (t *transition) installRuntime(descriptor *pb.RuntimeDescriptor) error {
	if err := cmp.Or(validateDescriptor(descriptor), t.checkNamesRegistered("hosts", protocol.TableOperators, descriptor.GetHosts()...)); err != nil {
		return err
	}
	t.writeRow(protocol.TableRuntimes.Key(descriptor.Name), descriptor)
	t.writeRow(protocol.TableDescriptors.Key(hashDescriptor(t.ledger.chain, descriptor).String()), descriptor)
	t.revokeSeats(descriptor.Name, func(member *pb.Member) bool { return !slices.Contains(descriptor.Hosts, member.Operator) })
	return nil
}

// retireRuntime revokes every seat, and keeps the runtime's tip as the record of its final state.
func (t *transition) retireRuntime(name string) error {
	if err := t.checkNamesRegistered("runtime", protocol.TableRuntimes, name); err != nil {
		return err
	}
	t.buffer.Delete(protocol.TableRuntimes.Key(name))
	t.buffer.Set(tableRetired.Key(name), nil)
	t.revokeSeats(name, func(*pb.Member) bool { return true })
	return nil
}
