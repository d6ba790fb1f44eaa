package ledgerclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// routingCacheLifetime leaves a client that refreshes every 5 s a block within protocol.DefaultMaxStaleness.
	routingCacheLifetime = 2 * time.Second
	// minSnapshotInterval lets the callers that need the newest block share one.
	minSnapshotInterval = 100 * time.Millisecond
	// maxRangeReadRate bounds the ranges per second that anonymous callers can make a node read from validators.
	maxRangeReadRate = 200
)

var errRangeReadRate = status.Errorf(codes.ResourceExhausted, "routing rows exceed max_range_reads_per_second=%d", maxRangeReadRate)

// RoutingCache answers RuntimeService.ReadRouting with rows that it reads from a validator on demand. It holds at most
// the registry, and twice the committees and tips. It is safe for concurrent use.
type RoutingCache struct {
	client *Client
	// changeHeight is that of the latest block with a change of the summary or of a followed committee.
	changeHeight atomic.Uint64
	rangeReads   *rate.Limiter

	// lock guards the remaining fields. Its holder reads for all callers that wait.
	lock     *semaphore.Weighted
	snapshot *ledgerSnapshot
	// validatorIndex selects among the validators that the node follows. It advances after a failure.
	validatorIndex  int
	registry        *pb.ProvenRanges
	registryVersion uint64
}

// ledgerSnapshot holds ranges of one block of one validator.
type ledgerSnapshot struct {
	validator string
	startTime time.Time
	// block is nil before the first range, and after a failure.
	block   *pb.SignedBlock
	summary *pb.LedgerSummary
	// pages are keyed by the start of their range.
	pages map[string][]*pb.RangeProof
}

// NewRoutingCache returns an empty RoutingCache.
func NewRoutingCache(client *Client) *RoutingCache {
	return &RoutingCache{
		client: client, rangeReads: rate.NewLimiter(maxRangeReadRate, maxRangeReadRate),
		lock: semaphore.NewWeighted(1), snapshot: &ledgerSnapshot{},
	}
}

// ObserveUpdate discards the cached rows if update changes more than tips. It never blocks.
func (c *RoutingCache) ObserveUpdate(update Update) {
	if update.HasChange {
		c.changeHeight.Store(update.Block.Header.Height)
	}
}

// ReadRouting returns a response whose fields are shared, and must not be modified.
func (c *RoutingCache) ReadRouting(ctx context.Context, request *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error) {
	if count := len(request.Runtimes); count > protocol.MaxRoutingRuntimes {
		return nil, status.Errorf(codes.InvalidArgument, "runtime_count=%d exceeds max_routing_runtimes=%d", count, protocol.MaxRoutingRuntimes)
	}
	for _, runtime := range request.Runtimes {
		if c.client.GetRegistry().Runtimes[runtime] == nil {
			return nil, status.Errorf(codes.NotFound, "runtime=%.64q is not registered", runtime)
		}
	}
	minStartTime := time.Now()
	if !request.NeedsNewest {
		minStartTime = minStartTime.Add(-routingCacheLifetime)
	}
	arrivalTime, minHeight := time.Now(), max(request.MinHeight, c.changeHeight.Load())
	for failureCount := 0; ; {
		response, delay, err := c.tryRead(ctx, request, func(s *ledgerSnapshot) bool {
			// A validator may lack min_height, so a caller causes at most one new snapshot.
			return s.block != nil && !s.startTime.Before(minStartTime) && (s.block.Header.Height >= minHeight || !s.startTime.Before(arrivalTime))
		})
		if err != nil {
			failureCount++
		}
		switch {
		case response != nil:
			response.ValidatorChanges = c.listChanges(request.ValidatorChangeCount)
			return response, nil
		case errors.Is(err, errRangeReadRate):
			return nil, err
		case failureCount == feedCount:
			return nil, status.Errorf(codes.Unavailable, "read routing rows from a validator: %.256s", err)
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, status.FromContextError(err).Err()
		}
	}
}

