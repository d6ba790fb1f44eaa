package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/config/nodedir"
	"github.com/maren-ledger/maren/internal/governance"
	"github.com/maren-ledger/maren/internal/ledger"
	"github.com/maren-ledger/maren/internal/ledgerclient"
	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// retryDelay keeps the senders, which share the nodes' cores, from spinning on an error.
const retryDelay = 250 * time.Millisecond

// sendFunc floods one connection until a call fails.
type sendFunc func(context.Context, *grpc.ClientConn) error

// startSenders floods each target. The connections come from another loopback address than the honest client's.
func (b *benchmark) startSenders(ctx context.Context, senders *sync.WaitGroup, key *protocol.PrivateKey, send sendFunc) {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}
	for _, target := range b.targets {
		connection := must(transport.Dial(target, key, grpc.WithContextDialer(dial)))
		senders.Go(func() {
			defer func() { _ = connection.Close() }()
			for ctx.Err() == nil {
				if send(ctx, connection) != nil {
					_ = wait.Sleep(ctx, retryDelay)
				}
			}
		})
	}
}

// registerNodes gives the operator as many hosts as it may have. Their address accepts connections and never answers.
func (b *benchmark) registerNodes(ctx context.Context, ledgerClient *ledgerclient.Client, operator string) {
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			connection := must(silent.Accept())
			time.AfterFunc(10*time.Second, func() { _ = connection.Close() })
		}
	}()
	freeCount := protocol.MaxNodesPerOperator
	for _, node := range must(ledgerClient.FetchRegistry(ctx)).Nodes {
		if node.Registration.Operator == operator {
			freeCount--
		}
	}
	var registrations errgroup.Group
	registrations.SetLimit(protocol.MaxPooledChanges)
	for range freeCount {
		key := protocol.GeneratePrivateKey()
		b.nodeKeys = append(b.nodeKeys, key)
		node := &pb.NodeRegistration{
			Name: "flood-" + strings.ToLower(rand.Text()), Operator: operator, Sequence: 1,
			Address: silent.Addr().String(), Runtimes: []string{runtimeName},
		}
		signed := ledger.SignRegistration(b.chain, node, b.home.GetOperatorKey(operator), ledger.NodeKeys{Node: key})
		registrations.Go(func() error { return governance.Register(ctx, ledgerClient, signed) })
	}
	must(0, registrations.Wait())
	fmt.Printf("operator=%s has registered node_count=%d\n", operator, freeCount)
	// The hosts learn the registry from the next proved state.
	time.Sleep(3 * protocol.IdleBlockInterval)
}

// prepareMember registers the nodes, and returns a header of a round that the hosts would accept.
func (b *benchmark) prepareMember(ctx context.Context, operator string) (*pb.RoundHeader, *pb.Committee) {
	ledgerClient := must(ledgerclient.New(b.home.Genesis, ledgerclient.Options{}))
	defer ledgerClient.Close()
	b.registerNodes(ctx, ledgerClient, operator)
	committees := &pb.RuntimeCommittees{}
	must(ledgerClient.ReadRow(ctx, protocol.TableCommittees.Key(runtimeName), committees))
	zero := make([]byte, protocol.HashSize)
	return &pb.RoundHeader{
		Input: &pb.RoundInput{
			Runtime: runtimeName, DescriptorHash: committees.Current.DescriptorHash, Epoch: committees.Current.Epoch,
			Round: b.getRuntimeStatus().Round, ParentHash: zero, BatchHash: zero, TimeUnixMs: time.Now().UnixMilli(),
		},
		Output: &pb.RoundOutput{StateRoot: zero, OutcomesRoot: zero, WriteLogHash: zero},
	}, committees.Current
}

func (b *benchmark) sendInvalidCommitments(ctx context.Context, senders *sync.WaitGroup) {
	send := b.deliverCommitments(b.prepareMember(ctx, b.follower.Operator))
	for _, key := range b.nodeKeys {
		b.startSenders(ctx, senders, key, send)
	}
}

// sendAllPeerMessages divides the member's nodes among the costliest messages and calls.
func (b *benchmark) sendAllPeerMessages(ctx context.Context, senders *sync.WaitGroup) {
	header, committee := b.prepareMember(ctx, b.follower.Operator)
	future := proto.CloneOf(header)
	future.Input.Epoch++
	padding := make([]byte, protocol.MaxValueBytes)
	sendRoundData := deliverMessages(func() *pb.PeerMessage {
		data := &pb.RoundData{Header: b.advanceHeader(future), WriteLog: padding}
		return &pb.PeerMessage{Kind: &pb.PeerMessage_RoundData{RoundData: data}}
	})
	b.startNodes(ctx, senders, b.deliverCommitments(header, committee), sendRoundData)
}

