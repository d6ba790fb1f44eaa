package ledger

import (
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
	return validateRange("compiled_wasm_hash_count", len(hashes), 0, protocol.MaxCompiledModules)
}
