package broadcast

import (
	"context"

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

// decodedMessageBytes is the memory of a ConsensusMessage beyond its encoding, which may be two bytes.
const decodedMessageBytes = 128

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
	link := &inboundLink{Path: s.Path, smallTransactions: make(chan []byte, maxQueuedTransactions), largeTransactions: make(chan []byte, maxQueuedTransactions)}
	link.tasks.SetLimit(2 + maxIncompleteProposals)
	link.startTask(func() { link.addTransactions(link.smallTransactions) })
	link.startTask(func() { link.addTransactions(link.largeTransactions) })
	defer link.close()
	meter := transport.GetStreamMeter(stream.Context())
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		decodedBytes := len(batch.Messages) * decodedMessageBytes
		meter.AddBytes(decodedBytes)
		sender, err := s.identifyPeer(stream.Context())
		if err == nil {
			err = sender.throttle.waitForBatch(stream.Context(), batch)
		}
		if err != nil {
			return err
		}
		link.receiveBatch(stream.Context(), sender, batch)
		meter.AddBytes(-decodedBytes)
	}
}

// inboundLink handles one stream. No vote on it waits for a transaction to be verified or fetched.
type inboundLink struct {
	*Path
	smallTransactions, largeTransactions chan []byte
	tasks                                errgroup.Group
}

func (l *inboundLink) receiveBatch(ctx context.Context, sender *peer, batch *pb.ConsensusBatch) {
	var votes []*types.Vote
	for _, message := range batch.Messages {
		if batch.Forward {
			l.hub.forwardMessage(message)
		}
		if message.GetProposal() == nil && !l.duplicates.recordMessage(protocol.Marshal(message)) {
			continue
		}
		switch kind := message.Kind.(type) {
		case *pb.ConsensusMessage_Vote:
			vote, err := decodeVote(kind.Vote)
			if l.logFailure(err); err == nil {
				votes = append(votes, vote)
			}
		case *pb.ConsensusMessage_Proposal:
			l.startTask(func() { l.logFailure(l.receiveProposal(ctx, sender, kind.Proposal)) })
		case *pb.ConsensusMessage_Transaction:
			l.transactions.add([][]byte{kind.Transaction})
			l.selectQueue(kind.Transaction) <- kind.Transaction
		}
	}
	l.receiveVotes(sender, votes)
}

// startTask drops the task if too many are running.
func (l *inboundLink) startTask(task func()) { l.tasks.TryGo(func() error { task(); return nil }) }

func (l *inboundLink) selectQueue(transaction []byte) chan<- []byte {
	if len(transaction) > maxSmallTransactionBytes {
		return l.largeTransactions
	}
	return l.smallTransactions
}

func (l *inboundLink) addTransactions(queue <-chan []byte) {
	for transaction := range queue {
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
	close(l.smallTransactions)
	close(l.largeTransactions)
	_ = l.tasks.Wait() // No task returns an error.
}

func (s service) FetchTransactions(ctx context.Context, request *pb.FetchTransactionsRequest) (*pb.LedgerSubmission, error) {
	if _, err := s.identifyPeer(ctx); err != nil {
		return nil, err
	}
	transactions, _ := s.transactions.find(request.TransactionIds)
	return &pb.LedgerSubmission{Transactions: transactions}, nil
}

func (s service) FetchBlocks(request *pb.FetchBlocksRequest, stream pb.ConsensusService_FetchBlocksServer) error {
	_, err := s.identifyPeer(stream.Context())
	for height := request.FirstHeight; err == nil && height <= s.blocks.Height(); height++ {
		var committed *pb.CommittedBlock
		if committed, err = s.loadCommittedBlock(height); err == nil {
			err = stream.Send(committed)
		}
	}
	return err
}

func (p *Path) loadCommittedBlock(height int64) (committed *pb.CommittedBlock, err error) {
	meta, commit := p.blocks.LoadBlockMeta(height), p.blocks.LoadSeenCommit(height)
	if meta == nil || commit == nil {
		return nil, status.Errorf(codes.NotFound, "block store lacks height=%d", height)
	}
	committed = &pb.CommittedBlock{}
	for index := range int(meta.BlockID.PartSetHeader.Total) {
		if part := p.blocks.LoadBlockPart(height, index); part != nil {
			committed.Block = append(committed.Block, part.Bytes...)
		}
	}
	committed.Commit, err = commit.ToProto().Marshal()
	return committed, err
}
