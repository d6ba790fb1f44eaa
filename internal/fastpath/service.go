package fastpath

import (
	"context"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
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
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		sender, err := s.identifyPeer(stream.Context())
		if err != nil {
			return err
		}
		switch kind := message.Kind.(type) {
		case *pb.ConsensusMessage_Vote:
			err = s.receiveVote(sender, kind.Vote)
		case *pb.ConsensusMessage_Proposal:
			err = s.receiveProposal(stream.Context(), sender, kind.Proposal)
		case *pb.ConsensusMessage_Transaction:
			s.transactions.add([][]byte{kind.Transaction})
			_, err = s.AddTransaction(kind.Transaction)
		}
		if err != nil {
			s.Logger.Debug("consensus message dropped", "sender", sender.name, "error", err)
		}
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
	sender.height.Store(vote.Height)
	// After a quorum of prevotes, the remaining third would only cost signature checks.
	if vote.Type == cmtproto.PrecommitType || *p.precommitted.Load() != (position{vote.Height, vote.Round}) {
		// Consensus keeps the votes of later rounds itself.
		p.deliverAt(sender, position{height: vote.Height}, func() { p.deliverVote(sender, vote) })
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
