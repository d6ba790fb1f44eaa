package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// formatVersion 1 lacks the modules.
	formatVersion = 2
	// initialStateFormatVersion has an initial state in place of a round.
	initialStateFormatVersion = 3
)

// Summary describes a verified backup.
type Summary struct {
	Runtime   string `json:"runtime"`
	Round     uint64 `json:"round"`
	Root      string `json:"root"`
	DataBytes int64  `json:"data_bytes"`
	// Modules holds the hashes of the included WebAssembly modules.
	Modules []string `json:"modules"`
	// LacksRoundData is set if the backup lacks the outcomes and the write log of its round, and so its receipts.
	LacksRoundData bool `json:"lacks_round_data,omitempty"`
	// IsInitialState is set for a result of Import, which has neither a runtime nor a round.
	IsInitialState bool `json:"is_initial_state,omitempty"`
	// mayLackModules is set if the ledger has not named the modules that the runtime needs.
	mayLackModules bool
	// prunedModules holds the hashes of modules that the runtime no longer needs.
	prunedModules []string
	// laterRoundsErr is set if damage may have made later rounds of the node unreadable.
	laterRoundsErr error
}

// CheckComplete returns an error for a result of WriteOffline that may lack rounds which its node had stored.
func (s Summary) CheckComplete() error {
	if s.laterRoundsErr != nil {
		return fmt.Errorf("backup may lack confirmed rounds after round=%d, because the node's files are damaged: %w", s.Round, s.laterRoundsErr)
	}
	return nil
}

// verifier checks the chunks of one backup, in order.
type verifier struct {
	chain   *protocol.Chain
	round   roundlog.Round
	root    protocol.Hash
	modules []*pb.BackupModule
	changes []*pb.ValidatorSetChange
	// initial is nil in the backup of a round.
	initial *pb.InitialState
	summary Summary
	codec   statesync.Codec
	// remainder is the range of the next chunk, unless isComplete.
	remainder  protocol.KeyRange
	isComplete bool
}

func newVerifier(genesis *pb.Genesis, header *pb.BackupHeader) (*verifier, error) {
	if header.FormatVersion < 1 || header.FormatVersion > initialStateFormatVersion || header.ChainId != genesis.ChainId {
		return nil, fmt.Errorf("backup has format_version=%d and chain_id=%.64q, expected 1 to %d and %q",
			header.FormatVersion, header.ChainId, initialStateFormatVersion, genesis.ChainId)
	}
	if header.FormatVersion == initialStateFormatVersion {
		return newInitialStateVerifier(header)
	}
	lightClient, err := verify.NewLightClient(genesis)
	if err != nil {
		return nil, err
	}
	if err := lightClient.AddValidatorSetChanges(header.ValidatorSetChanges); err != nil {
		return nil, err
	}
	proven, err := lightClient.ResolveRound(header.Round.GetProof())
	if err != nil {
		return nil, err
	}
	v := &verifier{chain: lightClient.Chain(), root: protocol.Hash(proven.Header.Output.StateRoot)}
	v.summary = Summary{Runtime: proven.Header.Input.Runtime, Round: proven.Header.Input.Round, Root: v.root.String()}
	if v.round, err = roundlog.CheckRound(v.chain, proven, header.Round.Data, true); err != nil {
		// An unknown field is data with a damaged field number.
		if header.Round.Data != nil || len(header.Round.ProtoReflect().GetUnknown()) > 0 {
			return nil, err
		}
		v.summary.LacksRoundData = true
	}
	v.changes = header.ValidatorSetChanges
	return v, v.verifyModules(header)
}

// newInitialStateVerifier checks the chunks against the header's own root, which only a descriptor can confirm.
func newInitialStateVerifier(header *pb.BackupHeader) (*verifier, error) {
	v := &verifier{chain: protocol.NewChain(header.ChainId), initial: header.InitialState}
	if _, err := statesync.OpenSalt(v.chain, v.initial.GetRoot(), v.initial.GetSaltProof()); err != nil {
		return nil, fmt.Errorf("header is corrupt: %w", err)
	}
	v.root = protocol.Hash(v.initial.Root)
	v.summary = Summary{Root: v.root.String(), IsInitialState: true}
	return v, v.verifyModules(header)
}

func (v *verifier) verifyModules(header *pb.BackupHeader) error {
	// A damaged field number would otherwise hide a module.
	if len(header.ProtoReflect().GetUnknown()) > 0 || header.InitialState != v.initial {
		return errors.New("header is corrupt: it has an unknown field")
	}
	v.modules = header.Modules
	v.summary.Modules = []string{}
	for _, module := range header.Modules {
		hash := v.chain.Hash(protocol.DomainWasm, module.Code)
		if !hash.Equal(module.WasmHash) {
			return fmt.Errorf("module with wasm_hash=%.32x is corrupt", module.WasmHash)
		}
		v.summary.Modules = append(v.summary.Modules, hash.String())
	}
	return nil
}

// verifyChunk takes the data of the next chunk.
func (v *verifier) verifyChunk(data []byte) error {
	proof, err := v.codec.DecodeProof(data)
	var chunk *store.Chunk
	if err == nil {
		chunk, err = store.VerifyChunk(v.chain, v.summary.Round, v.root, v.remainder, proof)
	}
	if err != nil {
		return newChunkError(v.summary.DataBytes, err)
	}
	v.recordChunk(chunk, len(data))
	return nil
}

func (v *verifier) recordChunk(chunk *store.Chunk, dataBytes int) {
	v.summary.DataBytes += int64(dataBytes)
	v.remainder.Start, v.isComplete = chunk.Keys().End, len(chunk.Keys().End) == 0
}

func newChunkError(precedingBytes int64, cause error) error {
	return fmt.Errorf("chunk after data_bytes=%d is corrupt: %w", precedingBytes, cause)
}

// CheckReplaceable returns an error if the file at path is an intact backup of the summary's runtime, and has
// a later round, a module that the summary may need, or the data that the summary's round lacks.
func CheckReplaceable(ctx context.Context, genesis *pb.Genesis, path string, summary Summary) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	existing, err := openReader(genesis, file)
	if err == nil && existing.summary.Runtime == summary.Runtime {
		loss := summary.checkSupersedes(existing.summary)
		if loss != nil && existing.visitChunks(ctx, chunkVisitor{}) == nil {
			return fmt.Errorf("%s %w: choose another file", path, loss)
		}
	}
	return context.Cause(ctx)
}

func (s Summary) checkSupersedes(existing Summary) error {
	if existing.Round > s.Round {
		return fmt.Errorf("holds round=%d, which is later than the node's round=%d", existing.Round, s.Round)
	}
	if existing.Round == s.Round && s.LacksRoundData && !existing.LacksRoundData {
		return fmt.Errorf("holds the outcomes and the write log of round=%d, which the node lacks", s.Round)
	}
	for _, hash := range existing.Modules {
		if s.mayLackModules && !slices.Contains(s.Modules, hash) && !slices.Contains(s.prunedModules, hash) {
			return fmt.Errorf("holds wasm_hash=%s, which the node lacks", hash)
		}
	}
	return nil
}
