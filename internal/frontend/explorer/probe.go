package explorer

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	probeInterval = 2 * time.Second
	// probeTimeout includes the handshake of a new connection.
	probeTimeout = 3 * time.Second
)

type probeOutcome int

const (
	// probeInconclusive covers a node that has not been probed yet, or that refuses the probe.
	probeInconclusive probeOutcome = iota
	probeFailed
	probeAnswered
)

// probeResult holds what a node claims about itself. Only the node's identity is verified.
type probeResult struct {
	outcome probeOutcome
	// height is a validator's latest block.
	height uint64
	// servedRounds holds a compute node's newest round of each runtime that it serves.
	servedRounds map[string]uint64
}

// probePass holds one probe of every registered node.
type probePass struct {
	startTime time.Time
	results   map[string]probeResult
}

func probeNodes(ctx context.Context, connections *transport.Connections, registry *protocol.Registry) probePass {
	pass := probePass{startTime: time.Now(), results: map[string]probeResult{}}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var (
		probes sync.WaitGroup
		mutex  sync.Mutex
	)
	for name, registered := range registry.Nodes {
		probes.Go(func() {
			result := probeNode(ctx, connections, registered.GetRegistration())
			mutex.Lock()
			defer mutex.Unlock()
			pass.results[name] = result
		})
	}
	probes.Wait()
	return pass
}

func probeNode(ctx context.Context, connections *transport.Connections, target *pb.NodeRegistration) probeResult {
	connection, err := connections.Get(target.GetName())
	if err != nil {
		return probeResult{outcome: probeInconclusive}
	}
	sendProbe := probeComputeNode
	if target.GetValidator() != nil {
		sendProbe = probeValidator
	}
	result, err := sendProbe(ctx, connection)
	switch status.Code(err) {
	case codes.OK:
		return result
	case codes.Unimplemented, codes.ResourceExhausted:
		return probeResult{outcome: probeInconclusive}
	default:
		return probeResult{outcome: probeFailed}
	}
}

func probeValidator(ctx context.Context, connection *grpc.ClientConn) (probeResult, error) {
	response, err := pb.NewLedgerServiceClient(connection).GetLatestBlock(ctx, &pb.GetLatestBlockRequest{})
	return probeResult{outcome: probeAnswered, height: response.GetBlock().GetHeader().GetHeight()}, err
}

func probeComputeNode(ctx context.Context, connection *grpc.ClientConn) (probeResult, error) {
	response, err := pb.NewRuntimeServiceClient(connection).ListServedRuntimes(ctx, &pb.ListServedRuntimesRequest{})
	result := probeResult{outcome: probeAnswered, servedRounds: map[string]uint64{}}
	for _, served := range response.GetRuntimes() {
		result.servedRounds[served.Runtime] = served.Round
	}
	return result, err
}