// tryRead returns a delay instead of a response if it is too early for a new snapshot.
func (c *RoutingCache) tryRead(
	ctx context.Context, request *pb.ReadRoutingRequest, isUsable func(*ledgerSnapshot) bool,
) (_ *pb.ReadRoutingResponse, delay time.Duration, _ error) {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return nil, 0, err
	}
	defer c.lock.Release(1)
	if !isUsable(c.snapshot) {
		if delay := minSnapshotInterval - time.Since(c.snapshot.startTime); delay > 0 {
			return nil, delay, nil
		}
		validators := c.client.validators.listForFeed()
		c.snapshot = &ledgerSnapshot{
			validator: validators[c.validatorIndex%min(feedCount, len(validators))], startTime: time.Now(), pages: map[string][]*pb.RangeProof{},
		}
	}
	// A caller that cancels must not discard the work for the others.
	response, err := c.buildResponse(context.WithoutCancel(ctx), request)
	if err != nil && !errors.Is(err, errRangeReadRate) {
		c.snapshot.block = nil
		c.validatorIndex++
	}
	return response, 0, err
}

func (c *RoutingCache) buildResponse(ctx context.Context, request *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error) {
	routing, err := c.proveRanges(ctx, protocol.ListRoutingRanges(request.Runtimes))
	if err != nil {
		return nil, err
	}
	response, version := &pb.ReadRoutingResponse{Routing: routing}, c.snapshot.summary.GetRegistryVersion()
	if version < request.NextRegistryVersion {
		return response, nil
	}
	if c.registry == nil || c.registryVersion < version {
		registry, err := c.proveRanges(ctx, listRegistryRanges())
		if err != nil {
			return nil, err
		}
		c.registry, c.registryVersion = registry, version
	}
	response.Registry = c.registry
	return response, nil
}

func (c *RoutingCache) proveRanges(ctx context.Context, ranges []protocol.KeyRange) (*pb.ProvenRanges, error) {
	var pages []*pb.RangeProof
	for _, keys := range ranges {
		if c.snapshot.pages[string(keys.Start)] == nil {
			if err := c.readRange(ctx, keys); err != nil {
				return nil, err
			}
		}
		pages = append(pages, c.snapshot.pages[string(keys.Start)]...)
	}
	return &pb.ProvenRanges{Block: c.snapshot.block, Pages: pages}, nil
}

// readRange records no failure of the validator, so that clients cannot influence the node's feeds.
func (c *RoutingCache) readRange(ctx context.Context, keys protocol.KeyRange) error {
	if !c.rangeReads.Allow() {
		return errRangeReadRate
	}
	s := c.snapshot
	reader := rangeReader{client: c.client, block: s.block}
	_, err := c.client.queryValidator(ctx, s.validator, minAttemptTimeout, func(ctx context.Context, service pb.LedgerServiceClient) error {
		reader.service = service
		return reader.readRange(ctx, keys)
	})
	// The first range is the summary.
	if err == nil && s.block == nil {
		s.summary, err = reader.decodeSummary()
	}
	if err != nil {
		return err
	}
	s.block = reader.block
	for _, page := range reader.pages {
		// A validator could inflate every response with unknown fields.
		s.pages[string(keys.Start)] = append(s.pages[string(keys.Start)], protocol.CloneKnownFields(page))
	}
	return nil
}

func (c *RoutingCache) listChanges(skippedCount uint32) []*pb.ValidatorSetChange {
	changes := c.client.lightClient.ListValidatorSetChanges()
	changes = changes[min(int(skippedCount), len(changes)):]
	for index, sizeBytes := 0, 0; index < len(changes); index++ {
		if sizeBytes += proto.Size(changes[index]); sizeBytes > protocol.MaxPageBytes {
			return changes[:index]
		}
	}
	return changes
}
