package ledger

import (
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// From protocol 4 on, the primaries become fewer than a third of the hosts only by a vote whose author knew both numbers.

// checkPrimariesCoverHosts refuses to give up a safe primary_size as a side effect of adding hosts. An upgrade
// may do so, since its voters see both numbers.
func checkPrimariesCoverHosts(descriptor *pb.RuntimeDescriptor, hostCount int) error {
	primarySize, safeSize := int(descriptor.PrimarySize), protocol.ComputeSafePrimarySize(hostCount)
	if descriptor.Retired || primarySize >= safeSize || primarySize < protocol.ComputeSafePrimarySize(len(descriptor.Hosts)) {
		return nil
	}
	return fmt.Errorf("runtime=%q has primary_size=%d, and host_count=%d needs %d: name the hosts in an --upgrade-runtime file, which raises it",
		descriptor.Name, primarySize, hostCount, safeSize)
}

// checkSizeCoversNewHosts refuses an upgrade, which may be nil, whose new primary_size is too small for hosts that
// the members have decided after baseVersion. An upgrade that names its hosts is superseded by that decision anyway.
func (t *transition) checkSizeCoversNewHosts(upgrade *pb.RuntimeDescriptor, baseVersion uint64) error {
	if upgrade == nil || !t.hasProtocol4() || t.readDecision(subjectHosts+upgrade.Name).RegistryVersion <= baseVersion {
		return nil
	}
	current := t.readDescriptor(upgrade.Name)
	hostCount := len(current.GetHosts())
	safeSize := protocol.ComputeSafePrimarySize(hostCount)
	if upgrade.PrimarySize == current.GetPrimarySize() || int(upgrade.PrimarySize) >= safeSize {
		return nil
	}
	return fmt.Errorf("%w: runtime=%q would have primary_size=%d, and host_count=%d needs %d since a later vote on its hosts; write a new proposal",
		ErrSuperseded, upgrade.Name, upgrade.PrimarySize, hostCount, safeSize)
}
