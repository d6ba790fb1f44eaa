package history

import (
	"bufio"
	"fmt"
	"io"
	"sync"

	"github.com/go-json-experiment/json"
)

const writeBufferBytes = 256 << 10

// Writer writes records. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	buffer *bufio.Writer
}

// NewWriter returns a Writer that buffers its output until Flush.
func NewWriter(output io.Writer) *Writer {
	return &Writer{buffer: bufio.NewWriterSize(output, writeBufferBytes)}
}

// WriteRecord writes one line.
func (w *Writer) WriteRecord(record *Record) error {
	line, err := json.Marshal(record)
	if err != nil {
		return fmt.Errorf("encode the record of line=%d: %w", record.Line, err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, err = w.buffer.Write(append(line, '\n'))
	return err
}

// Flush writes the buffered records.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.buffer.Flush()
}
