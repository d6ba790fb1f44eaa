package main

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"sync"
	"time"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/testing/load/trace"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	lifetime = 2 * time.Minute
	// keyInterval gives the share of transactions with an idempotency key in the reference load.
	keyInterval = 4
)

// signTrace returns the first maxCount timed transactions of the trace.
func signTrace(opened *home.Home, maxCount int) (runtimeName string, signed []*pb.Signed) {
	reader := must(trace.Open(*tracePath))
	defer reader.Close()
	keys := map[string]*protocol.PrivateKey{}
	for _, account := range reader.Header.Accounts {
		keys[account.Name] = opened.GetAccountKey(account.Name)
	}
	var requests []*trace.Request
	for request, err := range reader.ReadRequests(trace.Shard{}) {
		if must(request, err).Read == nil && request.Phase == trace.PhaseTimed {
			requests = append(requests, request)
		}
		if len(requests) == maxCount {
			break
		}
	}
	chain, startTime := protocol.NewChain(opened.Genesis.ChainId), time.Now()
	signed = make([]*pb.Signed, len(requests))
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for firstIndex := range workerCount {
		workers.Go(func() {
			for index := firstIndex; index < len(requests); index += workerCount {
				body := buildBody(requests[index], index, keys, startTime)
				signed[index] = chain.SignMessage(keys[requests[index].Account], protocol.SelectTransactionDomain(body), body)
			}
		})
	}
	workers.Wait()
	return requests[0].Runtime, signed
}

// buildBody gives a request the fields that the load generator does.
func buildBody(request *trace.Request, index int, keys map[string]*protocol.PrivateKey, startTime time.Time) *pb.TransactionBody {
	random := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	signedUnixMs := startTime.UnixMilli() + request.AtUs/1000
	body := &pb.TransactionBody{
		Runtime: request.Runtime, Account: keys[request.Account].PublicBytes(), Method: request.Method,
		Args: must(trace.ExpandArgs(request.Args)), Nonce: random[:protocol.NonceSize], ExpiryUnixMs: signedUnixMs + lifetime.Milliseconds(),
	}
	if request.Target != "" {
		body.Target = keys[request.Target].PublicBytes()
	}
	if index%keyInterval == 0 {
		keyHash := sha256.Sum256(random[:])
		body.IdempotencyKey = &pb.IdempotencyKey{KeyHash: keyHash[:], CallHash: random[:], FirstAttemptUnixMs: signedUnixMs}
	}
	return body
}
