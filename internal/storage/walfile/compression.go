package walfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// windowBytes spans the rows of three blocks with 100 validators. Those repeat the block, its commit and the
// validators' keys, so two thirds of the bytes are copies of earlier ones. The rest is mostly signatures.
const windowBytes = 512 << 10

// CompressingWriter makes a log one Zstandard frame that never ends. It has the restrictions of Writer.
type CompressingWriter struct {
	encoder *zstd.Encoder
	writer  *Writer
}

// NewCompressingWriter takes the Writer of an empty log.
func NewCompressingWriter(writer *Writer) (*CompressingWriter, error) {
	encoder, err := zstd.NewWriter(appender{writer}, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowBytes),
		zstd.WithEncoderConcurrency(1), zstd.WithNoEntropyCompression(true), zstd.WithEncoderCRC(false))
	return &CompressingWriter{encoder, writer}, err
}

type appender struct{ writer *Writer }

func (a appender) Write(data []byte) (int, error) { return len(data), a.writer.Append(data) }

// Append does not keep data.
func (w *CompressingWriter) Append(data []byte) error {
	_, err := w.encoder.Write(data)
	return err
}

// Sync makes the log durable.
func (w *CompressingWriter) Sync() error {
	if err := w.encoder.Flush(); err != nil {
		return err
	}
	return w.writer.Sync()
}

// ReadCompressedLog is ReadLog for the log of a CompressingWriter.
func (f *File) ReadCompressedLog(number uint64) ([]byte, error) {
	compressed, err := f.ReadLog(number)
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	// The decoder returns every complete block of the frame before it reports the missing end.
	content, err := io.ReadAll(decoder)
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("%w: decompress log_number=%d of file=%s: %w", ErrDamaged, number, f.path, err)
	}
	return content, nil
}
