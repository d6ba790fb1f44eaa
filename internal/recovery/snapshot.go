package recovery

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/storage/store"
	"github.com/maren-ledger/maren/internal/validator"
	"github.com/maren-ledger/maren/internal/validator/comet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	snapshotFormatVersion = 1
	// segmentPageCount gives tables of up to about 64 MiB.
	segmentPageCount = 64
	// maxMessageBytes admits a header with 25,000 changes of 100 validators.
	maxMessageBytes = 256 << 20
)

// writeSnapshot writes the format that pb.LedgerSnapshotHeader describes.
func writeSnapshot(chainID string, stored validator.StoredChain, output io.Writer) error {
	writeMessage := func(message proto.Message, err error) error {
		if err == nil {
			_, err = protodelim.MarshalTo(output, message)
		}
		return err
	}
	state, root := stored.State, stored.State.Root()
	header := &pb.LedgerSnapshotHeader{
		FormatVersion: snapshotFormatVersion, ChainId: chainID, StateHeight: state.Number(), StateRoot: root[:],
		BlockHeight: stored.BlockHeight, ValidatorSetChanges: stored.Changes, Fingerprints: stored.Fingerprints,
	}
	if err := writeMessage(header, nil); err != nil {
		return err
	}
	chain := protocol.NewChain(chainID)
	for remainder, isComplete := (protocol.KeyRange{}), state.Number() == 0; !isComplete; {
		page, err := state.Prove(remainder, protocol.MaxReadRows, protocol.MaxPageBytes)
		if err := writeMessage(page, err); err != nil {
			return err
		}
		chunk, err := store.VerifyChunk(chain, state.Number(), root, remainder, page)
		if err != nil {
			return err
		}
		remainder.Start, isComplete = chunk.Keys().End, len(chunk.Keys().End) == 0
	}
	for height := state.Number() + 1; height <= stored.BlockHeight; height++ {
		if err := writeMessage(stored.LoadBlock(int64(height))); err != nil {
			return err
		}
	}
	return nil
}

// snapshotReader reads the parts of a snapshot in their order. Only a block's app_hash proves its state.
type snapshotReader struct {
	*pb.LedgerSnapshotHeader
	chain *protocol.Chain
	input *bufio.Reader
}

func openSnapshot(chain *protocol.Chain, input io.Reader) (*snapshotReader, error) {
	r := &snapshotReader{LedgerSnapshotHeader: &pb.LedgerSnapshotHeader{}, chain: chain, input: bufio.NewReader(input)}
	if err := r.readMessage(r.LedgerSnapshotHeader); err != nil {
		return nil, err
	}
	if r.FormatVersion != snapshotFormatVersion || r.ChainId != chain.ID() {
		return nil, fmt.Errorf("snapshot has format_version=%d and chain_id=%.64q, expected %d and %q", r.FormatVersion, r.ChainId, snapshotFormatVersion, chain.ID())
	}
	return r, errors.Join(
		protocol.CheckLength("state_root of the snapshot", r.StateRoot, protocol.HashSize),
		protocol.CheckBounds("state_height of the snapshot", r.StateHeight, 0, r.BlockHeight),
	)
}

func (r *snapshotReader) readMessage(into proto.Message) error {
	if err := (protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}).UnmarshalFrom(r.input, into); err != nil {
		return fmt.Errorf("snapshot is truncated or corrupt: %w", err)
	}
	return nil
}

// restoreState creates a store in the empty directory at path. The caller must close it.
func (r *snapshotReader) restoreState(ctx context.Context, path string) (_ *store.Store, err error) {
	if r.StateHeight == 0 {
		return store.Open(path, r.chain, store.Options{})
	}
	restorer, err := store.OpenRestorer(path, r.chain, store.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, restorer.Close()) }()
	segment := restorer.NewSegment()
	if err := r.ingestPages(ctx, segment); err != nil {
		return nil, errors.Join(err, segment.Discard())
	}
	return restorer.Finish(r.StateHeight, protocol.Hash(r.StateRoot), nil)
}

func (r *snapshotReader) ingestPages(ctx context.Context, segment *store.Segment) error {
	var remainder protocol.KeyRange
	for pageCount := 1; ctx.Err() == nil; pageCount++ {
		page := &pb.RangeProof{}
		if err := r.readMessage(page); err != nil {
			return err
		}
		chunk, err := store.VerifyChunk(r.chain, r.StateHeight, protocol.Hash(r.StateRoot), remainder, page)
		if err != nil {
			return fmt.Errorf("snapshot is corrupt: %w", err)
		}
		if err := segment.AddChunk(chunk); err != nil {
			return err
		}
		if remainder.Start = chunk.Keys().End; len(remainder.Start) == 0 {
			return segment.Ingest()
		}
		if pageCount%segmentPageCount == 0 {
			if err := segment.Ingest(); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

func (r *snapshotReader) readBlock() (*comet.Block, error) {
	encoded := &pb.CommittedBlock{}
	if err := r.readMessage(encoded); err != nil {
		return nil, err
	}
	block, err := comet.DecodeBlock(encoded)
	if err != nil {
		return nil, fmt.Errorf("snapshot is corrupt: %w", err)
	}
	return block, nil
}
