package backup

import (
	"github.com/maren-ledger/maren/internal/execution"
	"github.com/maren-ledger/maren/internal/storage/backup/rowsort"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// builtChunk has a line number for each of the application's rows, or none.
type builtChunk struct {
	*store.Chunk
	lineNumbers []uint64
}

// chunkBuilder adds the engine's rows to sorted ones, and cuts them where Version.Prove does for the largest chunks.
type chunkBuilder struct {
	chain   *protocol.Chain
	salt    []byte
	submit  submitFunc[builtChunk]
	checker execution.InitialStateChecker
	// rowCount counts the application's rows.
	rowCount int
	// engineRows holds those that are still to be added, once hasEngineRows is set.
	engineRows    []*pb.Row
	hasEngineRows bool

	// The remaining fields are the current chunk. Its rows lie in data.
	start, data []byte
	rows        []pb.Row
	lineNumbers []uint64
}

// addRow copies a row, whose key must exceed the previous one.
func (b *chunkBuilder) addRow(row rowsort.Row) error {
	if row.Key[0] == protocol.ApplicationSpace {
		b.rowCount++
	} else if err := b.addEngineRowsBelow(row.Key); err != nil {
		return err
	}
	err := b.appendRow(row.Key, row.Value)
	if row.LineNumber > 0 {
		b.lineNumbers = append(b.lineNumbers, row.LineNumber)
	}
	return err
}

// addEngineRowsBelow follows the application's last row. A nil key is above all.
func (b *chunkBuilder) addEngineRowsBelow(key []byte) error {
	if !b.hasEngineRows {
		b.engineRows = []*pb.Row{{Key: []byte(protocol.ApplicationSecretKey), Value: b.salt}, b.checker.BuildUsageRow()}
		b.hasEngineRows = true
	}
	for ; len(b.engineRows) > 0 && (protocol.KeyRange{End: key}).Contains(b.engineRows[0].Key); b.engineRows = b.engineRows[1:] {
		if err := b.appendRow(b.engineRows[0].Key, b.engineRows[0].Value); err != nil {
			return err
		}
	}
	return nil
}

func (b *chunkBuilder) appendRow(key, value []byte) error {
	if len(b.rows) == protocol.MaxChunkRows || len(b.data)+len(key)+len(value) > protocol.MaxChunkBytes {
		if err := b.submitChunk(protocol.NewPointRange(b.rows[len(b.rows)-1].Key).End); err != nil {
			return err
		}
	}
	if b.data == nil {
		b.data = make([]byte, 0, protocol.MaxChunkBytes)
	}
	keyStart, valueStart := len(b.data), len(b.data)+len(key)
	b.data = append(append(b.data, key...), value...)
	b.rows = append(b.rows, pb.Row{Key: b.data[keyStart:valueStart], Value: b.data[valueStart:]})
	return b.checker.AddRow(key, value)
}

func (b *chunkBuilder) submitChunk(end []byte) error {
	keys, rows, lineNumbers := protocol.KeyRange{Start: b.start, End: end}, b.rows, b.lineNumbers
	b.start, b.data, b.rows, b.lineNumbers = end, nil, make([]pb.Row, 0, len(rows)+len(rows)/8), nil
	return b.submit(func() (builtChunk, error) {
		pointers := make([]*pb.Row, len(rows))
		for index := range rows {
			pointers[index] = &rows[index]
		}
		chunk, err := store.ImportRows(b.chain, keys, pointers)
		return builtChunk{Chunk: chunk, lineNumbers: lineNumbers}, err
	})
}

// finishState submits the last chunk.
func (b *chunkBuilder) finishState() error {
	if err := b.addEngineRowsBelow(nil); err != nil {
		return err
	}
	return b.submitChunk(nil)
}
