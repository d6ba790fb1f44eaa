package ledgerclient

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// cacheHost passes a copy of each response of a RoutingCache through alter, unless that is nil.
type cacheHost struct {
	pb.RuntimeServiceClient
	cache *RoutingCache
	alter func(*pb.ReadRoutingResponse)
}

func (h cacheHost) ReadRouting(ctx context.Context, request *pb.ReadRoutingRequest, _ ...grpc.CallOption) (*pb.ReadRoutingResponse, error) {
	response, err := h.cache.ReadRouting(ctx, request)
	if response = proto.CloneOf(response); err == nil && h.alter != nil {
		h.alter(response)
	}
	return response, err
}

var newestQuery = RoutingQuery{Runtimes: []string{"kv"}, NeedsNewest: true, AcceptsExcerpt: true}

func (f *fixture) newUser(t *testing.T) *Client {
	user, err := New(f.Genesis, Options{})
	require.NoError(t, err)
	t.Cleanup(user.Close)
	return user
}

func (f *fixture) countValidatorCalls() (count int64) {
	for _, validator := range f.Validators {
		count += f.Nodes[validator].RequestCount.Load()
	}
	return count
}

func TestHostSuppliesTheRegistryAndTheValidatorChanges(t *testing.T) {
	f := newFixture(t)
	f.ReplaceValidators("second", 4)
	f.PutRow(protocol.TableOperators.Key("added"), &pb.Operator{Name: "added"})
	user := f.newUser(t)
	routing, err := user.ReadRoutingFrom(f.ctx, cacheHost{cache: NewRoutingCache(f.client)}, newestQuery)
	require.NoError(t, err)
	require.Equal(t, protocol.TableTips.Key("kv"), routing.Rows[len(routing.Rows)-1].Key)
	require.Nil(t, routing.Excerpt, "a small registry is sent whole")
	require.Contains(t, user.GetRegistry().Operators, "added")
	require.Len(t, user.LightClient().ListValidatorSetChanges(), 1)
}

func TestAlteredRoutingRowsAreRejected(t *testing.T) {
	f := newFixture(t)
	cache := NewRoutingCache(f.client)
	outdated, err := cache.ReadRouting(f.ctx, &pb.ReadRoutingRequest{Runtimes: []string{"kv"}})
	require.NoError(t, err)
	f.ReplaceValidators("second", 4)
	f.PutRow(protocol.TableOperators.Key("added"), &pb.Operator{Name: "added"})
	for name, alter := range map[string]func(*pb.ReadRoutingResponse){
		"empty response":    func(r *pb.ReadRoutingResponse) { r.Reset() },
		"omitted page":      func(r *pb.ReadRoutingResponse) { r.Routing.Pages = r.Routing.Pages[:2] },
		"omitted summary":   func(r *pb.ReadRoutingResponse) { r.Routing.Pages[0].Rows = nil },
		"altered app_hash":  func(r *pb.ReadRoutingResponse) { r.Routing.Block.Header.AppHash[0]++ },
		"withheld changes":  func(r *pb.ReadRoutingResponse) { r.ValidatorChanges = nil },
		"omitted registry":  func(r *pb.ReadRoutingResponse) { r.Registry = nil },
		"outdated registry": func(r *pb.ReadRoutingResponse) { r.Registry = outdated.Registry },
		"omitted node":      func(r *pb.ReadRoutingResponse) { r.Registry.Pages[1].Rows = r.Registry.Pages[1].Rows[1:] },
	} {
		var isAltered bool
		host := cacheHost{cache: cache, alter: func(r *pb.ReadRoutingResponse) { isAltered = true; alter(r) }}
		user := f.newUser(t)
		_, err := user.ReadRoutingFrom(f.ctx, host, newestQuery)
		require.True(t, isAltered, name)
		require.Error(t, err, name)
		require.NotContains(t, user.GetRegistry().Operators, "added", name)
	}
}

func TestValidatorCallsDoNotDependOnTheNumberOfCallers(t *testing.T) {
	f := newFixture(t)
	cache := NewRoutingCache(f.client)
	request := &pb.ReadRoutingRequest{Runtimes: []string{"kv"}, NeedsNewest: true, NextRegistryVersion: 1000}
	startTime := time.Now()
	var callers sync.WaitGroup
	for range 1000 {
		callers.Go(func() {
			_, err := cache.ReadRouting(f.ctx, request)
			assert.NoError(t, err)
		})
	}
	callers.Wait()
	maxSnapshotCount := 1 + int64(time.Since(startTime)/minSnapshotInterval)
	require.LessOrEqual(t, f.countValidatorCalls(), maxSnapshotCount*int64(len(protocol.ListRoutingRanges(request.Runtimes))))
}

func TestCacheIsDiscardedForAChangeOrACallerThatNeedsTheNewestBlock(t *testing.T) {
	f := newFixture(t)
	cache := NewRoutingCache(f.client)
	readHeight := func(request *pb.ReadRoutingRequest) uint64 {
		response, err := cache.ReadRouting(f.ctx, request)
		require.NoError(t, err)
		return response.Routing.Block.Header.Height
	}
	readHeight(&pb.ReadRoutingRequest{})
	newest := f.CommitBlock().Signed
	require.GreaterOrEqual(t, readHeight(&pb.ReadRoutingRequest{NeedsNewest: true}), newest.Header.Height)
	newest = f.CommitBlock().Signed
	require.GreaterOrEqual(t, readHeight(&pb.ReadRoutingRequest{MinHeight: newest.Header.Height}), newest.Header.Height)
	newest = f.CommitBlock().Signed
	cache.ObserveUpdate(Update{Block: newest, HasChange: true})
	require.GreaterOrEqual(t, readHeight(&pb.ReadRoutingRequest{}), newest.Header.Height)
	require.Positive(t, readHeight(&pb.ReadRoutingRequest{MinHeight: 1 << 60}), "an unreachable min_height must not loop")
}

func TestCacheUsesTheSecondValidatorAndBoundsItsCallers(t *testing.T) {
	f := newFixture(t)
	cache := NewRoutingCache(f.client)
	f.SetFault(mocknet.AlterResponses(func(r *pb.ReadLedgerResponse) { r.Reset() }), f.ranked[0])
	readCode := func(runtimes ...string) codes.Code {
		_, err := cache.ReadRouting(f.ctx, &pb.ReadRoutingRequest{Runtimes: runtimes})
		return status.Code(err)
	}
	require.Equal(t, codes.OK, readCode("kv"))
	require.Equal(t, f.ranked, f.client.validators.listForRequest(), "callers must not influence the feeds")
	require.Equal(t, codes.NotFound, readCode("absent"))
	require.Equal(t, codes.InvalidArgument, readCode(make([]string, protocol.MaxRoutingRuntimes+1)...))
	cache.rangeReads = rate.NewLimiter(0, 0)
	require.Equal(t, codes.ResourceExhausted, readCode("claims"))
}
