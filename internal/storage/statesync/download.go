package statesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/internal/cpuload"
	"github.com/maren-ledger/maren/internal/storage/store"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Config describes one download. Its functions must be safe for concurrent use.
type Config struct {
	Chain *protocol.Chain
	// Runtime is empty for the ledger.
	Runtime string
	// MinVersion is the oldest acceptable version. With IsExact it is the only one.
	MinVersion uint64
	IsExact    bool
	// ListPeers returns the nodes to download from, which may change. Earlier ones are tried first.
	ListPeers func() []string
	// GetOperator groups the peers, so that more nodes get an operator no more requests. Nil makes each its own.
	GetOperator func(peer string) string
	Connect     func(peer string) (*grpc.ClientConn, error)
	// GetRoot waits for the finalized root of a version until ctx ends.
	GetRoot func(ctx context.Context, version uint64) (protocol.Hash, error)
	// WaitForSpace, unless nil, is called before each request, and blocks while the disk is too full.
	WaitForSpace func(ctx context.Context) error
	// Verifiers, unless nil, limits the CPU time for decoding, verifying and writing chunks.
	Verifiers *cpuload.Throttle
	Progress  *Progress
	Logger    *slog.Logger
	// ChunkBytes defaults to protocol.MaxChunkBytes.
	ChunkBytes int
	// MaxRetryDelay bounds the time for which a peer is not asked after an error. It defaults to 5 s.
	MaxRetryDelay time.Duration
}

// Download fills the missing ranges of restorer. It outlasts any failure of its peers, and fails
// only if ctx ends or local storage does. Finished segments stay durable either way.
func Download(ctx context.Context, restorer *store.Restorer, config Config) (err error) {
	ranges, err := restorer.ListRanges()
	if err != nil {
		return err
	}
	config.ChunkBytes = cmp.Or(config.ChunkBytes, protocol.MaxChunkBytes)
	config.Verifiers = cmp.Or(config.Verifiers, cpuload.NewThrottle(maxStreams, nil))
	d := &download{
		Config: config, restorer: restorer, scheduler: newScheduler(store.ListMissingRanges(ranges), config.ChunkBytes),
		writers: map[*stream]*streamWriter{}, results: make(chan result, maxStreams),
	}
	d.scheduler.maxRetryDelay = cmp.Or(config.MaxRetryDelay, maxRetryDelay)
	if config.GetOperator != nil {
		d.scheduler.getOperator = config.GetOperator
	}
	ctx, cancel := context.WithCancel(ctx)
	err = d.run(ctx)
	cancel()
	d.workers.Wait()
	for _, unfinished := range d.writers {
		err = errors.Join(err, unfinished.segment.Discard())
	}
	return err
}

type download struct {
	Config
	restorer *store.Restorer
	results  chan result
	workers  sync.WaitGroup
	// scheduler and writers belong to the goroutine of run.
	scheduler *scheduler
	writers   map[*stream]*streamWriter
}

// streamWriter belongs to the worker of its stream's current request.
type streamWriter struct {
	*ChunkWriter
	codec Codec
}

// result has a delivery unless it has an error.
type result struct {
	request             request
	delivery            delivery
	peerErr, storageErr error
}

