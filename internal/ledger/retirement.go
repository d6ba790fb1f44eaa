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
	if t.hasProtocol3() {
		hash := hashDescriptor(t.ledger.chain, t.readDescriptor(name))
		t.buffer.Set(tableRetired.Key(name), hash[:])
	}
	t.buffer.Delete(protocol.TableRuntimes.Key(name))
	t.revokeSeats(name, func(*pb.Member) bool { return true })
}

// restoreRetiredRuntime returns the last descriptor of an unregistered runtime, as a retired one, or nil if the
// runtime has no round. The last round's descriptor can be older, since an upgrade makes no round.
func (t *transition) restoreRetiredRuntime(name string) *pb.RuntimeDescriptor {
	hash, isRetired := t.readValue(tableRetired.Key(name))
	if !isRetired {
		return nil
	}
	descriptor, state := &pb.RuntimeDescriptor{}, t.loadRuntime(name)
	if len(hash) == 0 {
		// An earlier protocol stored no hash, but kept the last committees.
		hash = cmp.Or(state.committees.GetNext(), state.committees.GetCurrent()).GetDescriptorHash()
	}
	if state.tip.header.GetInput().GetRound() == 0 || !t.readRow(protocol.TableDescriptors.Key(hex.EncodeToString(hash)), descriptor) {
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
