package ledger

import (
	"cmp"
	"encoding/hex"
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// retireRuntime makes the runtime's tip final. The runtime keeps its hosts, which serve its data, and
// its elections, whose committees attest reads.
func (t *transition) retireRuntime(name string) error {
	descriptor, err := t.readActiveDescriptor(name)
	if err != nil {
		return err
	}
	t.buffer.Set(tableRetired.Key(name), nil)
	if t.isProtocol1() {
		t.unregisterRuntime(name)
		return nil
	}
	descriptor.Retired = true
	t.updateCommittees(name, func(committees *pb.RuntimeCommittees) { committees.RetiredHeight = t.height })
	return t.installRuntime(descriptor)
}

// unregisterRuntime revokes every seat, and keeps the runtime's tip as the record of its final state.
func (t *transition) unregisterRuntime(name string) {
	t.buffer.Delete(protocol.TableRuntimes.Key(name))
	t.revokeSeats(name, func(*pb.Member) bool { return true })
}

// restoreRetiredRuntime returns the descriptor of an unregistered runtime's last round, as a retired one, or
// nil if there is no such round.
func (t *transition) restoreRetiredRuntime(name string) *pb.RuntimeDescriptor {
	if _, isRetired := t.readValue(tableRetired.Key(name)); !isRetired {
		return nil
	}
	descriptor, hash := &pb.RuntimeDescriptor{}, t.loadRuntime(name).tip.header.GetInput().GetDescriptorHash()
	if !t.readRow(protocol.TableDescriptors.Key(hex.EncodeToString(hash)), descriptor) {
		return nil
	}
	descriptor.Retired = true
	t.updateCommittees(name, func(committees *pb.RuntimeCommittees) {
		committees.RetiredHeight = cmp.Or(committees.RetiredHeight, t.height)
	})
	return descriptor
}

func (t *transition) readActiveDescriptor(name string) (*pb.RuntimeDescriptor, error) {
	descriptor := t.readDescriptor(name)
	switch {
	case descriptor == nil:
		return nil, fmt.Errorf("runtime: name=%.80q is not registered", name)
	case descriptor.Retired:
		return nil, fmt.Errorf("runtime=%q is retired", name)
	}
	return descriptor, nil
}
