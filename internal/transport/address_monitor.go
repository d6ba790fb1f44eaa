package transport

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	addressPollInterval  = 200 * time.Millisecond
	addressRetryInterval = 3 * time.Second
	// minFailureReports operators must fail to dial an address, so that one faulty peer cannot make a node unready.
	minFailureReports = 2
	maxAskedOperators = 8
)

// AddressMonitor finds out whether a node is reachable at its registered address, and answers that question for
// its peers. A node behind NAT may be unable to dial itself, so only its peers can show that it is unreachable.
// The zero value reports a reachable node.
type AddressMonitor struct {
	config AddressMonitorConfig
	// failure is nil unless the last check has shown that the node is unreachable.
	failure atomic.Pointer[addressFailure]
	// dialing holds each operator for which a call of CheckAddress runs.
	dialing sync.Map
}

// AddressMonitorConfig describes the monitored node.
type AddressMonitorConfig struct {
	Node, ListenAddress string
	Key                 *protocol.PrivateKey
	Logger              *slog.Logger
	// ListReadyRuntimes is nil for a validator.
	ListReadyRuntimes func() []string
}

type addressFailure struct {
	endpoint *pb.NodeRegistration
	// peerRuntimes are the runtimes for which a peer is ready.
	peerRuntimes []string
}

// Register adds AddressService to server, and returns the task that runs the checks until its context ends.
func (m *AddressMonitor) Register(server *Server, config AddressMonitorConfig) (run func(context.Context)) {
	m.config = config
	pb.RegisterAddressServiceServer(server, addressService{monitor: m, getRegistry: server.getRegistry})
	return func(ctx context.Context) { m.runChecks(ctx, server.getRegistry) }
}

// IsUnreachable reports that neither the node nor its peers can dial its registered address.
func (m *AddressMonitor) IsUnreachable() bool { return m.failure.Load() != nil }

// ShouldWithdraw reports that the node is unreachable, and that a peer is ready for runtime. Without such a peer
// the node may have the only copy, which the ledger protects only while the node states that it is ready.
func (m *AddressMonitor) ShouldWithdraw(runtime string) bool {
	failure := m.failure.Load()
	return failure != nil && slices.Contains(failure.peerRuntimes, runtime)
}

// runChecks checks each address only until it has been reached once, so that overload never makes a node unready.
func (m *AddressMonitor) runChecks(ctx context.Context, getRegistry func() *protocol.Registry) {
	var reached *pb.NodeRegistration
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = addressPollInterval
		registry := getRegistry()
		if registry == nil {
			continue
		}
		own := registry.Nodes[m.config.Node].GetRegistration()
		if hasSameAddresses(own, reached) || own == nil {
			continue
		}
		var failure *addressFailure
		dialErr := checkAddresses(ctx, own)
		isReached := dialErr == nil
		if !isReached {
			isReached, failure = m.askPeers(ctx, own, selectAddressPeers(registry, own))
		}
		if previous := m.failure.Load(); !isReached && failure == nil && previous != nil && hasSameAddresses(own, previous.endpoint) {
			// Silence refutes no failure, but the peers that were ready may be gone.
			failure = &addressFailure{endpoint: own}
		}
		if reached = own; !isReached {
			reached, delay = nil, addressRetryInterval
		}
		switch previous := m.failure.Swap(failure); {
		case failure != nil && previous == nil:
			m.config.Logger.Error(`not ready: peers cannot dial the registered address; set listen_address or consensus_listen_address in `+
				`node.toml and restart, forward the port, or run "node update" with --address or --consensus-address`,
				"address", own.Address, "listen_address", m.config.ListenAddress, "error", dialErr)
		case isReached && previous != nil:
			m.config.Logger.Info("the registered address is reachable", "address", own.Address)
		}
	}
}

// selectAddressPeers returns one random validator, or host of a common runtime, for each of a few other operators.
func selectAddressPeers(registry *protocol.Registry, own *pb.NodeRegistration) (peers []*pb.NodeRegistration) {
	var candidates []*pb.NodeRegistration
	if own.Validator != nil {
		candidates = registry.ListValidators()
	}
	for _, runtime := range own.Runtimes {
		candidates = append(candidates, registry.ListHosts(runtime)...)
	}
	isSelected := map[string]bool{own.Operator: true}
	for _, index := range rand.Perm(len(candidates)) {
		if candidate := candidates[index]; !isSelected[candidate.Operator] && len(peers) < maxAskedOperators {
			isSelected[candidate.Operator] = true
			peers = append(peers, candidate)
		}
	}
	return peers
}

