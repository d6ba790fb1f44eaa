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

func canRun(statement *pb.NodeStatement, descriptor *pb.RuntimeDescriptor) bool {
	hash := descriptor.GetWasmHash()
	return hash == nil || slices.ContainsFunc(statement.GetCompiledWasmHashes(), func(compiled []byte) bool { return bytes.Equal(compiled, hash) })
}

// selectDescriptor returns the descriptor to seal: the registry's, unless it names a new module
// that fewer operators than its quorum have compiled. The current committee's then stays in force,
// so that a module which is missing, invalid or slow to compile never pauses the runtime.
func (t *transition) selectDescriptor(registry *protocol.Registry, statuses map[string]*pb.NodeStatus, runtime string) *pb.RuntimeDescriptor {
	latest, current := registry.Runtimes[runtime], &pb.RuntimeDescriptor{}
	if latest.GetWasmHash() == nil {
		return latest
	}
	committees := t.loadRuntime(runtime).committees
	found := t.readRow(protocol.TableDescriptors.Key(hex.EncodeToString(committees.GetCurrent().GetDescriptorHash())), current)
	if !found || bytes.Equal(current.GetWasmHash(), latest.GetWasmHash()) {
		return latest
	}
	readyOperators := map[string]bool{}
	for _, host := range registry.ListHosts(runtime) {
		if IsReady(statuses[host.Name], latest, t.summary.Epoch) && !protocol.IsConvicted(committees, host.Operator) {
			readyOperators[host.Operator] = true
		}
	}
	if len(readyOperators) < int(latest.PrimarySize) {
		return current
	}
	return latest
}
