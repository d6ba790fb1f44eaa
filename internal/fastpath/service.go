package fastpath

import (
	"context"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// The bounds of one inbound stream.
const (
	maxQueuedTransactions  = 128
	maxIncompleteProposals = 8
)

type service struct {
	pb.UnimplementedConsensusServiceServer
	*Path
}

// RegisterService adds ConsensusService, which answers only registered validators, to server.
func (p *Path) RegisterService(server *grpc.Server) {
	pb.RegisterConsensusServiceServer(server, service{Path: p})
}

func (s service) identifyPeer(ctx context.Context) (*peer, error) {
	key, _ := transport.GetPeerKey(ctx)
	if caller := s.peers.getIndex().byNodeKey[string(key[:])]; caller != nil {
		return caller, nil
	}
	return nil, status.Errorf(codes.PermissionDenied, "node_key=%s is not that of a registered validator", key)
}

func (s service) Push(stream pb.ConsensusService_PushServer) error {
	// A stream ends when its sender exits, which is known several heights before its silence is.
	defer func() {
		if sender, err := s.identifyPeer(stream.Context()); err == nil {
			sender.height.Store(0)
			s.pacer.wake()
		}
	}()
	link := &inboundLink{Path: s.Path, transactionQueue: make(chan []byte, maxQueuedTransactions)}
	link.tasks.SetLimit(1 + maxIncompleteProposals)
	link.startTask(link.addTransactions)
	defer link.close()
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		sender, err := s.identifyPeer(stream.Context())
		if err != nil {
			return err
		}
		for _, message := range batch.Messages {
			if batch.Forward {
				s.hub.forwardMessage(message)
			}
			link.receiveMessage(stream.Context(), sender, message)
		}
	}
}

// inboundLink handles one stream. No vote on it waits for a transaction to be verified or fetched.
type inboundLink struct {
	*Path
	transactionQueue chan []byte
	tasks            errgroup.Group
}

func (l *inboundLink) receiveMessage(ctx context.Context, sender *peer, message *pb.ConsensusMessage) {
	switch kind := message.Kind.(type) {
	case *pb.ConsensusMessage_Vote:
		if l.duplicates.recordMessage(kind.Vote) {
			l.logFailure(l.receiveVote(sender, kind.Vote))
		}
	case *pb.ConsensusMessage_Proposal:
		if l.duplicates.recordMessage(protocol.Marshal(kind.Proposal)) {
			l.startTask(func() { l.logFailure(l.receiveProposal(ctx, sender, kind.Proposal)) })
		}
	case *pb.ConsensusMessage_Transaction:
		if l.duplicates.recordMessage(kind.Transaction) {
			l.transactions.add([][]byte{kind.Transaction})
			l.transactionQueue <- kind.Transaction
		}
	}
}

// startTask drops the task if too many are running.
func (l *inboundLink) startTask(task func()) { l.tasks.TryGo(func() error { task(); return nil }) }

func (l *inboundLink) addTransactions() {
	for transaction := range l.transactionQueue {
		_, err := l.AddTransaction(transaction)
		l.logFailure(err)
	}
}

func (l *inboundLink) logFailure(err error) {
	if err != nil {
		l.Logger.Debug("consensus message dropped", "error", err)
	}
}

func (l *inboundLink) close() {
	close(l.transactionQueue)
	_ = l.tasks.Wait() // No task returns an error.
}

// recordVoteHeight lets a hub neither lower another validator's height nor raise it for long.
func (p *Path) recordVoteHeight(sender *peer, vote *types.Vote) {
	if voter := p.peers.getIndex().byAddress[string(vote.ValidatorAddress)]; voter == sender {
		voter.height.Store(vote.Height)
	} else if voter != nil {
		voter.height.Store(max(voter.height.Load(), min(vote.Height, p.pacer.getPosition().height+2)))
	}
}

func (p *Path) receiveVote(sender *peer, encoded []byte) error {
	var decoded cmtproto.Vote
	if err := decoded.Unmarshal(encoded); err != nil {
		return err
	}
	vote, err := types.VoteFromProto(&decoded)
	if err != nil {
		return err
	}
	if err := vote.ValidateBasic(); err != nil {
		return err
	}
	p.recordVoteHeight(sender, vote)
	// After a quorum of prevotes, the remaining third would only cost signature checks.
	if vote.Type == cmtproto.PrecommitType || *p.precommitted.Load() != (position{vote.Height, vote.Round}) {
		// Consensus keeps the votes of later rounds itself.
		p.deliverAt(sender, position{height: vote.Height}, len(encoded), func() { p.deliverVote(sender, vote) })
	}
	return nil
}

func (p *Path) deliverVote(sender *peer, vote *types.Vote) {
	_, _ = p.consensus.AddVote(vote, p2p.ID(sender.name)) // It only queues.
}

func (s service) FetchTransactions(ctx context.Context, request *pb.FetchTransactionsRequest) (*pb.LedgerSubmission, error) {
	if _, err := s.identifyPeer(ctx); err != nil {
		return nil, err
	}
	transactions, _ := s.transactions.find(request.TransactionIds)
	return &pb.LedgerSubmission{Transactions: transactions}, nil
}
