package cli

import (
	"encoding/hex"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestUpgradeCheckCoversSealedCodeThatTheRegistryHasReplaced(t *testing.T) {
	network := mocknet.Start(t)
	putDescriptor := func(builtin string) (*pb.RuntimeDescriptor, []byte) {
		descriptor := &pb.RuntimeDescriptor{Name: "kv", Code: &pb.RuntimeDescriptor_Builtin{Builtin: builtin}}
		hash := network.Chain.Chain.Hash(protocol.DomainDescriptor, protocol.Marshal(descriptor))
		network.PutRow(protocol.TableDescriptors.Key(hex.EncodeToString(hash[:])), descriptor)
		return descriptor, hash[:]
	}
	current, currentHash := putDescriptor("kv")
	_, sealedHash := putDescriptor("claims")
	client, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer client.Close()
	network.PutRow(protocol.TableCommittees.Key("kv"), &pb.RuntimeCommittees{Current: &pb.Committee{DescriptorHash: currentHash}})
	summary := &pb.LedgerSummary{}
	_, err = client.ReadRow(t.Context(), protocol.TableSummary.Key(""), summary)
	require.NoError(t, err)

	command := &cobra.Command{}
	command.SetContext(t.Context())
	registry := &protocol.Registry{Runtimes: map[string]*pb.RuntimeDescriptor{"kv": current}}
	check := upgradeCheck{upgradeCheckFlags: addUpgradeCheckFlags(command), ledger: client, registry: registry, runtime: "kv"}
	next, err := schema.LoadBuiltin("kv")
	require.NoError(t, err)
	require.NoError(t, check.checkStoredValues(codeSchema{Schema: next}))

	seal := &pb.Seal{Runtimes: []*pb.SealedRuntime{{Name: "another", DescriptorHash: currentHash}, {Name: "kv", DescriptorHash: sealedHash}}}
	network.PutRow(ledger.EncodeSealKey(summary.Epoch+1), seal)
	require.ErrorContains(t, check.checkStoredValues(codeSchema{Schema: next}), "would lose stored values")
}
