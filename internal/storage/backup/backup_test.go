package backup

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledger/ledgertest"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	"github.com/maren-ledger/maren/internal/testing/release"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const moduleCode = "module code"

type partRecorder struct {
	pb.SyncService_FetchChunkServer
	data []byte
}

func (*partRecorder) Context() context.Context { return context.Background() }

func (r *partRecorder) Send(part *pb.ChunkPart) error {
	r.data = append(r.data, part.Data...)
	return nil
}

// buildBackup finalizes a round after a change of validators, and returns its backup.
func buildBackup(t testing.TB, chain *mocknet.Chain, value string) []byte {
	chain.ReplaceValidators(value, 4)
	return buildRoundBackup(t, chain, value)
}

func buildRoundBackup(t testing.TB, chain *mocknet.Chain, value string) []byte {
	runtime := chain.Genesis.Runtimes[0].Name
	round := chain.FinalizeRound(runtime, chain.SignCall(runtime, "put", fmt.Sprintf(`{"key":"key","value":%q}`, value)))
	var chunk partRecorder
	server := statesync.NewServer(protocol.NewChain(chain.Genesis.ChainId), math.MaxInt, nil)
	require.NoError(t, server.ServeChunk("node", &pb.ChunkRequest{MaxBytes: protocol.MaxChunkBytes}, &chunk, func(uint64) (*store.Version, error) {
		return round.AcquireState(), nil
	}))
	var output bytes.Buffer
	wasmHash := chain.Chain.Hash(protocol.DomainWasm, []byte(moduleCode))
	_, err := protodelim.MarshalTo(&output, &pb.BackupHeader{
		FormatVersion: formatVersion, ChainId: chain.Genesis.ChainId, Round: &pb.StoredRound{Data: round.Data, Proof: round.Proof},
		ValidatorSetChanges: chain.ListChanges(),
		Modules:             []*pb.BackupModule{{WasmHash: wasmHash[:], Code: []byte(moduleCode)}},
	})
	require.NoError(t, err)
	_, err = protodelim.MarshalTo(&output, &pb.ChunkPart{Data: chunk.data})
	require.NoError(t, err)
	return output.Bytes()
}

func TestBadBackupIsRefusedAndChangesNothing(t *testing.T) {
	chain, nodePath := mocknet.NewChain(t, ledgertest.Config{}, time.Now), filepath.Join(t.TempDir(), "node")
	older, current, newer := buildBackup(t, chain, "older"), buildBackup(t, chain, "current"), buildBackup(t, chain, "newer")
	config := nodedir.DefaultConfig()
	config.Name = "node"
	require.NoError(t, nodedir.Create(nodePath, config, chain.Genesis, ledger.NodeKeys{Node: protocol.GeneratePrivateKey()}))
	directory, err := nodedir.Open(nodePath)
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	restored, err := Restore(t.Context(), directory, bytes.NewReader(current))
	require.NoError(t, err)

	corrupt := slices.Clone(newer)
	corrupt[len(corrupt)-20] ^= 1
	for expectedError, input := range map[string][]byte{
		"earlier round":         older,
		"is corrupt":            corrupt,
		"module with wasm_hash": bytes.Replace(newer, []byte(moduleCode), bytes.ToUpper([]byte(moduleCode)), 1),
		"truncated":             newer[:len(newer)-1],
		"does not end":          slices.Concat(newer, []byte{0}),
		"not a backup":          []byte("text\r\n"),
		`and chain_id="xx`:      bytes.Replace(newer, []byte(chain.Genesis.ChainId), bytes.Repeat([]byte("x"), len(chain.Genesis.ChainId)), 1),
	} {
		_, err := Restore(t.Context(), directory, bytes.NewReader(input))
		require.ErrorContains(t, err, expectedError)
	}
	_, statePath := directory.GetRuntimePaths(restored.Runtime)
	state, err := store.Open(statePath, protocol.NewChain(chain.Genesis.ChainId), store.Options{})
	require.NoError(t, err)
	require.Equal(t, restored.Root, state.AcquireLatest().Root().String())
	require.NoError(t, state.Close())
}

func FuzzVerify(f *testing.F) {
	chain := mocknet.NewChain(f, ledgertest.Config{}, time.Now)
	valid := buildBackup(f, chain, "value")
	expected, err := Verify(f.Context(), chain.Genesis, bytes.NewReader(valid))
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, input []byte) {
		if summary, err := Verify(t.Context(), chain.Genesis, bytes.NewReader(input)); err == nil {
			require.Equal(t, expected.Round, summary.Round)
		}
	})
}

func TestBackupOfTheReleaseExportsWhatItsNetworkDid(t *testing.T) {
	for _, commit := range release.Commits {
		t.Run(commit, func(t *testing.T) { testExportOfFixture(t, release.ExtractFixtureOf(t, commit)) })
	}
}

func testExportOfFixture(t *testing.T, fixture string) {
	genesis, err := configfile.ReadGenesis(filepath.Join(fixture, "home", configfile.GenesisFileName))
	require.NoError(t, err)
	input, err := os.ReadFile(filepath.Join(fixture, "claims.backup"))
	require.NoError(t, err)
	expected, err := os.ReadFile(filepath.Join(fixture, "expected", "claims.jsonl"))
	require.NoError(t, err)

	var output bytes.Buffer
	summary, err := Export(t.Context(), genesis, bytes.NewReader(input), &output, ExportOptions{})
	require.NoError(t, err)
	require.Positive(t, summary.EntryCount)
	require.Equal(t, string(expected), output.String())
}

func TestExportSelectsThePrefixAndWritesTheModules(t *testing.T) {
	chain := mocknet.NewChain(t, ledgertest.Config{}, time.Now)
	chain.FinalizeRound("kv", chain.SignCall("kv", "grant_role", `{"role":"writer"}`))
	input := buildBackup(t, chain, "value")
	for prefix, expected := range map[string]string{"ke": `{"key":"key","value":"value"}` + "\n", "other": ""} {
		var output bytes.Buffer
		options := ExportOptions{Prefix: prefix, ModulesPath: filepath.Join(t.TempDir(), "modules")}
		summary, err := Export(t.Context(), chain.Genesis, bytes.NewReader(input), &output, options)
		require.NoError(t, err)
		require.Equal(t, expected, output.String())
		require.FileExists(t, filepath.Join(options.ModulesPath, summary.Modules[0]+".wasm"))
	}
}
