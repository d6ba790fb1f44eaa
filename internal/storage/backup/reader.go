package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/maren-ledger/maren/internal/storage/statesync"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// reader verifies a backup while it reads it.
type reader struct {
	*verifier
	input *bufio.Reader
}

// The largest header holds a round, a stopped node's twelve modules, and a change of 100 validators for each of 2,000 epochs.
var messageDecoder = protodelim.UnmarshalOptions{MaxSize: 256 << 20}

// codecs keeps the buffers of chunks.
var codecs = sync.Pool{New: func() any { return new(statesync.Codec) }}

// errDataAfterEnd is only for a backup whose chunks were all intact.
var errDataAfterEnd = errors.New("backup does not end after its last chunk")

func openReader(genesis *pb.Genesis, input io.Reader) (_ *reader, err error) {
	r, header := &reader{input: bufio.NewReader(input)}, &pb.BackupHeader{}
	if err := messageDecoder.UnmarshalFrom(r.input, header); err != nil {
		return nil, fmt.Errorf("input is not a backup: %w", err)
	}
	r.verifier, err = newVerifier(genesis, header)
	return r, err
}

// readChunk is a verified chunk. It is valid only during a visit.
type readChunk struct {
	*store.Chunk
	message *pb.BackupChunk
	codec   *statesync.Codec
}

// chunkVisitor sees each verified chunk twice: concurrently with others, and then in key order. Either function may be nil.
type chunkVisitor struct {
	visitConcurrently, visitInOrder func(readChunk) error
}

func (r *reader) visitChunks(ctx context.Context, visitor chunkVisitor) error {
	err := runPipeline(ctx, func(submit submitFunc[readChunk]) error { return r.submitChunks(submit, visitor) }, func(read readChunk) error {
		defer codecs.Put(read.codec)
		if r.isComplete {
			return errDataAfterEnd
		}
		r.recordChunk(read.Chunk, len(read.message.Data))
		if visitor.visitInOrder == nil {
			return nil
		}
		return visitor.visitInOrder(read)
	})
	switch {
	case !errors.Is(err, errUnreadableChunk):
		return err
	case !r.isComplete:
		return fmt.Errorf("backup is truncated or corrupt after data_bytes=%d: %w", r.summary.DataBytes, err)
	case errors.Is(err, io.EOF):
		return nil
	}
	return errors.Join(errDataAfterEnd, err)
}

var errUnreadableChunk = errors.New("read the next chunk")

// submitChunks ends with an error, which is errUnreadableChunk at the end of the input.
func (r *reader) submitChunks(submit submitFunc[readChunk], visitor chunkVisitor) error {
	var nextStart []byte
	for dataBytes := int64(0); ; {
		read := readChunk{message: &pb.BackupChunk{}, codec: codecs.Get().(*statesync.Codec)}
		if err := messageDecoder.UnmarshalFrom(r.input, read.message); err != nil {
			return fmt.Errorf("%w: %w", errUnreadableChunk, err)
		}
		proof, err := read.codec.DecodeProof(read.message.Data)
		if err != nil {
			return fmt.Errorf("%w: %w", errUnreadableChunk, newChunkError(dataBytes, err))
		}
		keys, precedingBytes := protocol.KeyRange{Start: nextStart}, dataBytes
		// This is the chunk's end if it verifies and is not the last.
		if len(proof.Rows) > 0 {
			nextStart = protocol.NewPointRange(proof.Rows[len(proof.Rows)-1].Key).End
		}
		dataBytes += int64(len(read.message.Data))
		if err := submit(func() (_ readChunk, err error) {
			if read.Chunk, err = store.VerifyChunk(r.chain, r.summary.Round, r.root, keys, proof); err != nil {
				return read, newChunkError(precedingBytes, err)
			}
			if r.initial != nil && !bytes.Equal(read.message.End, read.Keys().End) {
				return read, newChunkError(precedingBytes, errors.New("its end differs from its rows"))
			}
			if visitor.visitConcurrently != nil {
				err = visitor.visitConcurrently(read)
			}
			return read, err
		}); err != nil {
			return err
		}
	}
}