// sendSeatMessages adds a primary's signed proposals and forged votes to the requests of its operator's
// nodes. It omits the messages with a penalty, which would only use up the operator's budget.
func (b *benchmark) sendSeatMessages(ctx context.Context, senders *sync.WaitGroup) {
	header, committee := b.prepareMember(ctx, b.voter.Operator)
	key := must(nodedir.ReadKeys(b.getNodePath(b.voter))).Node
	seat := uint32(slices.IndexFunc(committee.Members, func(member *pb.Member) bool { return member.Node == b.voter.Name }))
	batch := make([]byte, protocol.DefaultBatchBytes)
	batchHash := b.chain.Hash(protocol.DomainBatch, batch)
	header.Input.ProposerSeat = seat
	header.Input.BatchHash = batchHash[:]
	sendProposals := deliverMessages(func() *pb.PeerMessage {
		input := b.advanceHeader(header).Input
		proposal := &pb.Proposal{Input: input, Signature: key.Sign(b.chain.HashInput(input)), Batch: batch}
		return &pb.PeerMessage{Kind: &pb.PeerMessage_Proposal{Proposal: proposal}}
	})
	signature := key.Sign(protocol.Hash{})
	sendVotes := deliverMessages(func() *pb.PeerMessage {
		vote := &pb.Vote{Header: b.advanceHeader(header), Seat: seat, Signature: signature}
		return &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: vote}}
	})
	for range sessionsPerTarget {
		b.startSenders(ctx, senders, key, sendProposals)
		b.startSenders(ctx, senders, key, sendVotes)
	}
	b.startNodes(ctx, senders)
}

// startNodes divides the member's nodes among kinds, forged transactions and the costliest requests.
func (b *benchmark) startNodes(ctx context.Context, senders *sync.WaitGroup, kinds ...sendFunc) {
	forged := b.signRequest("put", "{}").GetSubmit().Transaction
	forged.Signature = b.accountKey.Sign(protocol.Hash{})
	forwarded := &pb.ForwardedTransactions{Transactions: slices.Repeat([]*pb.Signed{forged}, 512)}
	kinds = append(kinds,
		deliverMessages(func() *pb.PeerMessage {
			return &pb.PeerMessage{Kind: &pb.PeerMessage_Transactions{Transactions: forwarded}}
		}),
		deliverMessages(func() *pb.PeerMessage {
			request := &pb.RoundsRequest{FirstRound: 1, RoundCount: protocol.MaxFetchRounds}
			return &pb.PeerMessage{Kind: &pb.PeerMessage_RoundsRequest{RoundsRequest: request}}
		}),
		fetchStoredRounds,
		fetchChunk,
	)
	for index, key := range b.nodeKeys {
		b.startSenders(ctx, senders, key, kinds[index%len(kinds)])
	}
}

// advanceHeader returns a copy of header for a round that is not finalized yet.
func (b *benchmark) advanceHeader(header *pb.RoundHeader) *pb.RoundHeader {
	advanced := proto.CloneOf(header)
	advanced.Input.Round = b.newestRound.Load() + protocol.MaxFetchRounds
	return advanced
}

func (b *benchmark) deliverCommitments(header *pb.RoundHeader, committee *pb.Committee) sendFunc {
	signatures := slices.Repeat(b.accountKey.Sign(protocol.Hash{}), int(committee.Quorum))
	return deliverMessages(func() *pb.PeerMessage {
		commitment := &pb.Commitment{Header: b.advanceHeader(header), SignerSeats: 1<<committee.Quorum - 1, Signatures: signatures}
		return &pb.PeerMessage{Kind: &pb.PeerMessage_Commitment{Commitment: commitment}}
	})
}

// deliverMessages sends 40 messages a second, which gives each target 10,000 from all nodes.
func deliverMessages(buildMessage func() *pb.PeerMessage) sendFunc {
	return func(ctx context.Context, connection *grpc.ClientConn) error {
		stream, err := pb.NewPeerServiceClient(connection).Deliver(ctx)
		for ticks := time.Tick(25 * time.Millisecond); err == nil; <-ticks {
			err = stream.Send(&pb.PeerEnvelope{Runtime: runtimeName, Message: buildMessage()})
		}
		return err
	}
}

func fetchStoredRounds(ctx context.Context, connection *grpc.ClientConn) error {
	request := &pb.StoredRoundsRequest{Runtime: runtimeName, FirstRound: 1, RoundCount: protocol.MaxFetchRounds}
	_, err := pb.NewSyncServiceClient(connection).FetchStoredRounds(ctx, request)
	return err
}

func fetchChunk(ctx context.Context, connection *grpc.ClientConn) error {
	parts, err := pb.NewSyncServiceClient(connection).FetchChunk(ctx, &pb.ChunkRequest{Runtime: runtimeName, MaxBytes: protocol.MaxChunkBytes})
	for err == nil {
		_, err = parts.Recv()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
