package backup

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"path/filepath"

	"github.com/maren-ledger/maren/internal/config/configfile"
	"github.com/maren-ledger/maren/internal/config/nodedir"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ExportOptions selects what Export writes.
type ExportOptions struct {
	// Prefix selects the application's keys.
	Prefix string
	// ModulesPath is the directory for the backup's modules. If it is empty, they are not written.
	ModulesPath string
}

// ExportSummary describes a backup and the entries that were exported from it.
type ExportSummary struct {
	Summary
	EntryCount int `json:"entry_count"`
}

// Export writes the application's rows of a backup as JSON Lines, without any node. It writes only
// verified rows, but after an error they are incomplete.
func Export(ctx context.Context, genesis *pb.Genesis, input io.Reader, output io.Writer, options ExportOptions) (ExportSummary, error) {
	r, err := openReader(genesis, input)
	if err != nil {
		return ExportSummary{}, err
	}
	buffered := bufio.NewWriterSize(output, protocol.MaxPageBytes)
	spaceBytes := len(protocol.EncodeApplicationKey(""))
	prefix := protocol.EncodeApplicationKey(options.Prefix)
	entryCount := 0
	err = r.visitChunks(ctx, chunkVisitor{visitInOrder: func(chunk readChunk) error {
		for _, row := range chunk.Rows() {
			if !bytes.HasPrefix(row.Key, prefix) {
				continue
			}
			line := protocol.AppendEntryJSON(buffered.AvailableBuffer(), row.Key[spaceBytes:], row.Value)
			if _, err := buffered.Write(append(line, '\n')); err != nil {
				return err
			}
			entryCount++
		}
		return nil
	}})
	if err != nil {
		return ExportSummary{}, err
	}
	if err := buffered.Flush(); err != nil {
		return ExportSummary{}, err
	}
	if options.ModulesPath != "" {
		err = r.writeModules(options.ModulesPath)
	}
	return ExportSummary{Summary: r.summary, EntryCount: entryCount}, err
}

func (r *reader) writeModules(directory string) error {
	for _, module := range r.modules {
		if err := configfile.CreateDirectory(directory); err != nil {
			return err
		}
		path := filepath.Join(directory, nodedir.GetModuleFileName(protocol.Hash(module.WasmHash)))
		if err := configfile.Write(path, module.Code, configfile.PublicMode); err != nil {
			return err
		}
	}
	return nil
}

// ExportRoles writes a line for "maren submit" that grants each role of a backup, and returns their number. It
// omits the role admin, whose rows may be void.
func ExportRoles(ctx context.Context, genesis *pb.Genesis, input io.Reader, output io.Writer) (roleCount int, _ error) {
	r, err := openReader(genesis, input)
	if err != nil {
		return 0, err
	}
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	const roleOffset = 1 + protocol.PublicKeySize
	if err := r.visitChunks(ctx, chunkVisitor{visitInOrder: func(chunk readChunk) error {
		for _, row := range chunk.Rows() {
			if len(row.Key) <= roleOffset || row.Key[0] != protocol.RoleSpace || string(row.Key[roleOffset:]) == "admin" {
				continue
			}
			roleCount++
			args := map[string]string{"role": string(row.Key[roleOffset:])}
			if err := encoder.Encode(map[string]any{"method": "grant_role", "target": protocol.PublicKey(row.Key[1:]).String(), "args": args}); err != nil {
				return err
			}
		}
		return nil
	}}); err != nil {
		return 0, err
	}
	return roleCount, buffered.Flush()
}
