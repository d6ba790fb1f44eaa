package validator

import (
	"context"
	"errors"
	"testing"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/validator/broadcast"
)

// mockReactor stops as the consensus reactor does: after the block that is being applied.
type mockReactor struct {
	p2p.BaseReactor
	applyBlock func()
}

func (r *mockReactor) OnStop() { r.applyBlock() }

func TestFailedWriteDuringShutdownEndsTheValidator(t *testing.T) {
	_, stop := context.WithCancelCause(t.Context())
	stop(context.Canceled)
	peers := p2p.NewSwitch(config.DefaultP2PConfig(), p2p.NewMultiplexTransport(p2p.DefaultNodeInfo{}, p2p.NodeKey{}, conn.DefaultMConnConfig()))
	v := &validator{stop: stop, blockFailures: make(chan error, 1), fastPath: &broadcast.Path{}, consensus: &consensusEngine{peers: peers}}
	errDiskFull := errors.New("disk is full")
	reactor := &mockReactor{applyBlock: func() { _ = (&application{validator: v}).stopOnError(errDiskFull) }}
	reactor.BaseReactor = *p2p.NewBaseReactor("consensus", reactor)
	peers.AddReactor("consensus", reactor)
	require.NoError(t, peers.Start())

	require.ErrorIs(t, v.closeConsensus(), errDiskFull)
}
