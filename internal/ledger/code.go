package ledger

import (
	"bytes"
	"encoding/hex"
	"slices"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func validateCode(descriptor *pb.RuntimeDescriptor) error {
	if code, isWasm := descriptor.GetCode().(*pb.RuntimeDescriptor_WasmHash); isWasm {
		return protocol.CheckLength("wasm_hash", code.WasmHash, protocol.HashSize)
	}
	return protocol.ValidateName("builtin", descriptor.GetBuiltin())
}

func validateWasmHashes(hashes [][]byte) error {
	for _, hash := range hashes {
		if err := protocol.CheckLength("compiled_wasm_hashes", hash, protocol.HashSize); err != nil {
			return err
		}
	}
	return protocol.CheckBounds("compiled_wasm_hash_count", len(hashes), 0, protocol.MaxCompiledModules)
}

func canRun(statement *pb.NodeStatement, descriptor *pb.RuntimeDescriptor, protocolVersion uint32) bool {
	if !protocol.SupportsVersions(statement, descriptor) {
		return false
	}
	if descriptor.GetWasmHash() == nil {
		return true
	}
	hash := protocol.ComputeCompiledHash(descriptor.GetWasmHash(), descriptor.EngineVersion, protocolVersion)
	return slices.ContainsFunc(statement.GetCompiledWasmHashes(), func(compiled []byte) bool { return bytes.Equal(compiled, hash) })
}

// selectDescriptor returns the descriptor to seal: the registry's, unless it names a new module or
// version that too few operators have. The current committee's then stays in force, so that code
// which is missing, invalid or slow to compile never pauses the runtime.
func (t *transition) selectDescriptor(inputs sealInputs, runtime string) *pb.RuntimeDescriptor {
	latest := inputs.registry.Runtimes[runtime]
	committees := t.loadRuntime(runtime).committees
	current := &pb.RuntimeDescriptor{}
	found := t.readRow(protocol.TableDescriptors.Key(hex.EncodeToString(committees.GetCurrent().GetDescriptorHash())), current)
	if !found || t.readCreation(runtime) != nil || !needsNewCode(current, latest) {
		return latest
	}
	eligibleCount := len(inputs.registry.ListEligibleOperators(runtime, committees))
	requiredCount := int(latest.PrimarySize)
	if !t.isProtocol1() {
		requiredCount = computeCodeThreshold(latest, eligibleCount)
	}
	// Operators without the versions rank last, so those that upgrade first would share the seats.
	if t.hasProtocol4() && needsNewVersions(current, latest) {
		requiredCount = max(requiredCount, eligibleCount-int(latest.BackupSize))
	}
	if t.countReadyOperators(inputs, latest) < requiredCount {
		return t.adoptAdmins(current, latest)
	}
	return latest
}

// needsNewCode reports whether a node that can execute current may be unable to execute latest.
func needsNewCode(current, latest *pb.RuntimeDescriptor) bool {
	hasNewModule := latest.GetWasmHash() != nil && !bytes.Equal(current.GetWasmHash(), latest.GetWasmHash())
	return hasNewModule || needsNewVersions(current, latest)
}

func needsNewVersions(current, latest *pb.RuntimeDescriptor) bool {
	return latest.EngineVersion > current.EngineVersion || latest.ApplicationVersion > current.ApplicationVersion
}

// computeCodeThreshold returns max(p, ⌈N·p/(p+b)⌉): the number of the N eligible operators that
// must have new code for an average committee to hold a quorum of them.
func computeCodeThreshold(descriptor *pb.RuntimeDescriptor, eligibleCount int) int {
	primarySize := int(descriptor.PrimarySize)
	seatCount := primarySize + int(descriptor.BackupSize)
	return max(primarySize, (eligibleCount*primarySize+seatCount-1)/seatCount)
}

// countReadyOperators counts the eligible operators with a node for which IsReady holds.
func (t *transition) countReadyOperators(inputs sealInputs, descriptor *pb.RuntimeDescriptor) int {
	committees := t.loadRuntime(descriptor.Name).committees
	operators := map[string]bool{}
	for _, host := range inputs.registry.ListHosts(descriptor.Name) {
		if IsReady(inputs.statuses[host.Name], descriptor, t.summary) && !protocol.IsConvicted(committees, host.Operator) {
			operators[host.Operator] = true
		}
	}
	return len(operators)
}
