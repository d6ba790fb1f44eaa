package broadcast

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// MinBlockInterval keeps validators on a fast network from spending their machines on tiny blocks.
const MinBlockInterval = 40 * time.Millisecond

// Consensus interprets the messages that a Path carries. Its methods are called concurrently.
type Consensus interface {
	// GetPosition returns height 0 until consensus has started.
	GetPosition() Position
	// DeriveAddress returns the identifier by which votes name the holder of a consensus key.
	DeriveAddress(consensusKey []byte) string
	// DecodePhase does not verify the vote.
	DecodePhase(vote []byte) (Phase, error)
	ReceiveVotes(sender *Peer, votes [][]byte)
	ReceiveProposal(ctx context.Context, sender *Peer, proposal *pb.CompactProposal) error
	// RecomputeTimeout signals that the result of Peer.IsSilent or Path.IsFetching has changed.
	RecomputeTimeout()

	GetCommittedHeight() int64
	LoadCommittedBlock(height int64) (*pb.CommittedBlock, error)
	// IngestBlock verifies and applies the block after GetCommittedHeight.
	IngestBlock(block *pb.CommittedBlock) error
}

// Options connects a Path to its validator. The functions must be safe for concurrent use.
type Options struct {
	Name        string
	Network     Network
	GetRegistry func() *protocol.Registry
	// AddTransaction receives what another validator passed to RelayTransaction.
	AddTransaction func(transaction []byte) (added bool, err error)
	Logger         *slog.Logger
}

// Path is one validator's end of the direct links.
type Path struct {
	options      Options
	consensus    Consensus
	peers        *peerSet
	transactions transactionCache
	hub          *hub
	duplicates   *duplicateFilter
	isFetching   atomic.Bool
	targetHeight atomic.Int64
	nextProposer atomic.Pointer[Peer]
}

// New returns a Path that is not connected yet.
func New(options Options, consensus Consensus) *Path {
	peers := &peerSet{options: options, deriveAddress: consensus.DeriveAddress, current: &peerIndex{}}
	return &Path{
		options: options, consensus: consensus, peers: peers, duplicates: newDuplicateFilter(),
		hub: &hub{peers: peers, decodePhase: consensus.DecodePhase, voteCounts: map[Phase]int{}},
	}
}

// Run maintains the links and fetches missing blocks until ctx ends.
func (p *Path) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { p.catchUp(ctx) })
	p.peers.maintainLinks(ctx)
	tasks.Wait()
}

// Close closes the links.
func (p *Path) Close() { p.peers.close() }

// FindPeer returns the registered validator with a result of Consensus.DeriveAddress, and its
// consensus key. Both are nil if there is none. The peer may be this validator.
func (p *Path) FindPeer(address []byte) (peer *Peer, consensusKey []byte) {
	index := p.peers.getIndex()
	return index.byAddress[string(address)], index.consensusKeys[string(address)]
}

// RecordMessage reports false for most second copies of a message.
func (p *Path) RecordMessage(message *pb.ConsensusMessage) (isNew bool) {
	return p.duplicates.recordMessage(protocol.Marshal(message))
}
