package governance

import (
	"fmt"
	"strconv"
	"strings"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// maxDefaultPrimarySize leaves room for two thirds as many backups.
const maxDefaultPrimarySize = protocol.MaxCommitteeSeats * 3 / 5

// CommitteeSize is the number of seats in each of a runtime's committees.
type CommitteeSize struct {
	Primary, Backup int
}

func (s CommitteeSize) String() string { return fmt.Sprintf("%d+%d", s.Primary, s.Backup) }

// Set parses the form "7+5".
func (s *CommitteeSize) Set(text string) error {
	primaryText, backupText, _ := strings.Cut(text, "+")
	primary, primaryErr := strconv.ParseUint(primaryText, 10, 16)
	backup, backupErr := strconv.ParseUint(backupText, 10, 16)
	if primaryErr != nil || backupErr != nil || primary == 0 || primary+backup > protocol.MaxCommitteeSeats {
		return fmt.Errorf("expected sizes such as 7+5, with at least 1 primary and at most %d seats in all", protocol.MaxCommitteeSeats)
	}
	*s = CommitteeSize{int(primary), int(backup)}
	return nil
}

// CountSeats returns the size of both committees together.
func (s CommitteeSize) CountSeats() int { return s.Primary + s.Backup }

// RaiseForHosts returns s, or larger sizes if fewer than a third of the hosts could fill its primaries. It then has
// two backups for three primaries, so that about two fifths of the hosts may fail: 9+6 for 25.
func (s CommitteeSize) RaiseForHosts(hostCount int) CommitteeSize {
	primary := min(protocol.ComputeSafePrimarySize(hostCount), maxDefaultPrimarySize)
	if primary <= s.Primary {
		return s
	}
	return CommitteeSize{primary, min(max(s.Backup, (2*primary+2)/3), protocol.MaxCommitteeSeats-primary)}
}

// GetCommitteeSize returns the sizes that a descriptor names.
func GetCommitteeSize(descriptor *pb.RuntimeDescriptor) CommitteeSize {
	return CommitteeSize{int(descriptor.PrimarySize), int(descriptor.BackupSize)}
}

func raiseCommitteeSize(descriptor *pb.RuntimeDescriptor, hostCount int) {
	raised := GetCommitteeSize(descriptor).RaiseForHosts(hostCount)
	descriptor.PrimarySize, descriptor.BackupSize = uint32(raised.Primary), uint32(raised.Backup)
}

// UpgradeDescriptor gives an existing runtime's descriptor the versions of the network's protocol. The upgrade that
// brings the margin quorum also raises the sizes for hostCount.
func UpgradeDescriptor(descriptor *pb.RuntimeDescriptor, summary *pb.LedgerSummary, hostCount int) {
	previousVersion := descriptor.EngineVersion
	protocol.SetNetworkVersions(descriptor, summary)
	if previousVersion < protocol.MinMarginQuorumVersion && descriptor.EngineVersion >= protocol.MinMarginQuorumVersion {
		raiseCommitteeSize(descriptor, hostCount)
	}
}
