package fastpath

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/store"

	"github.com/maren-ledger/maren/protocol"
)

// Options connects a Path to its validator. The functions must be safe for concurrent use.
type Options struct {
	Name        string
	Key         *protocol.PrivateKey
	GetRegistry func() *protocol.Registry
	// AddTransactions receives what another validator passed to RelayTransactions.
	AddTransactions func(transactions [][]byte)
	// HasWork reports whether the next block should not wait. NotifyWork signals a change.
	HasWork func() bool
	Logger  *slog.Logger
}

// Path is one validator's end of the direct links. Call New, build the CometBFT node with
// WrapSigner, call Attach, and only then start the node, Run and the registered service.
type Path struct {
	Options
	peers        *peerSet
	transactions transactionCache
	pacer        *pacer
	// precommitted is the latest round in which this validator precommitted a block.
	precommitted atomic.Pointer[position]

	consensus *consensus.State
	blocks    *store.BlockStore
}

// New returns a Path that is not connected yet.
func New(options Options) *Path {
	path := &Path{Options: options, peers: newPeerSet(options)}
	path.pacer = newPacer(path)
	path.precommitted.Store(&position{})
	return path
}

// Attach takes over the timeouts of a node that has not started.
func (p *Path) Attach(comet *node.Node) error {
	environment, err := comet.ConfigureRPC()
	if err != nil {
		return fmt.Errorf("attach to consensus: %w", err)
	}
	p.consensus, p.blocks = environment.ConsensusState.(*consensus.State), comet.BlockStore()
	p.consensus.SetTimeoutTicker(newTicker(p.pacer, consensus.TimeoutTicker.ScheduleTimeout))
	return nil
}

// Run works until ctx ends. Consensus makes no progress without it.
func (p *Path) Run(ctx context.Context) {
	defer p.peers.close()
	// Neither task is awaited: a stopped consensus state blocks its callers for ever.
	go p.pacer.run(ctx)
	go p.catchUp(ctx)
	<-ctx.Done()
}

// NotifyWork makes the Path call HasWork again. It never blocks.
func (p *Path) NotifyWork() { p.pacer.wake() }
