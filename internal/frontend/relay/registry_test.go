package relay

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func countValidatorCalls(network *mocknet.Network) (count int64) {
	for _, validator := range network.Validators {
		count += network.Nodes[validator].RequestCount.Load()
	}
	return count
}

// freezeRouting makes compute-0 repeat the present rows.
func freezeRouting(t *testing.T, network *mocknet.Network) {
	ledger, err := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	require.NoError(t, err)
	defer ledger.Close()
	request := &pb.ReadRoutingRequest{Runtimes: ledger.GetRegistry().Nodes["compute-0"].Registration.Runtimes[:1]}
	response, err := ledgerclient.NewRoutingCache(ledger).ReadRouting(t.Context(), request)
	require.NoError(t, err)
	network.Nodes["compute-0"].ReadRouting.Store(new(func(context.Context, *pb.ReadRoutingRequest) (*pb.ReadRoutingResponse, error) {
		return response, nil
	}))
}

func TestRegistryComesFromTheCalledHostUnlessItsBlockHasAnotherTime(t *testing.T) {
	for _, isSkewed := range []bool{false, true} {
		network := mocknet.Start(t)
		// The fresh block is dated ahead, so that a slow machine does not make it stale.
		network.ClockOffset.Store(int64(maxBlockAge - time.Second))
		if isSkewed {
			network.ClockOffset.Store(int64(time.Hour))
		}
		network.PutRow(protocol.TableNodes.Key("added"), &pb.Node{Registration: &pb.NodeRegistration{Name: "added"}})
		freezeRouting(t, network)
		callCount := countValidatorCalls(network)
		r, err := New(network.Genesis)
		require.NoError(t, err)
		t.Cleanup(r.Close)
		r.registry.prepareCall(t.Context(), "compute-0", true)
		require.Contains(t, r.ledger.GetRegistry().Nodes, "added")
		require.Equal(t, isSkewed, countValidatorCalls(network) > callCount)
	}
}

func TestCallToAnUnknownNodeAwaitsTheRegistry(t *testing.T) {
	network := mocknet.Start(t)
	r, err := New(network.Genesis)
	require.NoError(t, err)
	t.Cleanup(r.Close)
	network.PutRow(protocol.TableNodes.Key("added"), &pb.Node{Registration: &pb.NodeRegistration{Name: "added"}})
	r.registry.prepareCall(t.Context(), "added", false)
	require.Contains(t, r.ledger.GetRegistry().Nodes, "added")
}
