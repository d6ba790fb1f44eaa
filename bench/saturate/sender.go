package main

import (
	"context"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/config/home"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const (
	sessionCount       = 4
	maxMessageRequests = 512
	sendInterval       = 4 * time.Millisecond
)

// sender sends each transaction once. Its times count from startTime.
type sender struct {
	runtimeName  string
	transactions []*pb.Signed
	sessions     []pb.RuntimeService_SessionClient
	startTime    time.Time

	sentAt                    []time.Duration
	answeredAt                []atomic.Int64
	answerCount, refusalCount atomic.Int64
}

func newSender(opened *home.Home, nodeName, runtimeName string, transactions []*pb.Signed) *sender {
	registration := must(protocol.NewGenesisRegistry(opened.Genesis)).Nodes[nodeName].Registration
	if !must(netip.ParseAddrPort(registration.Address)).Addr().IsLoopback() {
		panic("node=" + nodeName + " is not on a loopback address")
	}
	runtime.GC()
	s := &sender{runtimeName: runtimeName, transactions: transactions, startTime: time.Now(), answeredAt: make([]atomic.Int64, len(transactions))}
	for range sessionCount {
		session := must(pb.NewRuntimeServiceClient(must(transport.Dial(registration, nil))).Session(context.Background()))
		s.sessions = append(s.sessions, session)
		go s.receiveResponses(session)
	}
	return s
}

func (s *sender) getElapsedTime() time.Duration { return time.Since(s.startTime) }

func (s *sender) receiveResponses(session pb.RuntimeService_SessionClient) {
	for message, err := session.Recv(); err == nil; message, err = session.Recv() {
		now := int64(s.getElapsedTime())
		for _, response := range message.Responses {
			if response.GetOutcome() != nil {
				s.answeredAt[response.Id].Store(now)
			} else if s.refusalCount.Add(1) == 1 {
				fmt.Println("first refusal:", response.GetRefusal())
			}
		}
		s.answerCount.Add(int64(len(message.Responses)))
	}
}

// sendUntil returns early if no transaction remains.
func (s *sender) sendUntil(endTime time.Duration) {
	for messageIndex := 0; len(s.sentAt) < len(s.transactions) && s.getElapsedTime() < endTime; messageIndex++ {
		now := s.getElapsedTime()
		endIndex := min(len(s.transactions), int(now.Seconds()**maxRate), int(s.answerCount.Load())+*windowSize, len(s.sentAt)+maxMessageRequests)
		message := &pb.Requests{}
		for index := len(s.sentAt); index < endIndex; index++ {
			submit := &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: s.transactions[index], ProveExpiry: true}}
			message.Requests = append(message.Requests, &pb.Request{Id: uint64(index), Runtime: s.runtimeName, Kind: submit})
			s.sentAt = append(s.sentAt, now)
		}
		if len(message.Requests) > 0 {
			must(0, s.sessions[messageIndex%sessionCount].Send(message))
		}
		if len(message.Requests) < maxMessageRequests {
			time.Sleep(sendInterval)
		}
	}
}

// listLatencies returns those of the receipts that arrived between two times, in ascending order.
func (s *sender) listLatencies(start, end time.Duration) (latencies []time.Duration) {
	for index, sentAt := range s.sentAt {
		if answeredAt := time.Duration(s.answeredAt[index].Load()); answeredAt > start && answeredAt <= end {
			latencies = append(latencies, answeredAt-sentAt)
		}
	}
	slices.Sort(latencies)
	return latencies
}
