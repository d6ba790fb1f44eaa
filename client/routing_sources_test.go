package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

type readRoutingFunc = func(context.Context, *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error)

func (f *fixture) newRoutingCache() *ledgerclient.RoutingCache {
	ledger, err := ledgerclient.New(f.Genesis, ledgerclient.Options{})
	require.NoError(f.t, err)
	f.t.Cleanup(ledger.Close)
	summary := &pb.LedgerSummary{}
	_, err = ledger.ReadRow(f.ctx, protocol.TableSummary.Key(""), summary)
	require.NoError(f.t, err)
	_, err = ledger.RefreshRegistry(f.ctx, summary)
	require.NoError(f.t, err)
	return ledgerclient.NewRoutingCache(ledger)
}

func (f *fixture) serveRouting(readRouting readRoutingFunc) {
	for _, node := range f.ComputeNodes {
		f.Nodes[node].ReadRouting.Store(&readRouting)
	}
}

// freezeRouting makes all hosts repeat the present rows of kv.
func (f *fixture) freezeRouting() {
	response, err := f.newRoutingCache().ReadRouting(f.ctx, &pb.ReadRoutingRequest{Runtimes: []string{"kv"}})
	require.NoError(f.t, err)
	f.serveRouting(func(context.Context, *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error) { return response, nil })
}

func (f *fixture) countValidatorCalls() (count int64) {
	for _, validator := range f.Validators {
		count += f.Nodes[validator].RequestCount.Load()
	}
	return count
}

func TestClientNeedsNoValidatorWhileAHostProvesTheRouting(t *testing.T) {
	f := newFixture(t, Options{MaxStaleness: time.Hour})
	f.freezeRouting()
	callCount := f.countValidatorCalls()
	f.incrementCounter()
	_, err := f.client.refreshRoutingTable(f.ctx)
	require.NoError(t, err)
	require.Equal(t, callCount, f.countValidatorCalls())
}

func TestStaleHostsCannotHideAConviction(t *testing.T) {
	f := newFixture(t, Options{})
	f.freezeRouting()
	f.PutRow(protocol.TableCommittees.Key("kv"), &pb.RuntimeCommittees{Convictions: []*pb.Conviction{{Node: "compute-0", Operator: "operator-0"}}})
	f.client.clock.observeTime(1, time.Now().Add(protocol.DefaultMaxStaleness), time.Now())
	f.client.selectRuntime("kv")
	table, err := f.client.getRoutingTable(f.ctx)
	require.NoError(t, err)
	require.NotContains(t, table.listHosts("kv"), "compute-0")
}

func TestSilentHostIsPassedOverForTheRoutingTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	cache := f.newRoutingCache()
	var callCount atomic.Int64
	f.serveRouting(func(ctx context.Context, request *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error) {
		if callCount.Add(1) == 1 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return cache.ReadRouting(ctx, request)
	})
	f.incrementCounter()
	require.GreaterOrEqual(t, callCount.Load(), int64(2))
}

func TestValidatorsAreAskedForTheVerifiedRoundUnlessTheHostConfirmsIt(t *testing.T) {
	for _, isConfirmed := range []bool{true, false} {
		f := newFixture(t, Options{})
		first := f.incrementCounter()
		known := f.client.verified.getRound("kv")
		// This is a round of another chain, which only the validators' proof reveals.
		known.HeaderHash[0]++
		f.client.verified.byRuntime["kv"] = known
		f.FinalizeRound("kv")
		f.ClockOffset.Store(int64(maxUncheckedGap + time.Second))
		f.SetFault(mocknet.AlterResponses(func(response *pb.Response) {
			if isConfirmed {
				response.VerifiedHeaderHash = known.HeaderHash[:]
			}
		}), f.ComputeNodes...)
		f.client.routingTable.Load().refresh.Do(func() {})

		result, err := f.client.ExecuteCall(f.ctx, f.AdminKey, incrementCall)
		if isConfirmed {
			require.NoError(t, err)
			require.Greater(t, result.Round, first.Round+1)
		} else {
			require.ErrorIs(t, err, verify.ErrFork)
		}
	}
}

func TestHostCannotHideTheOnlyNodeWithAReceipt(t *testing.T) {
	// compute-4 is the second node of operator-0.
	const hidden = "compute-4"
	f := newFixtureOn(t, mocknet.StartWithOptions(t, mocknet.Options{OperatorCount: 4}), Options{})
	f.AddIdleNodes(40)
	cache := f.newRoutingCache()
	f.serveRouting(func(ctx context.Context, request *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error) {
		response, err := cache.ReadRouting(ctx, request)
		response = proto.CloneOf(response)
		for _, excerpt := range response.GetExcerpts() {
			index := slices.Index(excerpt.Nodes, hidden)
			pageIndex := len(excerpt.Rows.Pages) - len(excerpt.Nodes) + index
			excerpt.Nodes = slices.Delete(excerpt.Nodes, index, index+1)
			excerpt.Rows.Pages = slices.Delete(excerpt.Rows.Pages, pageIndex, pageIndex+1)
		}
		return response, err
	})
	executed := f.incrementCounter()
	require.NotContains(t, f.client.routingTable.Load().listHosts("kv"), hidden)

	f.SetFault(mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_PRUNED), f.ComputeNodes[:4]...)
	fetched, err := f.client.FetchReceipt(f.ctx, f.AdminKey, "kv", executed.TransactionID)
	require.NoError(t, err)
	require.Equal(t, hidden, fetched.Node)
}