// askPeers returns false and nil if too few peers answer.
func (m *AddressMonitor) askPeers(ctx context.Context, own *pb.NodeRegistration, peers []*pb.NodeRegistration) (isReached bool, _ *addressFailure) {
	ctx, cancel := context.WithTimeout(ctx, 2*handshakeTimeout)
	defer cancel()
	request := &pb.CheckAddressRequest{Address: own.Address, ConsensusAddress: own.Validator.GetConsensusAddress()}
	responses := make([]*pb.CheckAddressResponse, len(peers))
	var calls sync.WaitGroup
	for index, asked := range peers {
		calls.Go(func() {
			if connection, err := Dial(asked, m.config.Key); err == nil {
				defer closeConnection(connection)
				// A peer that is down, or runs an earlier release, has no vote.
				responses[index], _ = pb.NewAddressServiceClient(connection).CheckAddress(ctx, request)
			}
		})
	}
	calls.Wait()
	responses = slices.DeleteFunc(responses, func(response *pb.CheckAddressResponse) bool { return response == nil })
	isReached = slices.ContainsFunc(responses, (*pb.CheckAddressResponse).GetIsReachable)
	if isReached || len(responses) == 0 || len(responses) < min(minFailureReports, len(peers)) {
		return isReached, nil
	}
	failure := &addressFailure{endpoint: own}
	for _, response := range responses {
		failure.peerRuntimes = append(failure.peerRuntimes, response.ReadyRuntimes...)
	}
	return false, failure
}

func hasSameAddresses(a, b *pb.NodeRegistration) bool {
	return IsSameEndpoint(a, b) && a.GetValidator().GetConsensusAddress() == b.GetValidator().GetConsensusAddress()
}

// checkAddresses requires only a TCP connection of a consensus address, whose handshake is CometBFT's.
func checkAddresses(ctx context.Context, node *pb.NodeRegistration) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	consensusAddress := node.Validator.GetConsensusAddress()
	if err := checkHandshake(ctx, node); err != nil || consensusAddress == "" {
		return err
	}
	connection, err := dialTCP(ctx, consensusAddress)
	if err != nil {
		return fmt.Errorf("consensus_address=%s: %w", consensusAddress, err)
	}
	_ = connection.Close()
	return nil
}

// checkHandshake returns nil if the holder of node's key answers at node's address.
func checkHandshake(ctx context.Context, node *pb.NodeRegistration) error {
	clientCredentials, err := newClientCredentials(node, nil)
	if err != nil {
		return err
	}
	raw, err := dialTCP(ctx, node.Address)
	if err != nil {
		return err
	}
	defer func() { _ = raw.Close() }()
	_, _, err = clientCredentials.ClientHandshake(ctx, node.Address, raw)
	return err
}

type addressService struct {
	pb.UnimplementedAddressServiceServer
	monitor     *AddressMonitor
	getRegistry func() *protocol.Registry
}

// CheckAddress dials only the addresses that the ledger has for the caller, and one at a time for each operator.
func (s addressService) CheckAddress(ctx context.Context, request *pb.CheckAddressRequest) (*pb.CheckAddressResponse, error) {
	key, _ := GetPeerKey(ctx)
	caller, m := s.getRegistry().FindNodeByKey(key).GetRegistration(), s.monitor
	if caller == nil || caller.Address != request.Address || caller.Validator.GetConsensusAddress() != request.ConsensusAddress {
		return nil, status.Errorf(codes.FailedPrecondition, "address=%.256q with consensus_address=%.256q is not registered for the caller",
			request.Address, request.ConsensusAddress)
	}
	if _, isDialing := m.dialing.LoadOrStore(caller.Operator, true); isDialing {
		return nil, status.Errorf(codes.ResourceExhausted, "another check runs for operator=%s", caller.Operator)
	}
	defer m.dialing.Delete(caller.Operator)
	response := &pb.CheckAddressResponse{IsReachable: checkAddresses(ctx, caller) == nil}
	if m.config.ListReadyRuntimes != nil && !m.IsUnreachable() {
		response.ReadyRuntimes = m.config.ListReadyRuntimes()
	}
	return response, nil
}