func (d *download) run(ctx context.Context) error {
	retries := time.Tick(minRetryDelay)
	for !d.scheduler.isComplete() {
		for _, planned := range d.scheduler.planRequests(time.Now(), d.ListPeers()) {
			if d.writers[planned.stream] == nil {
				d.writers[planned.stream] = &streamWriter{ChunkWriter: NewChunkWriter(d.restorer)}
			}
			writer, segmentBytes := d.writers[planned.stream], d.scheduler.getSegmentBytes()
			d.workers.Go(func() { d.results <- d.performRequest(ctx, planned, writer, segmentBytes) })
		}
		select {
		case ended := <-d.results:
			if err := cmp.Or(ended.storageErr, context.Cause(ctx)); err != nil {
				return err
			}
			d.handleResult(ended)
		case <-retries:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		d.Progress.recordRemainder(time.Now(), d.scheduler.estimateRemainingBytes(), d.Logger)
	}
	return nil
}

func (d *download) handleResult(ended result) {
	if ended.peerErr == nil {
		d.scheduler.handleDelivery(time.Now(), ended.request, ended.delivery)
		d.Progress.restoredBytes.Add(uint64(ended.delivery.rowBytes))
		if bytes.Equal(ended.delivery.end, ended.request.keys.End) {
			delete(d.writers, ended.request.stream)
		}
		return
	}
	kind, level := failureUnavailable, slog.LevelDebug
	if errors.Is(ended.peerErr, errInvalid) {
		kind, level = failureInvalid, slog.LevelWarn
	} else if ended.delivery.duration >= ended.request.timeout {
		kind, level = failureTimeout, slog.LevelInfo
	}
	d.scheduler.handleFailure(time.Now(), ended.request, kind)
	d.Progress.failures.WithLabelValues(string(kind)).Inc()
	d.Logger.Log(context.Background(), level, "chunk request failed", "peer", ended.request.peer, "kind", kind, "error", ended.peerErr)
}

func (d *download) performRequest(ctx context.Context, planned request, writer *streamWriter, segmentBytes int) result {
	ended := result{request: planned}
	if d.WaitForSpace != nil {
		if ended.storageErr = d.WaitForSpace(ctx); ended.storageErr != nil {
			return ended
		}
	}
	outdated, err := d.restorer.ReadRows(planned.keys, protocol.MaxChunkRows, d.ChunkBytes)
	if ended.storageErr = err; err != nil {
		return ended
	}
	held := describeRows(d.Chain, outdated)
	fetched, err := d.fetchChunk(ctx, planned, &writer.codec, held, &ended.delivery)
	if ended.peerErr = err; err != nil {
		return ended
	}
	endTask, err := d.Verifiers.BeginTask(ctx)
	if ended.storageErr = err; err != nil {
		return ended
	}
	chunk, err := d.verifyChunk(planned, fetched, &writer.codec, held, &ended.delivery)
	if ended.peerErr = err; err == nil {
		ended.storageErr = writer.appendChunk(chunk)
	}
	// Ingesting mostly waits for the disk.
	if endTask(); ended.peerErr == nil && ended.storageErr == nil {
		ended.storageErr = writer.ingestIfFull(segmentBytes, bytes.Equal(ended.delivery.end, planned.keys.End))
	}
	return ended
}

// fetchedChunk is an unverified answer, and the finalized root of its version.
type fetchedChunk struct {
	header *pb.ChunkHeader
	data   []byte
	root   protocol.Hash
}

// fetchChunk sets the duration of delivered even if it fails.
func (d *download) fetchChunk(ctx context.Context, planned request, codec *Codec, held heldRows, delivered *delivery) (fetchedChunk, error) {
	connection, err := d.Connect(planned.peer)
	if err != nil {
		return fetchedChunk{}, err
	}
	message := &pb.ChunkRequest{
		Runtime: d.Runtime, Start: planned.keys.Start, End: planned.keys.End, MaxBytes: uint32(d.ChunkBytes),
		MinVersion: d.MinVersion, HeldRuns: held.descriptions,
	}
	if d.IsExact {
		message.Version, message.Retain = d.MinVersion, true
	}
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, planned.timeout)
	defer cancel()
	header, data, err := codec.FetchChunk(ctx, pb.NewSyncServiceClient(connection), message)
	d.Progress.downloadedBytes.Add(uint64(len(data)))
	var root protocol.Hash
	if err == nil {
		root, err = d.resolveRoot(ctx, header.Version)
	}
	delivered.duration = time.Since(startTime)
	return fetchedChunk{header: header, data: data, root: root}, err
}

func (d *download) verifyChunk(planned request, fetched fetchedChunk, codec *Codec, held heldRows, delivered *delivery) (*store.Chunk, error) {
	header := fetched.header
	proof, err := codec.DecodeProof(fetched.data)
	if err == nil {
		proof.Rows, err = held.insertRuns(proof.Rows, header.ReusedRuns)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	chunk, err := store.VerifyChunk(d.Chain, header.Version, fetched.root, planned.keys, proof)
	if err != nil {
		// The verifier's error may quote keys, which must not reach a log.
		return nil, fmt.Errorf("%w: row_count=%d is not proved for the requested range of version=%d", errInvalid, len(proof.Rows), header.Version)
	}
	delivered.end, delivered.rowBytes = chunk.Keys().End, measureRows(proof.Rows)
	delivered.remainingBytes, delivered.splitKey = header.RemainingBytes, header.SplitKey
	// Otherwise a peer could look fast by proving one row at a time.
	if !bytes.Equal(delivered.end, planned.keys.End) && len(proof.Rows) < protocol.MaxChunkRows &&
		delivered.rowBytes+protocol.MaxKeyBytes+protocol.MaxValueBytes <= d.ChunkBytes {
		return nil, fmt.Errorf("%w: it ends at row_bytes=%d, although any row fits into max_bytes=%d", errInvalid, delivered.rowBytes, d.ChunkBytes)
	}
	return chunk, nil
}

func (d *download) resolveRoot(ctx context.Context, version uint64) (protocol.Hash, error) {
	if version < d.MinVersion || d.IsExact && version != d.MinVersion {
		return protocol.Hash{}, fmt.Errorf("%w: version=%d was not requested", errInvalid, version)
	}
	root, err := d.GetRoot(ctx, version)
	if err != nil {
		// The node may only be behind its peer, so this is no proof of a lie.
		return root, fmt.Errorf("version=%d is not known to be finalized: %w", version, err)
	}
	return root, nil
}
