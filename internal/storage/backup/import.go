package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/jsonl"
	"github.com/maren-ledger/maren/internal/storage/backup/rowsort"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ImportOptions describes the input of Import.
type ImportOptions struct {
	// ChainID names the network that will run the state.
	ChainID string
	// SourceGenesis verifies an input that is a backup.
	SourceGenesis *pb.Genesis
	// InputName names the input in errors. InputBytes is 0 if its size is unknown.
	InputName  string
	InputBytes int64
	// Schema, unless nil, must accept every row.
	Schema *schema.Schema
	// OmitsKeys drops the idempotency keys of a backup, so that the state is no successor's.
	OmitsKeys bool
	// Salt is nil for a random one.
	Salt []byte
	// WorkPath is a directory that Import creates and removes. It needs up to twice the size of the rows.
	WorkPath string
	// ReportProgress is never called concurrently.
	ReportProgress func(Progress)

	// maxRunRows lets tests reach the merge with few rows.
	maxRunRows int
}

// ImportSummary describes an initial state.
type ImportSummary struct {
	Root     string `json:"root"`
	RowCount int    `json:"row_count"`
	// QuotaBytes is what the rows count against the runtime's state_quota_bytes.
	QuotaBytes int64 `json:"quota_bytes"`
	Predecessor
}

// Predecessor is the backup whose idempotency keys an initial state holds, or zero.
type Predecessor struct {
	Runtime string `json:"backup_runtime,omitempty"`
	Round   uint64 `json:"backup_round,omitempty"`
}

type importer struct {
	ImportOptions
	chain       *protocol.Chain
	predecessor Predecessor
}

