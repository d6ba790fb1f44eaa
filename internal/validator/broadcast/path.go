package broadcast

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtstate "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/maren-ledger/maren/protocol"
)

// Options connects a Path to its validator. The functions must be safe for concurrent use.
type Options struct {
	Name        string
	Key         *protocol.PrivateKey
	GetRegistry func() *protocol.Registry
	// AddTransaction receives what another validator passed to RelayTransaction.
	AddTransaction func(transaction []byte) (added bool, err error)
	// HasWork reports whether the next block should not wait. NotifyWork signals a change.
	HasWork func() bool
	// BlockInterval is the least time between the starts of two heights.
	BlockInterval time.Duration
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// Path is one validator's end of the direct links. Call Attach before Run and before
// the registered service starts.
type Path struct {
	Options
	peers        *peerSet
	transactions transactionCache
	pacer        *pacer
	hub          *hub
	duplicates   *duplicateFilter
	steps        *stepTimer
	verified     signatureSet
	catchUpTask  sync.WaitGroup
	isFetching   atomic.Bool
	// nextProposer is the expected proposer of the height after the latest prevote, or nil.
	nextProposer atomic.Pointer[peer]
	// precommitted is the latest round in which this validator precommitted a block.
	precommitted atomic.Pointer[position]
	// collectTimeout bounds the wait for a proposal's transactions, after which gossip must deliver it.
	collectTimeout time.Duration

	chainID   string
	consensus *consensus.State
	executor  *cmtstate.BlockExecutor
	blocks    *store.BlockStore
}

// New returns a Path that is not connected yet.
func New(options Options) *Path {
	path := &Path{Options: options, peers: newPeerSet(options), duplicates: newDuplicateFilter(), steps: newStepTimer(options.Metrics)}
	path.hub = &hub{peers: path.peers, voteCounts: map[votePhase]int{}}
	path.pacer, path.collectTimeout = newPacer(path), fetchTimeout
	path.precommitted.Store(&position{})
	return path
}

// Attach sets the timeouts and the signer of a consensus state that has not started. A signature
// leaves the process as soon as signer returns it, so signer must have made its protection against
// double signing durable by then.
func (p *Path) Attach(state *consensus.State, executor *cmtstate.BlockExecutor, blocks *store.BlockStore, signer types.PrivValidator) {
	p.chainID, p.consensus, p.executor, p.blocks = state.GetState().ChainID, state, executor, blocks
	state.SetPrivValidator(pushingSigner{signer, p})
	state.SetTimeoutTicker(newTicker(p.pacer, consensus.TimeoutTicker.ScheduleTimeout))
}

// Run works until ctx ends. Consensus makes no progress without it.
func (p *Path) Run(ctx context.Context) {
	defer p.peers.close()
	// Run awaits neither task: a failed consensus state blocks its callers for ever.
	go p.pacer.run(ctx)
	p.catchUpTask.Go(func() { p.catchUp(ctx) })
	p.peers.maintainLinks(ctx)
}

// Detach must be called between the end of Run and stopping consensus, which panics if it is stopped
// while it ingests a fetched block.
func (p *Path) Detach() { p.catchUpTask.Wait() }

// NotifyWork makes the Path call HasWork again. It never blocks.
func (p *Path) NotifyWork() { p.pacer.wake() }
