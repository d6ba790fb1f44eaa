package transport

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	"github.com/maren-ledger/maren/protocol"
)

// linkBurstSeconds lets a whole pipeline of the largest rounds arrive at once.
const linkBurstSeconds = 1

// sourceBudget is shared by all connections and calls of one operator or address.
type sourceBudget struct {
	// work counts the nanoseconds that receiving and decoding cost. No connection is read while it is in debt.
	work *ratelimit.Bucket
	// readTurn orders the connections that wait for work.
	readTurn  *semaphore.Weighted
	decodings *semaphore.Weighted
	// streams bounds the running calls of an operator.
	streams *semaphore.Weighted
	// calls counts the calls of an address. Those of an operator are counted for each method, so that a
	// bulk transfer does not delay consensus.
	calls *ratelimit.Bucket
}

func newSourceBudget(source ratelimit.Source, clientDecodings *semaphore.Weighted) *sourceBudget {
	if source.IsOperator() {
		return &sourceBudget{
			work:     ratelimit.NewBucket(int(protocol.MaxOperatorLinkWork), linkBurstSeconds),
			readTurn: semaphore.NewWeighted(1), decodings: semaphore.NewWeighted(maxOperatorDecodings),
			streams: semaphore.NewWeighted(protocol.MaxOperatorStreams),
		}
	}
	return &sourceBudget{
		work:     ratelimit.NewBucket(int(protocol.MaxAddressLinkWork), linkBurstSeconds),
		readTurn: semaphore.NewWeighted(1), decodings: clientDecodings,
		calls: ratelimit.NewBucket(protocol.MaxAnonymousCallRate, protocol.RateBurstSeconds),
	}
}

func (b *sourceBudget) chargeWork(cost time.Duration) { b.work.Charge(int(cost)) }

func (b *sourceBudget) waitForWork(ctx context.Context) error {
	if !b.work.IsInDebt() {
		return nil
	}
	if err := b.readTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.readTurn.Release(1)
	return b.work.Wait(ctx)
}

// acquireDecoding takes one of decodings while the source is not in debt. It holds none while it waits
// for that, since other sources may need them.
func (b *sourceBudget) acquireDecoding(ctx context.Context) error {
	for {
		if err := b.decodings.Acquire(ctx, 1); err != nil || !b.work.IsInDebt() {
			return err
		}
		b.decodings.Release(1)
		if err := b.waitForWork(ctx); err != nil {
			return err
		}
	}
}

// GetCallerAddress requires the context of a handler of a Server.
func GetCallerAddress(ctx context.Context) ratelimit.Source {
	return GetStreamMeter(ctx).connection.address
}

// methodGate applies the budget of one method.
type methodGate struct {
	methodBudget
	server        *Server
	operatorCalls *ratelimit.RateLimiter
}

func (s *Server) newMethodGate(service, method string) *methodGate {
	name := "/" + service + "/" + method
	budget, found := methodBudgets[name]
	if !found {
		panic(fmt.Sprintf("transport: method=%s has no entry in methodBudgets", name))
	}
	return &methodGate{methodBudget: budget, server: s, operatorCalls: ratelimit.NewRateLimiter(protocol.MaxAnonymousCallRate)}
}

// admittedCall is a running call.
type admittedCall struct {
	gate  *methodGate
	meter *StreamMeter
	// calls is nil if the handler limits its own work.
	calls *ratelimit.Bucket
}

// runCall calls handle unless the caller is refused. An operator above its rate waits instead.
func (g *methodGate) runCall(ctx context.Context, handle func(admittedCall) error) error {
	caller, _ := peer.FromContext(ctx)
	source := g.server.findSource(caller.AuthInfo.(callerInfo).TLSInfo, GetCallerAddress(ctx))
	budget := g.server.sources.Get(source)
	call := admittedCall{gate: g, meter: GetStreamMeter(ctx)}
	if source.IsOperator() {
		if !budget.streams.TryAcquire(1) {
			return status.Errorf(codes.ResourceExhausted, "%s exceeds max_operator_streams=%d", source, protocol.MaxOperatorStreams)
		}
		defer budget.streams.Release(1)
	} else if !g.isPublic {
		key, _ := GetPeerKey(ctx)
		return status.Errorf(codes.PermissionDenied, "node_key=%s is not registered", key)
	}
	switch {
	case g.handlerLimit != "":
	case source.IsOperator():
		call.calls = g.operatorCalls.Get(source)
		if err := call.calls.Wait(ctx); err != nil {
			return err
		}
		call.calls.Charge(1)
	default:
		call.calls = budget.calls
		if !call.calls.TakeToken() {
			return status.Errorf(codes.ResourceExhausted, "%s exceeds max_anonymous_calls_per_second=%d", source, protocol.MaxAnonymousCallRate)
		}
	}
	return handle(call)
}

func (g *methodGate) guardUnaryHandler(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, receive func(any) error, next grpc.UnaryServerInterceptor) (response any, err error) {
		err = g.runCall(ctx, func(call admittedCall) (err error) {
			response, err = handler(service, ctx, func(into any) error { return call.receiveMessage(into, receive) }, next)
			if err == nil {
				call.chargeMessage(response)
			}
			return err
		})
		return response, err
	}
}

func (g *methodGate) guardStreamHandler(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		return g.runCall(stream.Context(), func(call admittedCall) error { return handler(service, guardedStream{stream, call}) })
	}
}

// receiveMessage takes a handler's call for the next message as the end of its work on the previous one.
func (c admittedCall) receiveMessage(into any, receive func(any) error) error {
	c.meter.releaseMessage()
	err := receive(&meteredMessage{message: into.(proto.Message), meter: c.meter, maxBytes: c.gate.maxRequestBytes})
	if err == nil {
		c.chargeMessage(into)
	}
	return err
}

func (c admittedCall) chargeMessage(message any) {
	if c.calls != nil {
		c.calls.Charge(proto.Size(message.(proto.Message)) / protocol.CallUnitBytes)
	}
}

type guardedStream struct {
	grpc.ServerStream
	call admittedCall
}

func (s guardedStream) RecvMsg(into any) error {
	return s.call.receiveMessage(into, s.ServerStream.RecvMsg)
}

// SendMsg counts each message as a call.
func (s guardedStream) SendMsg(message any) error {
	if calls := s.call.calls; calls != nil {
		if err := calls.Wait(s.Context()); err != nil {
			return err
		}
		calls.Charge(1)
		s.call.chargeMessage(message)
	}
	return s.ServerStream.SendMsg(message)
}
