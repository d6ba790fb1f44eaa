package history

import (
	"bufio"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
)

const writeBufferBytes = 256 << 10

// Writer writes records. It is not safe for concurrent use.
type Writer struct {
	buffer *bufio.Writer
}

// NewWriter returns a Writer that buffers its output until Flush.
func NewWriter(output io.Writer) *Writer {
	return &Writer{buffer: bufio.NewWriterSize(output, writeBufferBytes)}
}

// WriteRecord writes one line.
func (w *Writer) WriteRecord(record *Record) error {
	var content any = record
	if record.Stream != nil {
		content = map[string]*StreamRange{"stream": record.Stream}
	}
	line, err := json.Marshal(content)
	if err != nil {
		return fmt.Errorf("encode the record of line=%d: %w", record.Line, err)
	}
	_, err = w.buffer.Write(append(line, '\n'))
	return err
}

// Flush writes the buffered records.
func (w *Writer) Flush() error {
	return w.buffer.Flush()
}
