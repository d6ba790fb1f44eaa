package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/execution/schema"
	"github.com/maren-ledger/maren/internal/storage/statesync"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// InitialState is an open result of Import. Only its header is verified.
type InitialState struct {
	Root protocol.Hash
	// Salt lets Import rebuild Root from the same rows.
	Salt []byte
	// Predecessor is the file's own claim, which only an import of that backup confirms.
	Predecessor Predecessor

	genesis   *pb.Genesis
	header    *pb.InitialState
	file      *os.File
	sizeBytes int64
}

// OpenInitialState opens the file at path, which must be for the genesis's network.
func OpenInitialState(genesis *pb.Genesis, path string) (*InitialState, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	s := &InitialState{genesis: genesis, file: file}
	if err := s.readHeader(); err != nil {
		return nil, errors.Join(fmt.Errorf(`%s is not a result of "maren runtime import" for this network: %w`, path, err), file.Close())
	}
	return s, nil
}

func (s *InitialState) readHeader() (err error) {
	if s.sizeBytes, err = s.file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	r, err := openReader(s.genesis, s.openSection())
	if err != nil {
		return err
	}
	if r.initial == nil {
		return fmt.Errorf("it is a backup of runtime=%s, which must be imported first", r.summary.Runtime)
	}
	s.Root, s.header, s.Predecessor = r.root, r.initial, r.getPredecessor()
	s.Salt, err = statesync.OpenSalt(r.chain, r.initial.Root, r.initial.SaltProof)
	return err
}

// Close closes the file.
func (s *InitialState) Close() error { return s.file.Close() }

func (s *InitialState) openSection() io.Reader { return io.NewSectionReader(s.file, 0, s.sizeBytes) }

// CheckRows verifies every row against Root, and applies the hosts' rules. rowSchema, unless nil, must accept the application's rows.
func (s *InitialState) CheckRows(ctx context.Context, rowSchema *schema.Schema, reportProgress func(Progress)) (ImportSummary, error) {
	r, err := openReader(s.genesis, &progressReader{input: s.openSection(), totalBytes: s.sizeBytes, step: "MB checked", report: reportProgress})
	if err != nil {
		return ImportSummary{}, err
	}
	checker := execution.InitialStateChecker{IsSuccessor: s.Predecessor.Runtime != ""}
	summary := ImportSummary{Root: s.Root.String(), Predecessor: s.Predecessor}
	err = r.visitChunks(ctx, chunkVisitor{visitConcurrently: newSchemaCheck(rowSchema), visitInOrder: func(chunk readChunk) error {
		for _, row := range chunk.Rows() {
			if err := checker.AddRow(row.Key, row.Value); err != nil {
				return err
			}
			if isApplicationRow(row) {
				summary.RowCount++
			}
		}
		return nil
	}})
	if err == nil {
		err = checker.CheckComplete()
	}
	if err != nil {
		return ImportSummary{}, fmt.Errorf("%s: %w", s.file.Name(), err)
	}
	summary.QuotaBytes = checker.GetUsedBytes()
	return summary, nil
}

// newSchemaCheck returns nil for a nil rowSchema. Rows without line numbers come from a backup, so code wrote them.
func newSchemaCheck(rowSchema *schema.Schema) func(readChunk) error {
	if rowSchema == nil {
		return nil
	}
	return func(chunk readChunk) error {
		lineNumbers := chunk.message.LineNumbers
		checker := rowSchema.NewRowChecker(len(lineNumbers) == 0)
		// The application's rows precede all others.
		for index, row := range chunk.Rows() {
			if !isApplicationRow(row) {
				break
			}
			err := checker.CheckRow(row.Key[1:], row.Value)
			if err != nil && index < len(lineNumbers) {
				return fmt.Errorf("the schema rejects line %d of the imported file: %w", lineNumbers[index], err)
			} else if err != nil {
				return fmt.Errorf("the schema rejects a row: %w", err)
			}
		}
		return nil
	}
}

// CheckImportTarget refuses to replace a backup or an initial state. The salt of the latter is random, so a
// proposal that names its root could never be served from another file.
func CheckImportTarget(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	if isBackup(bufio.NewReader(file)) {
		return fmt.Errorf("%s is a backup or an initial state, which no import can reproduce: delete it, or choose another file", path)
	}
	return nil
}
