package release

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

type recordedBlock struct {
	ledger.Block
	// StateRoot is the next block's app_hash.
	StateRoot []byte
}

type recordedRound struct {
	Header, Batch []byte
}

type replay struct {
	t         *testing.T
	directory string
	genesis   *pb.Genesis
	chain     *protocol.Chain
}

// The blocks hold elections, a conviction, governance and a validator-set change. The rounds call every
// method of the builtin applications, and run a module just below and above the fuel limit.
func TestRecordedBlocksAndRoundsGiveTheirHashes(t *testing.T) {
	for _, commit := range Commits {
		t.Run(commit, func(t *testing.T) { replayFixture(t, commit) })
	}
}

func replayFixture(t *testing.T, commit string) {
	r := &replay{t: t, directory: ExtractFixtureOf(t, commit)}
	var err error
	r.genesis, err = protocol.DecodeGenesis(r.readFile("home/genesis.json"))
	require.NoError(t, err)
	r.chain = protocol.NewChain(r.genesis.ChainId)
	ledgerState := r.applyBlocks()

	roundsByRuntime := map[string][]recordedRound{}
	for _, recorded := range decodeLines[recordedRound](t, r.readFile("rounds.jsonl")) {
		runtime := r.decodeHeader(recorded).Input.Runtime
		roundsByRuntime[runtime] = append(roundsByRuntime[runtime], recorded)
	}
	require.Len(t, roundsByRuntime, 5)
	for _, rounds := range roundsByRuntime {
		descriptorHash := r.decodeHeader(rounds[0]).Input.DescriptorHash
		r.executeRounds(r.readDescriptor(ledgerState, descriptorHash), rounds)
	}
}

func (r *replay) applyBlocks() store.Reader {
	rules, err := ledger.New(r.genesis)
	require.NoError(r.t, err)
	state := r.openEmptyState()
	for _, recorded := range decodeLines[recordedBlock](r.t, r.readFile("blocks.jsonl")) {
		result, err := rules.ApplyBlock(state, recorded.Block)
		require.NoError(r.t, err)
		state = r.applyWriteLog(state, result.WriteLog)
		require.Equal(r.t, protocol.Hash(recorded.StateRoot), state.Root(), "height=%d", recorded.Height)
	}
	return state
}

func (r *replay) readDescriptor(ledgerState store.Reader, descriptorHash []byte) *pb.RuntimeDescriptor {
	encoded, found, err := ledgerState.Get(protocol.TableDescriptors.Key(hex.EncodeToString(descriptorHash)))
	require.NoError(r.t, err)
	require.True(r.t, found)
	descriptor := &pb.RuntimeDescriptor{}
	require.NoError(r.t, proto.Unmarshal(encoded, descriptor))
	return descriptor
}

func (r *replay) loadEngine(descriptor *pb.RuntimeDescriptor) *execution.Engine {
	if descriptor.GetWasmHash() == nil {
		engine, err := execution.Load(r.chain, descriptor)
		require.NoError(r.t, err)
		return engine
	}
	guest, err := execution.StartGuest(r.t.Context(), r.readFile("visits.wasm"), descriptor.EngineVersion, r.t.TempDir())
	require.NoError(r.t, err)
	r.t.Cleanup(guest.Close)
	engine, err := execution.LoadWasm(r.chain, descriptor, guest)
	require.NoError(r.t, err)
	return engine
}

func (r *replay) executeRounds(descriptor *pb.RuntimeDescriptor, rounds []recordedRound) {
	engine := r.loadEngine(descriptor)
	state := r.openEmptyState()
	var parent *pb.RoundHeader
	for _, recorded := range rounds {
		expected := r.decodeHeader(recorded)
		transactions, err := r.chain.DecodeBatch(descriptor, recorded.Batch)
		require.NoError(r.t, err)
		effects, err := engine.ExecuteRound(r.t.Context(), state, parent, &pb.Proposal{Input: expected.Input, Batch: recorded.Batch}, transactions)
		require.NoError(r.t, err)
		state = r.applyWriteLog(state, effects.WriteLog)
		actual := effects.BuildRoundData(state.Root()).Header
		require.True(r.t, proto.Equal(expected, actual), "expected %v\nactual   %v", expected, actual)
		parent = expected
	}
}

func (r *replay) openEmptyState() *store.Version {
	opened, err := store.Open(r.t.TempDir(), r.chain, store.Options{})
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, opened.Close()) })
	state := opened.AcquireLatest()
	r.t.Cleanup(state.Release)
	return state
}

func (r *replay) applyWriteLog(parent *store.Version, writeLog *pb.WriteLog) *store.Version {
	state, err := parent.Apply(writeLog)
	require.NoError(r.t, err)
	r.t.Cleanup(state.Release)
	return state
}

func (r *replay) decodeHeader(recorded recordedRound) *pb.RoundHeader {
	header := &pb.RoundHeader{}
	require.NoError(r.t, proto.Unmarshal(recorded.Header, header))
	return header
}

func (r *replay) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(r.directory, name))
	require.NoError(r.t, err)
	return content
}

func decodeLines[Record any](t *testing.T, content []byte) (records []Record) {
	for line := range bytes.Lines(content) {
		var record Record
		require.NoError(t, json.Unmarshal(line, &record))
		records = append(records, record)
	}
	require.NotEmpty(t, records)
	return records
}
