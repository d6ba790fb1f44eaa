package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/rpc"
	"time"

	"github.com/cometbft/cometbft/mempool"

	"github.com/maren-ledger/maren/client"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	// fullBundleBytes is the size at which a bundle is published without further waiting.
	fullBundleBytes       = 256 << 10
	maxQueuedTransactions = 16384
)

// Submission is the request of Service.SubmitTransaction.
type Submission struct {
	Runtime         string
	Body, Signature []byte
}

// Query is the request of Service.ReadRange.
type Query struct {
	Runtime string
	Keys    protocol.KeyRange
	Limit   int
}

// Answer has no proof: the client trusts the validator.
type Answer struct {
	Node    string
	Round   uint64
	Root    []byte
	Index   uint32
	Result  []byte
	Error   string
	Entries []client.Entry
}

// Service is a validator's net/rpc API.
type Service struct {
	nodeName string
	app      *application
	queue    chan *protocol.Transaction
}

func newService(nodeName string, app *application) *Service {
	return &Service{nodeName: nodeName, app: app, queue: make(chan *protocol.Transaction, maxQueuedTransactions)}
}

// SubmitTransaction returns once the transaction has executed or expired.
func (s *Service) SubmitTransaction(submission *Submission, answer *Answer) error {
	r, err := s.app.findRuntime(submission.Runtime)
	if err != nil {
		return err
	}
	transaction, err := chain.DecodeTransaction(r.name, &pb.Signed{Body: submission.Body, Signature: submission.Signature})
	if err != nil {
		return err
	}
	waiter := make(chan Answer, 1)
	r.waiters.Store(transaction.ID, waiter)
	s.queue <- transaction
	select {
	case *answer = <-waiter:
		answer.Node = s.nodeName
		return nil
	case <-time.After(min(protocol.MaxTransactionLifetime, time.Until(time.UnixMilli(transaction.Body.ExpiryUnixMs)))):
		r.waiters.Delete(transaction.ID)
		return fmt.Errorf("transaction_id=%s has no outcome at its expiry", transaction.ID)
	}
}

// ReadRange reads the newest state.
func (s *Service) ReadRange(query *Query, answer *Answer) error {
	r, err := s.app.findRuntime(query.Runtime)
	if err != nil {
		return err
	}
	version := r.store.AcquireLatest()
	defer version.Release()
	root := version.Root()
	*answer = Answer{Node: s.nodeName, Round: version.Number(), Root: root[:]}
	return version.Scan(protocol.EncodeApplicationRange(query.Keys), func(key, value []byte) bool {
		answer.Entries = append(answer.Entries, client.Entry{Key: string(key[1:]), Value: value})
		return len(answer.Entries) < min(query.Limit, protocol.MaxReadRows)
	})
}

// publishBundles spreads the mempool's cost per entry over many transactions, and lets every
// validator verify their signatures in one batch.
func (s *Service) publishBundles(ctx context.Context, pool mempool.Mempool, interval time.Duration) {
	bundle, sizeBytes := &pb.Requests{}, 0
	var deadline <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-deadline:
		case transaction := <-s.queue:
			if deadline == nil {
				deadline = time.After(interval)
			}
			submit := &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction.Signed}}
			bundle.Requests = append(bundle.Requests, &pb.Request{Runtime: transaction.Body.Runtime, Kind: submit})
			if sizeBytes += transaction.BatchBytes(); sizeBytes < fullBundleBytes {
				continue
			}
		}
		if err := pool.CheckTx(protocol.Marshal(bundle), nil, mempool.TxInfo{}); err != nil {
			slog.Warn("mempool refused a bundle", "transaction_count", len(bundle.Requests), "error", err)
		}
		bundle, sizeBytes, deadline = &pb.Requests{}, 0, nil
	}
}

func (s *Service) serveClients(ctx context.Context, address string) error {
	server := rpc.NewServer()
	if err := server.Register(s); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go server.ServeConn(connection)
	}
}
