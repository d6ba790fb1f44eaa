package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestDescriptorGetsTheVersionsOfItsNetwork(t *testing.T) {
	for protocolVersion, expected := range map[uint32][2]uint32{0: {0, 0}, 2: {2, 2}, 3: {3, 2}, 4: {4, 3}} {
		descriptor := &pb.RuntimeDescriptor{Code: &pb.RuntimeDescriptor_Builtin{Builtin: "kv"}}
		SetNetworkVersions(descriptor, &pb.LedgerSummary{ProtocolVersion: protocolVersion})
		require.Equal(t, expected, [2]uint32{descriptor.EngineVersion, descriptor.ApplicationVersion})
	}
}
