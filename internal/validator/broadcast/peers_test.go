package broadcast

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/protocol"
)

func TestLinkFollowsAValidatorWhoseOldProcessKeepsRunning(t *testing.T) {
	validators, moved := createValidators(t, 4), createValidators(t, 4)[1]
	startValidators(t, append(validators, moved)...)
	var registry atomic.Pointer[protocol.Registry]
	options := validators[0].path.options
	registry.Store(options.GetRegistry())
	connections := transport.NewConnections(validators[0].key, registry.Load)
	defer connections.Close()
	options.Network, options.GetRegistry = NewNetwork(connections), registry.Load
	path := New(options, &mockConsensus{})
	defer path.Close()
	path.RelayTransaction([]byte("before"))
	for _, v := range validators[1:] {
		<-v.relayed
	}

	registry.Store(moved.path.options.GetRegistry())
	for timeout := time.After(20 * time.Second); ; {
		path.RelayTransaction([]byte("after"))
		select {
		case <-moved.relayed:
			return
		case <-time.After(2 * time.Second):
		case <-timeout:
			t.Fatal("no transaction reached the new address")
		}
	}
}
