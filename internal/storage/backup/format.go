package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/maren-ledger/maren/internal/compute/roundlog"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// formatVersion 1 lacks the modules.
const formatVersion = 2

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
	summary Summary
	codec   statesync.Codec
	// remainder is the range of the next chunk, unless isComplete.
	remainder  protocol.KeyRange
	isComplete bool
}

func newVerifier(genesis *pb.Genesis, header *pb.BackupHeader) (*verifier, error) {
	if header.FormatVersion < 1 || header.FormatVersion > formatVersion || header.ChainId != genesis.ChainId {
		return nil, fmt.Errorf("backup has format_version=%d and chain_id=%.64q, expected 1 to %d and %q",
			header.FormatVersion, header.ChainId, formatVersion, genesis.ChainId)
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

func (v *verifier) verifyModules(header *pb.BackupHeader) error {
	// A damaged field number would otherwise hide a module.
	if len(header.ProtoReflect().GetUnknown()) > 0 {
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

// verifyChunk returns a chunk that is valid until the next call.
func (v *verifier) verifyChunk(data []byte) (*store.Chunk, error) {
	proof, err := v.codec.DecodeProof(data)
	var chunk *store.Chunk
	if err == nil {
		chunk, err = store.VerifyChunk(v.chain, v.summary.Round, v.root, v.remainder, proof)
	}
	if err != nil {
		return nil, fmt.Errorf("chunk after data_bytes=%d is corrupt: %w", v.summary.DataBytes, err)
	}
	v.summary.DataBytes += int64(len(data))
	v.remainder.Start, v.isComplete = chunk.Keys().End, len(chunk.Keys().End) == 0
	return chunk, nil
}

// reader verifies a backup while it reads it.
type reader struct {
	*verifier
	input *bufio.Reader
}

// The largest header holds a round, a stopped node's twelve modules, and a change of 100 validators for each of 2,000 epochs.
var messageDecoder = protodelim.UnmarshalOptions{MaxSize: 256 << 20}

func openReader(genesis *pb.Genesis, input io.Reader) (_ *reader, err error) {
	r, header := &reader{input: bufio.NewReader(input)}, &pb.BackupHeader{}
	if err := messageDecoder.UnmarshalFrom(r.input, header); err != nil {
		return nil, fmt.Errorf("input is not a backup: %w", err)
	}
	r.verifier, err = newVerifier(genesis, header)
	return r, err
}

func (r *reader) visitChunks(ctx context.Context, visit func(*store.Chunk) error) error {
	for part := (&pb.ChunkPart{}); !r.isComplete; {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if err := messageDecoder.UnmarshalFrom(r.input, part); err != nil {
			return fmt.Errorf("backup is truncated or corrupt after data_bytes=%d: %w", r.summary.DataBytes, err)
		}
		chunk, err := r.verifyChunk(part.Data)
		if err == nil {
			err = visit(chunk)
		}
		if err != nil {
			return err
		}
	}
	if _, err := r.input.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("backup does not end after its last chunk"), err)
	}
	return nil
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
		if loss != nil && existing.visitChunks(ctx, func(*store.Chunk) error { return nil }) == nil {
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
