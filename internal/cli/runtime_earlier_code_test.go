package cli

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/execution/build"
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

func TestSchemaOfAnEarlierSDKIsCompleteOnlyByItsSource(t *testing.T) {
	project := filepath.Join(t.TempDir(), "stock")
	require.NoError(t, build.CreateProject(t.Context(), project))
	mayOmitTables := func(sourcePath, sections string) bool {
		code := schema.AppendSection([]byte("\x00asm\x01\x00\x00\x00"+sections), []byte(`{"version":1}`))
		loaded, err := loadModuleSchema(t.Context(), sourcePath, code)
		require.NoError(t, err)
		return loaded.MayOmitTables
	}
	const sdkSection = "\x00\x0f\x0emaren_describe"
	require.False(t, mayOmitTables("other-language.wasm", ""))
	require.True(t, mayOmitTables("stock.wasm", sdkSection))
	require.False(t, mayOmitTables(project, sdkSection))
	require.NoError(t, os.WriteFile(filepath.Join(project, "get.go"), []byte(`package main; func get() { sdk.NewTable[bool]("t/") }`), 0o600))
	require.True(t, mayOmitTables(project, sdkSection))
}
