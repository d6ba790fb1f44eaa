package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// minAdminReplacementVersion is the first engine version that reads a descriptor's admin_generation.
const minAdminReplacementVersion = 4

// CheckAdminsUnchanged refuses an upgrade that names other admins, who would not get the role.
func CheckAdminsUnchanged(current, next *pb.RuntimeDescriptor) error {
	if !slices.EqualFunc(sortAccounts(current.GetAdmins()), sortAccounts(next.GetAdmins()), bytes.Equal) {
		return fmt.Errorf("an upgrade cannot change the admins of runtime=%q: omit them, and have an admin run \"maren role grant\" or "+
			"\"maren role revoke\", or propose --replace-admins", current.GetName())
	}
	return nil
}

func sortAccounts(accounts [][]byte) [][]byte {
	return slices.CompactFunc(slices.SortedFunc(slices.Values(accounts), bytes.Compare), bytes.Equal)
}

// ApplyAdminReplacement changes descriptor, whose first round then replaces the admins.
func ApplyAdminReplacement(descriptor *pb.RuntimeDescriptor, replacement *pb.AdminReplacement) error {
	if version := protocol.DecodeVersion(descriptor.EngineVersion); version < minAdminReplacementVersion {
		return fmt.Errorf("runtime=%q has engine_version=%d, and replacing its admins needs %d: put --upgrade-versions first",
			descriptor.Name, version, minAdminReplacementVersion)
	}
	if err := protocol.CheckBounds("admin_count", len(replacement.Admins), 1, protocol.MaxRuntimeAdmins); err != nil {
		return err
	}
	descriptor.Admins = sortAccounts(replacement.Admins)
	descriptor.AdminGeneration++
	if replacement.RevokesAllRoles {
		descriptor.RoleResetGeneration = descriptor.AdminGeneration
	}
	return nil
}

func (t *transition) replaceAdmins(replacement *pb.AdminReplacement) error {
	descriptor, err := t.readActiveDescriptor(replacement.GetRuntime())
	if err != nil {
		return err
	}
	if err := ApplyAdminReplacement(descriptor, replacement); err != nil {
		return err
	}
	for _, admin := range descriptor.Admins {
		if err := t.checkSigningKey("admins", admin); err != nil {
			return err
		}
	}
	t.requestElection(descriptor.Name)
	return t.installRuntime(descriptor)
}

// adoptAdmins returns the descriptor to seal while the code of latest waits. It has the admins of latest, or the
// hosts that withhold that code would also keep the replaced admins.
func (t *transition) adoptAdmins(current, latest *pb.RuntimeDescriptor) *pb.RuntimeDescriptor {
	if current.AdminGeneration == latest.AdminGeneration || current.EngineVersion < minAdminReplacementVersion {
		return current
	}
	adopted := proto.CloneOf(current)
	adopted.Admins, adopted.AdminGeneration, adopted.RoleResetGeneration = latest.Admins, latest.AdminGeneration, latest.RoleResetGeneration
	t.storeDescriptor(adopted)
	return adopted
}
