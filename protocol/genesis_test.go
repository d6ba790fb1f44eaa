package protocol_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func buildGenesis() *pb.Genesis {
	genesis := &pb.Genesis{FormatVersion: protocol.GenesisFormatVersion, ChainId: "test", Runtimes: []*pb.RuntimeDescriptor{{Name: "kv", Hosts: []string{"a", "b", "c"}}}}
	for operator, runtime := range map[string]string{"a": "kv", "b": "kv", "c": "claims", "d": "kv"} {
		registration := &pb.NodeRegistration{Name: "node-" + operator, Operator: operator, Runtimes: []string{runtime}}
		genesis.Nodes = append(genesis.Nodes, &pb.SignedRegistration{Body: protocol.Marshal(registration)})
	}
	return genesis
}

func TestHostMustOfferTheRuntimeAndBeAllowed(t *testing.T) {
	registry, err := protocol.NewGenesisRegistry(buildGenesis())
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, registry.ListEligibleOperators("kv", nil))
	require.Equal(t, []string{"b"}, registry.ListEligibleOperators("kv", &pb.RuntimeCommittees{Convictions: []*pb.Conviction{{Operator: "a"}}}))
	require.Empty(t, registry.ListHosts("claims"))
	require.False(t, registry.IsHost(&pb.Node{Registration: registry.Nodes["node-a"].Registration, Suspended: true}, "kv"))
}

func TestNameCannotEscapeADirectoryOrTable(t *testing.T) {
	require.NoError(t, protocol.ValidateName("node", "Compute_0.a-b"))
	for _, name := range []string{"", "..", "a/b", "a\n", "é", strings.Repeat("a", protocol.MaxNameBytes+1)} {
		require.ErrorContains(t, protocol.ValidateName("node", name), "node=")
	}
}

func FuzzDecodeGenesis(f *testing.F) {
	valid, err := protocol.EncodeJSON(buildGenesis())
	require.NoError(f, err)
	edited := append([]byte("\ufeff"), bytes.ReplaceAll(valid, []byte("\n"), []byte("\r\n"))...)
	_, err = protocol.DecodeGenesis(edited)
	require.NoError(f, err)
	f.Add(edited)
	f.Add([]byte(`{"format_version":2}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		genesis, err := protocol.DecodeGenesis(content)
		if err != nil {
			return
		}
		require.EqualValues(t, protocol.GenesisFormatVersion, genesis.FormatVersion)
		encoded, err := protocol.EncodeJSON(genesis)
		require.NoError(t, err)
		decoded, err := protocol.DecodeGenesis(encoded)
		require.NoError(t, err)
		decoded.OperatorSignatures = [][]byte{{1}}
		require.Equal(t, protocol.HashGenesis(genesis), protocol.HashGenesis(decoded))
		if registry, err := protocol.NewGenesisRegistry(genesis); err == nil {
			require.LessOrEqual(t, len(registry.ListHosts("kv")), len(genesis.Nodes))
		}
	})
}
