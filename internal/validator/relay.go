package validator

import (
	"context"
	"sync"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const relayQueueBytes = 4 * protocol.MaxLedgerTransactionBytes

// relay sends transactions straight to all other validators. Each receives one copy after one hop,
// and verifies it before any proposal holds it.
type relay struct {
	name        string
	getRegistry func() *protocol.Registry
	connections *transport.Connections

	mutex sync.Mutex
	// senders has an entry for each other validator of registry.
	registry *protocol.Registry
	senders  map[string]*transport.Sender[pb.LedgerSubmission]
}

func newRelay(name string, key *protocol.PrivateKey, getRegistry func() *protocol.Registry) *relay {
	return &relay{name: name, getRegistry: getRegistry, connections: transport.NewConnections(key, getRegistry), senders: map[string]*transport.Sender[pb.LedgerSubmission]{}}
}

// broadcastTransaction never waits for the network, and may lose the transaction.
func (r *relay) broadcastTransaction(transaction []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if registry := r.getRegistry(); registry != r.registry {
		r.applyRegistry(registry)
	}
	submission := &pb.LedgerSubmission{Transactions: [][]byte{transaction}}
	for _, sender := range r.senders {
		sender.Send(submission)
	}
}

func (r *relay) applyRegistry(registry *protocol.Registry) {
	r.registry = registry
	for name, sender := range r.senders {
		if registry.Nodes[name].GetRegistration().GetValidator() == nil {
			sender.Close()
			delete(r.senders, name)
		}
	}
	for _, node := range registry.ListValidators() {
		if node.Name == r.name || r.senders[node.Name] != nil {
			continue
		}
		r.senders[node.Name] = transport.NewSender(relayQueueBytes, func(ctx context.Context) (pb.LedgerService_SubmitClient, error) {
			connection, err := r.connections.Get(node.Name)
			if err != nil {
				return nil, err
			}
			return pb.NewLedgerServiceClient(connection).Submit(ctx)
		})
	}
}

// close must follow the last broadcast.
func (r *relay) close() {
	r.applyRegistry(&protocol.Registry{})
	r.connections.Close()
}
