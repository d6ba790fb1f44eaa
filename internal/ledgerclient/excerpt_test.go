package ledgerclient

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// refreshRegistry does what the feed does for a node.
func (f *fixture) refreshRegistry(t *testing.T) {
	summary := &pb.LedgerSummary{}
	_, err := f.client.ReadRow(f.ctx, protocol.TableSummary.Key(""), summary)
	require.NoError(t, err)
	_, err = f.client.RefreshRegistry(f.ctx, summary)
	require.NoError(t, err)
}

func TestClientOfALargeNetworkReadsOnlyTheRowsOfItsRuntime(t *testing.T) {
	f := newFixture(t)
	f.AddIdleNodes(minExcerptRatio * len(f.ComputeNodes))
	f.refreshRegistry(t)
	var excerptCount int
	host := cacheHost{cache: NewRoutingCache(f.client), alter: func(r *pb.ReadRoutingResponse) {
		require.Nil(t, r.Registry)
		excerptCount += len(r.Excerpts)
	}}
	user, query := f.newUser(t), newestQuery
	readNodes := func() map[string]*pb.Node {
		routing, err := user.ReadRoutingFrom(f.ctx, host, query)
		require.NoError(t, err)
		query.KnownExcerpt = routing.Excerpt
		return routing.Excerpt.Registry.Nodes
	}
	readNodes()
	nodes := readNodes()
	require.ElementsMatch(t, f.ComputeNodes, slices.Collect(maps.Keys(nodes)))
	require.Equal(t, 1, excerptCount)

	suspended := proto.CloneOf(nodes["compute-1"])
	suspended.Suspended = true
	f.PutRow(protocol.TableNodes.Key("compute-1"), suspended)
	f.refreshRegistry(t)
	require.True(t, readNodes()["compute-1"].Suspended)

	query.Runtimes = []string{"kv", "claims"}
	readNodes()
	require.Contains(t, query.KnownExcerpt.Registry.Runtimes, "claims")
}

func TestExcerptCannotHideAnOperatorOrASeat(t *testing.T) {
	f := newFixture(t)
	second := proto.CloneOf(f.client.GetRegistry().Nodes["compute-1"])
	second.Registration.Name = "second"
	f.PutRow(protocol.TableNodes.Key("second"), second)
	f.PutRow(protocol.TableCommittees.Key("kv"), &pb.RuntimeCommittees{Current: &pb.Committee{Members: []*pb.Member{{Node: "second"}}}})
	f.AddIdleNodes(minExcerptRatio * len(f.ComputeNodes))
	f.refreshRegistry(t)
	cache := NewRoutingCache(f.client)
	for hidden, expected := range map[string]string{"compute-2": "lacks an operator", "second": "lacks node=second"} {
		host := cacheHost{cache: cache, alter: func(r *pb.ReadRoutingResponse) {
			excerpt := r.Excerpts[0]
			index := slices.Index(excerpt.Nodes, hidden)
			pageIndex := len(excerpt.Rows.Pages) - len(excerpt.Nodes) + index
			excerpt.Nodes = slices.Delete(excerpt.Nodes, index, index+1)
			excerpt.Rows.Pages = slices.Delete(excerpt.Rows.Pages, pageIndex, pageIndex+1)
		}}
		_, err := f.newUser(t).ReadRoutingFrom(f.ctx, host, newestQuery)
		require.ErrorContains(t, err, expected)
	}
}
