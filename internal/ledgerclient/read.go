package ledgerclient

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

// firstStateHeight is the first block whose app_hash covers the genesis rows.
const firstStateHeight = 2

// ReadRange returns every row in keys, and the block against whose app_hash they are proved.
// That block is at least as high as any that the Client had verified before the call. If it is old
// by the local clock, ReadRange asks a few validators and returns the highest answer; a caller that
// requires freshness checks the result with verify.CheckBlockAge.
func (c *Client) ReadRange(ctx context.Context, keys protocol.KeyRange) ([]*pb.Row, *pb.SignedBlock, error) {
	return c.ReadRanges(ctx, keys)
}

// ReadRanges is ReadRange for several ranges of one block. It concatenates their rows.
func (c *Client) ReadRanges(ctx context.Context, ranges ...protocol.KeyRange) ([]*pb.Row, *pb.SignedBlock, error) {
	var newest rangeReader
	minHeight := max(c.getHighestHeight(), firstStateHeight)
	err := c.runQuery(ctx, func(ctx context.Context, service pb.LedgerServiceClient) error {
		reader := rangeReader{client: c, service: service, minHeight: minHeight}
		for _, keys := range ranges {
			if err := reader.readRange(ctx, keys); err != nil {
				return err
			}
		}
		if err := reader.completeChanges(ctx); err != nil {
			return err
		}
		if reader.getHeight() >= newest.getHeight() {
			newest = reader
		}
		if err := verify.CheckBlockAge(reader.block, time.Now(), protocol.DefaultMaxStaleness); err != nil {
			return inconclusiveError{err}
		}
		return nil
	})
	if err != nil && !isInconclusive(err) {
		return nil, nil, fmt.Errorf("read ledger: %w", err)
	}
	return newest.rows, newest.block, nil
}

// ReadRow reads one key as ReadRange does. If the row exists, it is decoded into the message.
func (c *Client) ReadRow(ctx context.Context, key []byte, into proto.Message) (found bool, err error) {
	rows, _, err := c.ReadRange(ctx, protocol.NewPointRange(key))
	if err != nil || len(rows) == 0 {
		return false, err
	}
	if err := proto.Unmarshal(rows[0].Value, into); err != nil {
		return false, fmt.Errorf("decode ledger row key=%q: %w", key, err)
	}
	return true, nil
}

// RefreshRegistry returns a registry that is at least as new as summary, which this Client must have
// read. It fetches the registry only after a change.
func (c *Client) RefreshRegistry(ctx context.Context, summary *pb.LedgerSummary) (*protocol.Registry, error) {
	if version := summary.GetRegistryVersion(); version >= c.nextRegistryVersion.Load() {
		if _, err := c.FetchRegistry(ctx); err != nil {
			return nil, err
		}
		c.nextRegistryVersion.Store(version + 1)
	}
	return c.GetRegistry(), nil
}

// FetchRegistry reads the registry, which GetRegistry returns from then on.
func (c *Client) FetchRegistry(ctx context.Context) (*protocol.Registry, error) {
	rows, block, err := c.ReadRange(ctx, protocol.TableRegistry.Range())
	if err != nil {
		return nil, err
	}
	return c.storeRegistryRows(rows, block)
}

func (c *Client) storeRegistryRows(rows []*pb.Row, block *pb.SignedBlock) (*protocol.Registry, error) {
	registry, err := protocol.DecodeRegistry(rows)
	if err != nil {
		return nil, err
	}
	if len(registry.ListValidators()) == 0 {
		return nil, fmt.Errorf("registry at height=%d has no validators", block.Header.Height)
	}
	c.storeRegistry(registry, block.Header.Height)
	return c.GetRegistry(), nil
}

// FetchDescriptor returns the runtime descriptor with the given hash. It caches the result.
func (c *Client) FetchDescriptor(ctx context.Context, hash []byte) (*pb.RuntimeDescriptor, error) {
	name := hex.EncodeToString(hash)
	if descriptor, found := c.descriptors.Get(name); found {
		return descriptor, nil
	}
	descriptor := &pb.RuntimeDescriptor{}
	found, err := c.ReadRow(ctx, protocol.TableDescriptors.Key(name), descriptor)
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, fmt.Errorf("ledger has no descriptor with hash=%s", name)
	}
	c.descriptors.Add(name, descriptor)
	return descriptor, nil
}

// rangeReader collects verified rows from one validator. The first page selects the block.
type rangeReader struct {
	client    *Client
	service   pb.LedgerServiceClient
	minHeight uint64
	block     *pb.SignedBlock
	rows      []*pb.Row
	pages     []*pb.RangeProof
}

func (r *rangeReader) getHeight() uint64 { return r.block.GetHeader().GetHeight() }

func (r *rangeReader) readRange(ctx context.Context, keys protocol.KeyRange) error {
	for {
		response, err := r.service.ReadLedger(ctx, &pb.ReadLedgerRequest{Start: keys.Start, End: keys.End, Height: r.getHeight()})
		if err == nil && r.block == nil {
			r.block, err = r.client.resolveBlock(ctx, r.service, response.Block)
		}
		if err != nil {
			return err
		}
		if isComplete, err := r.addPage(&keys, response.Proof); err != nil || isComplete {
			return err
		}
	}
}

// addPage verifies the first rows of keys, and removes them from keys.
func (r *rangeReader) addPage(keys *protocol.KeyRange, page *pb.RangeProof) (isComplete bool, _ error) {
	if r.getHeight() < r.minHeight {
		return false, &behindError{height: r.getHeight(), minHeight: r.minHeight}
	}
	isComplete, err := verify.CheckRange(r.client.chain, r.block.Header.AppHash, *keys, page)
	if err != nil {
		return false, fmt.Errorf("rows from key=%q at height=%d: %w", keys.Start, r.getHeight(), err)
	}
	r.rows = append(r.rows, page.GetRows()...)
	r.pages = append(r.pages, page)
	if isComplete {
		return true, nil
	}
	keys.Start = protocol.NewPointRange(r.rows[len(r.rows)-1].Key).End
	return !keys.Contains(keys.Start), nil
}

// decodeSummary returns nil unless the rows include the summary.
func (r *rangeReader) decodeSummary() (*pb.LedgerSummary, error) {
	summaries, err := protocol.DecodeTable[pb.LedgerSummary](protocol.TableSummary, r.rows)
	return summaries[""], err
}

// completeChanges has no effect unless the rows include the summary.
func (r *rangeReader) completeChanges(ctx context.Context) error {
	summary, err := r.decodeSummary()
	if err != nil || summary == nil {
		return err
	}
	return r.client.completeChanges(ctx, r.service, r.getHeight(), summary)
}

// behindError reports an answer below a verified height. Honest validators commit each block at
// slightly different times, so it does not count as a failure of the validator.
type behindError struct{ height, minHeight uint64 }

func (e *behindError) Error() string {
	return fmt.Sprintf("answer at height=%d is below min_height=%d", e.height, e.minHeight)
}
