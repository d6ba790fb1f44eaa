package relay

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/internal/ledgerclient"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// registryLifetime is the least time between two renewals, unless a call names an unknown node.
	registryLifetime   = 5 * time.Second
	minRenewalInterval = time.Second
	// After maxRegistryAge without a renewal, a node's key may have been replaced, so requests wait for the next one.
	maxRegistryAge = 30 * time.Second
	// maxBlockAge bounds how long a host can hide a change of the registry.
	maxBlockAge    = 10 * time.Second
	hostTimeout    = 1500 * time.Millisecond
	renewalTimeout = 8 * time.Second
)

// registryFollower renews the registry only while calls arrive, and at the compute node that they go to. So the
// validators' work does not grow with the number of relays. It is safe for concurrent use.
type registryFollower struct {
	ledger *ledgerclient.Client
	links  *linkSet
	// ctx ends when the Relay closes.
	ctx context.Context

	mutex sync.Mutex
	// running is nil, or closes at the end of the present renewal.
	running chan struct{}
	// endTime is that of the latest renewal, also if it has failed: the relay then uses the addresses that it knows.
	endTime time.Time
}

// prepareCall starts a renewal if one is due. It waits for that if node is unknown, or if the call is confidential
// and the registry is old.
func (f *registryFollower) prepareCall(ctx context.Context, node string, isConfidential bool) {
	isKnown := f.ledger.GetRegistry().Nodes[node] != nil
	f.mutex.Lock()
	age := time.Since(f.endTime)
	if f.running == nil && (age >= registryLifetime || !isKnown && age >= minRenewalInterval) {
		f.running = make(chan struct{})
		go f.runRenewal(node)
	}
	running := f.running
	f.mutex.Unlock()
	if running != nil && (!isKnown || isConfidential && age >= maxRegistryAge) {
		select {
		case <-running:
		case <-ctx.Done():
		}
	}
}

func (f *registryFollower) runRenewal(node string) {
	f.renewRegistry(node)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	close(f.running)
	f.running, f.endTime = nil, time.Now()
}

// renewRegistry leaves a failure to the next renewal.
func (f *registryFollower) renewRegistry(node string) {
	ctx, cancel := context.WithTimeout(f.ctx, renewalTimeout)
	defer cancel()
	if runtimes := f.ledger.GetRegistry().Nodes[node].GetRegistration().GetRuntimes(); len(runtimes) > 0 && f.readFromHost(ctx, node, runtimes[0]) == nil {
		return
	}
	summary := &pb.LedgerSummary{}
	if _, err := f.ledger.ReadRow(ctx, protocol.TableSummary.Key(""), summary); err == nil {
		_, _ = f.ledger.RefreshRegistry(ctx, summary)
	}
}

// readFromHost names a runtime because the answer would otherwise have the committees of all.
func (f *registryFollower) readFromHost(ctx context.Context, node, runtime string) error {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	return f.links.useConnection(node, func(connection *grpc.ClientConn) error {
		routing, err := f.ledger.ReadRoutingFrom(ctx, pb.NewRuntimeServiceClient(connection), ledgerclient.RoutingQuery{Runtimes: []string{runtime}})
		if err != nil {
			return err
		}
		return verify.CheckBlockAge(routing.Block, time.Now(), maxBlockAge)
	})
}
