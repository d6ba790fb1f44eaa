package mocknet

import (
	"encoding/hex"

	"github.com/maren-ledger/maren/internal/ledger"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// SealModule writes a seal for epoch in which runtime has code, and returns that descriptor. The registry does not change.
func (c *Chain) SealModule(epoch uint64, runtime string, code []byte) *pb.RuntimeDescriptor {
	wasmHash := c.Chain.Hash(protocol.DomainWasm, code)
	descriptor := &pb.RuntimeDescriptor{Name: runtime, Code: &pb.RuntimeDescriptor_WasmHash{WasmHash: wasmHash[:]}}
	hash := c.Chain.Hash(protocol.DomainDescriptor, protocol.Marshal(descriptor))
	c.PutRow(protocol.TableDescriptors.Key(hex.EncodeToString(hash[:])), descriptor)
	c.PutRow(ledger.EncodeSealKey(epoch), &pb.Seal{Runtimes: []*pb.SealedRuntime{{Name: runtime, DescriptorHash: hash[:]}}})
	return descriptor
}
