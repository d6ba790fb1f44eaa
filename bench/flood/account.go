package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	sessionsPerTarget = 8
	messageRequests   = 256
)

// startSessions keeps one message of requests unanswered on each session.
func (b *benchmark) startSessions(ctx context.Context, senders *sync.WaitGroup, buildRequests func(node string) []*pb.Request) {
	for range sessionsPerTarget {
		b.startSenders(ctx, senders, nil, func(ctx context.Context, connection *grpc.ClientConn) error {
			isTarget := func(node *pb.NodeRegistration) bool { return strings.HasSuffix(connection.Target(), node.Address) }
			node := b.targets[slices.IndexFunc(b.targets, isTarget)].Name
			session, err := pb.NewRuntimeServiceClient(connection).Session(ctx)
			for err == nil {
				err = exchangeRequests(session, buildRequests(node))
			}
			return err
		})
	}
}

func exchangeRequests(session pb.RuntimeService_SessionClient, requests []*pb.Request) error {
	if err := session.Send(&pb.Requests{Requests: requests}); err != nil {
		return err
	}
	for answeredCount := 0; answeredCount < len(requests); {
		message, err := session.Recv()
		if err != nil {
			return err
		}
		answeredCount += len(message.Responses)
	}
	return nil
}

func (b *benchmark) signPut(key string, isLargest bool) *pb.Request {
	arguments := fmt.Sprintf(`{"key":%q,"value":1}`, key)
	if isLargest {
		const overheadBytes = 1024
		arguments = fmt.Sprintf(`{"key":%q,"value":"%s"}`, key, strings.Repeat("x", protocol.MaxTransactionBytes-overheadBytes))
	}
	transaction := must(b.client.SignTransaction(b.accountKey, client.Call{Runtime: runtimeName, Method: "put", Args: []byte(arguments)}))
	return &pb.Request{Runtime: runtimeName, Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction.Signed}}}
}

func (b *benchmark) sendLargestTransactions(ctx context.Context, senders *sync.WaitGroup) {
	b.startSessions(ctx, senders, func(node string) []*pb.Request { return []*pb.Request{b.signPut(node, true)} })
}

func (b *benchmark) sendRepetitions(ctx context.Context, senders *sync.WaitGroup) {
	requests := slices.Repeat([]*pb.Request{b.signPut("repeated", false)}, messageRequests)
	b.startSessions(ctx, senders, func(string) []*pb.Request { return requests })
}

// sendQueries asks for the largest pages and for unknown receipts.
func (b *benchmark) sendQueries(ctx context.Context, senders *sync.WaitGroup) {
	b.startSessions(ctx, senders, func(node string) []*pb.Request {
		credential := b.chain.SignMessage(b.accountKey, protocol.DomainCredential, &pb.Credential{
			Account: b.accountKey.PublicBytes(), Runtime: runtimeName, Node: node, ExpiryUnixMs: time.Now().Add(time.Minute).UnixMilli(),
		})
		read := &pb.ReadRequest{Credential: credential, Limit: protocol.MaxReadRows}
		receipt := &pb.ReceiptRequest{Credential: credential, TransactionId: make([]byte, protocol.HashSize)}
		return slices.Repeat([]*pb.Request{
			{Runtime: runtimeName, Kind: &pb.Request_Read{Read: read}},
			{Runtime: runtimeName, Kind: &pb.Request_Receipt{Receipt: receipt}},
		}, messageRequests/2)
	})
}