// Import builds an initial state from JSON Lines or a backup, and writes it to output unless that is nil. Its
// memory does not depend on the number of rows, apart from 100 KB for every 32 MB of lines.
func Import(ctx context.Context, input io.Reader, output io.Writer, options ImportOptions) (_ ImportSummary, err error) {
	i := &importer{ImportOptions: options, chain: protocol.NewChain(options.ChainID)}
	i.maxRunRows = cmp.Or(i.maxRunRows, maxRunRows)
	if i.Salt == nil {
		i.Salt = make([]byte, protocol.SaltSize)
		rand.Read(i.Salt)
	}
	work, err := openWorkDirectory(options.WorkPath)
	if err != nil {
		return ImportSummary{}, err
	}
	defer func() { err = errors.Join(err, work.Close()) }()
	// The layout holds each chunk without its data, which needs the root.
	layout, err := work.createFile()
	if err != nil {
		return ImportSummary{}, err
	}
	defer func() { _ = layout.Close() }() // The file has no name.
	state, summary, err := i.buildState(ctx, input, work, layout)
	if err != nil {
		return ImportSummary{}, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	version := state.AcquireLatest()
	defer version.Release()
	summary.Root = version.Root().String()
	if output == nil {
		return summary, nil
	}
	return summary, i.writeState(ctx, version, summary.RowCount, layout, output)
}

func (i *importer) buildState(ctx context.Context, input io.Reader, work *workDirectory, layout io.Writer) (_ *store.Store, _ ImportSummary, err error) {
	restorer, err := store.OpenRestorer(work.getStatePath(), i.chain, store.Options{})
	if err != nil {
		return nil, ImportSummary{}, err
	}
	defer func() { err = errors.Join(err, restorer.Close()) }()
	builder, writer := &chunkBuilder{chain: i.chain, salt: i.Salt}, statesync.NewChunkWriter(restorer)
	err = runPipeline(ctx, func(submit submitFunc[builtChunk]) error {
		builder.submit = submit
		if err := i.readRows(ctx, input, work, builder); err != nil {
			return err
		}
		if builder.rowCount == 0 && i.predecessor.Runtime == "" {
			return fmt.Errorf("%s has row_count=0; a runtime without rows needs no initial state", i.InputName)
		}
		return builder.finishState()
	}, func(built builtChunk) error {
		if _, err := protodelim.MarshalTo(layout, &pb.BackupChunk{End: built.Keys().End, LineNumbers: built.lineNumbers}); err != nil {
			return err
		}
		return writer.AddChunk(built.Chunk)
	})
	if err != nil {
		return nil, ImportSummary{}, err
	}
	state, err := restorer.FinishImport()
	return state, ImportSummary{RowCount: builder.rowCount, QuotaBytes: builder.checker.GetUsedBytes(), Predecessor: i.predecessor}, err
}

// readRows passes the input's rows to builder in key order.
func (i *importer) readRows(ctx context.Context, input io.Reader, work *workDirectory, builder *chunkBuilder) error {
	buffered := bufio.NewReader(&progressReader{input: input, totalBytes: i.InputBytes, step: "MB read", report: i.ReportProgress})
	if isBackup(buffered) {
		return i.readBackupRows(ctx, buffered, builder)
	}
	runs, err := work.createFile()
	if err != nil {
		return err
	}
	defer func() { _ = runs.Close() }() // The file has no name.
	spool := rowsort.NewSpool(runs)
	rowCount, err := i.sortLines(ctx, buffered, spool)
	if err != nil {
		return err
	}
	var previous rowsort.Row
	return spool.MergeRuns(func(row rowsort.Row) error {
		if bytes.Equal(row.Key, previous.Key) {
			cause := fmt.Errorf("key=%q is already on line %d", row.Key[1:], previous.LineNumber)
			return &jsonl.LineError{Path: i.InputName, Number: int(row.LineNumber), Cause: cause}
		}
		previous.Key, previous.LineNumber = append(previous.Key[:0], row.Key...), row.LineNumber
		if count := builder.rowCount + 1; count%progressRowCount == 0 || count == rowCount {
			i.ReportProgress(Progress{Step: "rows sorted", Count: count, Total: rowCount})
		}
		return builder.addRow(row)
	})
}

const progressRowCount = 4096

// isBackup looks for the header's size, its format_version and the tag of its chain_id. JSON has no such control characters.
func isBackup(input *bufio.Reader) bool {
	start, _ := input.Peek(binary.MaxVarintLen32 + 3) // The next read repeats any error.
	_, sizeBytes := binary.Uvarint(start)
	return sizeBytes > 0 && len(start) >= sizeBytes+3 && start[sizeBytes] == 0x08 && start[sizeBytes+2] == 0x12
}

func (i *importer) readBackupRows(ctx context.Context, input io.Reader, builder *chunkBuilder) error {
	r, err := openReader(i.SourceGenesis, input)
	if err == nil {
		// The hashes of another network's keys would match no call.
		if !i.OmitsKeys && i.SourceGenesis.ChainId == i.ChainID {
			i.predecessor = r.getPredecessor()
		}
		builder.checker.IsSuccessor = i.predecessor.Runtime != ""
		err = r.visitChunks(ctx, chunkVisitor{visitConcurrently: newSchemaCheck(i.Schema), visitInOrder: func(chunk readChunk) error {
			for _, row := range chunk.Rows() {
				value, isKept := row.Value, isApplicationRow(row)
				if !isKept && builder.checker.IsSuccessor {
					value, isKept = execution.InheritRow(row.Key, row.Value)
				}
				if !isKept {
					continue
				}
				if err := builder.addRow(rowsort.Row{Key: row.Key, Value: value}); err != nil {
					return err
				}
			}
			return nil
		}})
	}
	if err != nil {
		return fmt.Errorf("%s: %w", i.InputName, err)
	}
	return nil
}

func (r *reader) getPredecessor() Predecessor {
	if r.initial != nil {
		return Predecessor{Runtime: r.initial.BackupRuntime, Round: r.initial.BackupRound}
	}
	return Predecessor{Runtime: r.summary.Runtime, Round: r.summary.Round}
}

func isApplicationRow(row *pb.Row) bool {
	return len(row.Key) > 0 && row.Key[0] == protocol.ApplicationSpace
}

// writeState proves the chunks of layout in parallel.
func (i *importer) writeState(ctx context.Context, version *store.Version, rowCount int, layout *os.File, output io.Writer) error {
	saltProof, err := statesync.ProveSalt(version)
	if err != nil {
		return err
	}
	root := version.Root()
	initial := &pb.InitialState{Root: root[:], SaltProof: saltProof, BackupRuntime: i.predecessor.Runtime, BackupRound: i.predecessor.Round}
	header := &pb.BackupHeader{FormatVersion: initialStateFormatVersion, ChainId: i.ChainID, InitialState: initial}
	if _, err := protodelim.MarshalTo(output, header); err != nil {
		return err
	}
	layoutBytes, err := layout.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	chunks, writtenCount := bufio.NewReader(io.NewSectionReader(layout, 0, layoutBytes)), 0
	return runPipeline(ctx, func(submit submitFunc[readChunk]) error {
		for nextStart, isLast := []byte(nil), false; !isLast; {
			start, message := nextStart, &pb.BackupChunk{}
			if err := messageDecoder.UnmarshalFrom(chunks, message); err != nil {
				return err
			}
			nextStart, isLast = message.End, len(message.End) == 0
			if err := submit(func() (_ readChunk, err error) {
				codec := codecs.Get().(*statesync.Codec)
				message.Data, err = codec.BuildChunk(version, start)
				return readChunk{message: message, codec: codec}, err
			}); err != nil {
				return err
			}
		}
		return nil
	}, func(proved readChunk) error {
		defer codecs.Put(proved.codec)
		if writtenCount += len(proved.message.LineNumbers); writtenCount > 0 {
			i.ReportProgress(Progress{Step: "rows written", Count: writtenCount, Total: rowCount})
		}
		_, err := protodelim.MarshalTo(output, proved.message)
		return err
	})
}
