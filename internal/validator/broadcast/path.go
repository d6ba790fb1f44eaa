package broadcast

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// Consensus interprets the messages that a Path carries. Its methods are called concurrently.
type Consensus interface {
	// GetPosition returns height 0 until consensus has started.
	GetPosition() Position
	// DeriveAddress returns the identifier by which votes name the holder of a consensus key.
	DeriveAddress(consensusKey []byte) string
	// DecodePhase does not verify the vote.
	DecodePhase(vote []byte) (Phase, error)
	ReceiveVotes(votes []ReceivedVote)
	ReceiveProposal(ctx context.Context, sender *Peer, proposal *pb.CompactProposal) error
	// RecomputeTimeout signals that the result of Peer.IsSilent or Path.IsFetching has changed.
	RecomputeTimeout()

	GetCommittedHeight() int64
	LoadCommittedBlock(height int64) (*pb.CommittedBlock, error)
	// IngestBlock verifies and applies the block after GetCommittedHeight.
	IngestBlock(block *pb.CommittedBlock) error
}

// ReceivedVote is an unverified vote. Its sender may be a hub instead of the voter.
type ReceivedVote struct {
	Sender  *Peer
	Encoded []byte
}

// Options connects a Path to its validator. The functions must be safe for concurrent use.
type Options struct {
	Name        string
	Network     Network
	GetRegistry func() *protocol.Registry
	// GetPreferredInterval returns the block interval to announce. It may be nil. Only Run calls it.
	GetPreferredInterval func() time.Duration
	// AddTransactions receives what other validators passed to RelayTransaction.
	AddTransactions func(transactions ...[]byte) (anyAdded bool, err error)
	Logger          *slog.Logger
}

// Path is one validator's end of the direct links.
type Path struct {
	options      Options
	consensus    Consensus
	peers        *peerSet
	transactions transactionCache
	hub          *hub
	duplicates   *duplicateFilter
	// laterVotes signals a vote above the height of this validator.
	laterVotes   chan struct{}
	isFetching   atomic.Bool
	targetHeight atomic.Int64
	nextProposer atomic.Pointer[Peer]
	announcement intervalAnnouncement
}

// New returns a Path that is not connected yet.
func New(options Options, consensus Consensus) *Path {
	peers := &peerSet{options: options, deriveAddress: consensus.DeriveAddress, current: &peerIndex{}}
	p := &Path{options: options, consensus: consensus, peers: peers, duplicates: newDuplicateFilter()}
	p.laterVotes = make(chan struct{}, 1)
	p.hub = &hub{
		peers: peers, transactions: &p.transactions, consensus: consensus, voteCounts: map[Phase]int{},
		ownBatches: make(chan []ReceivedVote, maxOwnBatches),
	}
	return p
}

// Run maintains the links and fetches missing blocks until ctx ends.
func (p *Path) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { p.catchUp(ctx) })
	tasks.Go(func() { p.receiveOwnBatches(ctx) })
	p.maintainLinks(ctx)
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

// RecordProposal reports false for most second copies of a proposal.
func (p *Path) RecordProposal(proposal *pb.CompactProposal) (isNew bool) {
	return p.duplicates.recordMessage(kindProposal, proposal.Proposal)
}

// HasRecordedProposal reports whether RecordProposal has lately got a proposal for the same block and round.
func (p *Path) HasRecordedProposal(proposal *pb.CompactProposal) bool {
	return p.duplicates.containsMessage(kindProposal, proposal.Proposal)
}

func (p *Path) receiveVotes(votes []ReceivedVote) {
	votes = slices.DeleteFunc(votes, func(vote ReceivedVote) bool {
		isNew := p.duplicates.recordMessage(kindVote, vote.Encoded)
		return !isNew
	})
	if len(votes) > 0 {
		p.consensus.ReceiveVotes(votes)
	}
}
