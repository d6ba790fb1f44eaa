package ledgerclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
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
	// An excerpt has at most one in minExcerptRatio nodes, since the proof of a single row is several times its size.
	minExcerptRatio = 8
)

var errRangeReadRate = status.Errorf(codes.ResourceExhausted, "routing rows exceed max_range_reads_per_second=%d", maxRangeReadRate)

// RoutingCache answers RuntimeService.ReadRouting with rows that it reads from a validator on demand. It holds at most
// the registry, one excerpt for each runtime, and twice the committees and tips. It is safe for concurrent use.
type RoutingCache struct {
	client *Client
	// changeHeight is that of the latest block with a change of the summary or of a followed committee.
	changeHeight atomic.Uint64
	rangeReads   *rate.Limiter

	// lock guards the remaining fields. Its holder reads for all callers that wait.
	lock     *semaphore.Weighted
	snapshot *ledgerSnapshot
	// validatorIndex selects among the validators that the node follows. It advances after a failure.
	validatorIndex int
	// registry and excerpts, by runtime, have registryVersion. They are filled on demand.
	registry        *pb.ProvenRanges
	excerpts        map[string]*pb.RegistryExcerpt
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
		lock: semaphore.NewWeighted(1), snapshot: &ledgerSnapshot{}, excerpts: map[string]*pb.RegistryExcerpt{},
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
	response := &pb.ReadRoutingResponse{Routing: routing, ValidatorChanges: c.listChanges(request.ValidatorChangeCount)}
	version := c.snapshot.summary.GetRegistryVersion()
	if version < request.NextRegistryVersion {
		return response, nil
	}
	// A validator that lags may have an earlier version.
	if c.registryVersion != version {
		c.registry, c.registryVersion = nil, version
		clear(c.excerpts)
	}
	// A running client needs the addresses of new validators.
	hasNewValidators := request.NextRegistryVersion > 0 && len(response.ValidatorChanges) > 0
	if request.AcceptsExcerpts && !hasNewValidators {
		if response.Excerpts, err = c.proveExcerpts(ctx, request.Runtimes); err != nil {
			return nil, err
		} else if response.Excerpts != nil {
			return response, nil
		}
	}
	if c.registry == nil {
		if c.registry, err = c.proveRanges(ctx, listRegistryRanges()); err != nil {
			return nil, err
		}
	}
	response.Registry = c.registry
	return response, nil
}

// proveExcerpts returns nil unless each of runtimes has one.
func (c *RoutingCache) proveExcerpts(ctx context.Context, runtimes []string) (excerpts []*pb.RegistryExcerpt, _ error) {
	for _, runtime := range runtimes {
		if c.excerpts[runtime] == nil {
			// The feed may not have delivered the snapshot's version yet.
			isCurrent := c.client.nextRegistryVersion.Load() == c.registryVersion+1
			registry := c.client.GetRegistry()
			nodes, hasAllOperators := listRegisteredNodes(registry, runtime)
			if !isCurrent || !hasAllOperators || len(nodes) > min(protocol.MaxExcerptNodes, len(registry.Nodes)/minExcerptRatio) {
				return nil, nil
			}
			rows, err := c.proveRanges(ctx, listExcerptRanges(runtime, nodes))
			if err != nil {
				return nil, err
			}
			c.excerpts[runtime] = &pb.RegistryExcerpt{Nodes: nodes, Rows: rows}
		}
		excerpts = append(excerpts, c.excerpts[runtime])
	}
	return excerpts, nil
}

// proveRanges requires ranges that begin with the summary, which selects the block of a new snapshot.
func (c *RoutingCache) proveRanges(ctx context.Context, ranges []protocol.KeyRange) (*pb.ProvenRanges, error) {
	s := c.snapshot
	missing := slices.DeleteFunc(slices.Clone(ranges), func(keys protocol.KeyRange) bool { return s.pages[string(keys.Start)] != nil })
	if !c.rangeReads.AllowN(time.Now(), len(missing)) {
		return nil, errRangeReadRate
	}
	if s.block == nil {
		reader, err := c.readRange(ctx, missing[0])
		if err == nil {
			s.summary, err = reader.decodeSummary()
		}
		if err != nil {
			return nil, err
		}
		s.block, s.pages[string(missing[0].Start)], missing = reader.block, reader.pages, missing[1:]
	}
	readers := make([]*rangeReader, len(missing))
	var reads errgroup.Group
	for index, keys := range missing {
		reads.Go(func() (err error) {
			readers[index], err = c.readRange(ctx, keys)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for index, keys := range missing {
		s.pages[string(keys.Start)] = readers[index].pages
	}
	proven := &pb.ProvenRanges{Block: s.block}
	for _, keys := range ranges {
		proven.Pages = append(proven.Pages, s.pages[string(keys.Start)]...)
	}
	return proven, nil
}

// readRange records no failure of the validator, so that clients cannot influence the node's feeds.
func (c *RoutingCache) readRange(ctx context.Context, keys protocol.KeyRange) (*rangeReader, error) {
	reader := &rangeReader{client: c.client, block: c.snapshot.block}
	_, err := c.client.queryValidator(ctx, c.snapshot.validator, minAttemptTimeout, func(ctx context.Context, service pb.LedgerServiceClient) error {
		reader.service = service
		return reader.readRange(ctx, keys)
	})
	for index, page := range reader.pages {
		// A validator could inflate every response with unknown fields.
		reader.pages[index] = protocol.CloneKnownFields(page)
	}
	return reader, err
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
