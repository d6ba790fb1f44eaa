package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The bounds of a descriptor's key_window_ms. A runtime's state holds the keys of two windows.
const (
	minKeyWindow = protocol.MinKeyWindow
	maxKeyWindow = 366 * 24 * time.Hour
)

func hashDescriptor(chain *protocol.Chain, descriptor *pb.RuntimeDescriptor) protocol.Hash {
	return chain.Hash(protocol.DomainDescriptor, protocol.Marshal(descriptor))
}

// storeDescriptor lets nodes fetch the descriptor by its hash.
func (t *transition) storeDescriptor(descriptor *pb.RuntimeDescriptor) {
	t.writeRow(protocol.TableDescriptors.Key(hashDescriptor(t.ledger.chain, descriptor).String()), descriptor)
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
		validateVersions(descriptor),
		validateKeyWindow(descriptor),
		validateStateQuota(descriptor),
		validateFirstElection(descriptor),
		validateInitialState(descriptor),
		validateRetention(descriptor),
	)
}

// validateVersions sets no upper bound, which would make a verdict depend on the validator's binary.
// A version that too few hosts implement is never sealed.
func validateVersions(descriptor *pb.RuntimeDescriptor) error {
	if descriptor.GetWasmHash() != nil && descriptor.GetApplicationVersion() != 0 {
		return fmt.Errorf("application_version=%d, expected none for a module", descriptor.GetApplicationVersion())
	}
	return cmp.Or(
		validateVersionField("engine_version", descriptor.GetEngineVersion()),
		validateVersionField("application_version", descriptor.GetApplicationVersion()),
	)
}

func validateKeyWindow(descriptor *pb.RuntimeDescriptor) error {
	windowMs := descriptor.GetKeyWindowMs()
	if windowMs == 0 {
		return nil
	}
	if protocol.DecodeVersion(descriptor.EngineVersion) == 1 {
		return fmt.Errorf("key_window_ms=%d needs engine_version=2 or later", windowMs)
	}
	return protocol.CheckBounds("key_window_ms", windowMs, minKeyWindow.Milliseconds(), maxKeyWindow.Milliseconds())
}

func validateStateQuota(descriptor *pb.RuntimeDescriptor) error {
	const minQuotaBytes, maxQuotaBytes int64 = 1 << 20, 1 << 50
	quotaBytes := descriptor.GetStateQuotaBytes()
	if quotaBytes == 0 {
		return nil
	}
	if descriptor.EngineVersion < 3 {
		return fmt.Errorf("state_quota_bytes=%d needs engine_version=3 or later", quotaBytes)
	}
	return protocol.CheckBounds("state_quota_bytes", quotaBytes, minQuotaBytes, maxQuotaBytes)
}

func validateFirstElection(descriptor *pb.RuntimeDescriptor) error {
	if count := descriptor.GetMinReadyHosts(); count != 0 {
		if err := protocol.CheckBounds("min_ready_hosts", count, 1, protocol.MaxOperators); err != nil {
			return err
		}
	}
	return protocol.CheckBounds("ready_wait_ms", descriptor.GetReadyWaitMs(), 0, maxMilliseconds)
}

// checkNoDowngrade refuses earlier rules, which cannot read the rows that later ones have written.
func checkNoDowngrade(current, next *pb.RuntimeDescriptor) error {
	if next.GetEngineVersion() < current.GetEngineVersion() {
		return fmt.Errorf("engine_version=%d is below the runtime's engine_version=%d",
			protocol.DecodeVersion(next.EngineVersion), current.EngineVersion)
	}
	if next.GetBuiltin() != "" && next.ApplicationVersion < current.GetApplicationVersion() {
		return fmt.Errorf("application_version=%d is below the runtime's application_version=%d",
			protocol.DecodeVersion(next.ApplicationVersion), current.ApplicationVersion)
	}
	return nil
}

// addRuntime refuses the name of a retired runtime, whose receipts and transactions carry it.
func (t *transition) addRuntime(descriptor *pb.RuntimeDescriptor) error {
	if _, retired := t.readValue(tableRetired.Key(descriptor.GetName())); retired {
		return fmt.Errorf("name=%q is that of a retired runtime", descriptor.GetName())
	}
	if err := t.checkNameUnused(protocol.TableRuntimes, descriptor.GetName()); err != nil {
		return err
	}
	if count := descriptor.GetMinReadyHosts(); count != 0 && count < descriptor.PrimarySize {
		return fmt.Errorf("min_ready_hosts=%d is below primary_size=%d", count, descriptor.PrimarySize)
	}
	if err := t.checkProposedDescriptor(nil, descriptor); err != nil {
		return err
	}
	if err := t.installRuntime(descriptor); err != nil {
		return err
	}
	t.recordCreation(descriptor.Name)
	t.requestElection(descriptor.Name)
	return t.replacePredecessor(descriptor)
}

// checkProposedDescriptor checks the rules for a descriptor that replaces current, which may be nil.
func (t *transition) checkProposedDescriptor(current, proposed *pb.RuntimeDescriptor) error {
	if proposed.GetSuccessor() != nil {
		return errors.New("successor is set only by the creation of a runtime with replaced_runtime")
	}
	if proposed.GetRetired() {
		return errors.New("retired=true is set only by retire_runtime")
	}
	if proposed.GetAdminGeneration() != current.GetAdminGeneration() || proposed.GetRoleResetGeneration() != current.GetRoleResetGeneration() {
		return errors.New("admin_generation and role_reset_generation are changed only by replace_admins")
	}
	for _, admin := range proposed.GetAdmins() {
		// An admin that protocol 1 accepted must not prevent the runtime's upgrade.
		isNew := !slices.ContainsFunc(current.GetAdmins(), func(existing []byte) bool { return bytes.Equal(existing, admin) })
		if err := t.checkSigningKey("admins", admin); err != nil && isNew {
			return err
		}
	}
	return cmp.Or(checkNoDowngrade(current, proposed), checkPeersUnchanged(current, proposed), t.checkRetentionChange(current, proposed))
}

// installRuntime changes the hosts at once. The other fields apply to the next election that is
// not yet sealed.
func (t *transition) installRuntime(descriptor *pb.RuntimeDescriptor) error {
	if len(descriptor.GetInitialStateRoot()) > 0 && !t.hasProtocol4() {
		return fmt.Errorf("initial_state_root needs protocol_version=4, and the network has %d", t.getProtocolVersion())
	}
	if descriptor.GetRetentionMs() != 0 && !t.hasProtocol4() {
		return fmt.Errorf("retention_ms needs protocol_version=4, and the network has %d", t.getProtocolVersion())
	}
	if err := cmp.Or(validateDescriptor(descriptor), t.checkNamesRegistered("hosts", protocol.TableOperators, descriptor.GetHosts()...)); err != nil {
		return err
	}
	t.writeRow(protocol.TableRuntimes.Key(descriptor.Name), descriptor)
	t.storeDescriptor(descriptor)
	t.revokeSeats(descriptor.Name, func(member *pb.Member) bool { return !slices.Contains(descriptor.Hosts, member.Operator) })
	return nil
}
