package peers

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/maren-ledger/maren/internal/compute/engines"
	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

const peerQueueBytes = 3 * protocol.MaxPeerMessageBytes

// urgentQueueBytes holds the largest alert.
const urgentQueueBytes = 2 * protocol.MaxTransactionBytes

// streamIdleTimeout lets a receiver hold only the streams of the seats that write to it. Opening a stream takes no
// round trip, and a connection without one needs no pings.
const streamIdleTimeout = 15 * time.Second

// Links holds the streams of all of a node's runtimes. It is safe for concurrent use.
//
// A receiver handles a stream's messages in order, so an overloaded runtime delays the others of its link. Runtimes
// therefore share a link only once protocol.MaxPeerLinks to that peer exist. gRPC coalesces the writes of all links.
type Links struct {
	ledger        engines.Ledger
	connections   *transport.Connections
	logger        *slog.Logger
	limitWarnings rate.Sometimes

	// mutex guards byPeer and each link's runtimes.
	mutex  sync.RWMutex
	byPeer map[string][]*link
}

// link is a pair of streams to one peer, each of which opens with its first message.
type link struct {
	peer   string
	sender *transport.Sender[pb.PeerEnvelope]
	// urgentSender carries heartbeats and alerts on a stream of their own, so that no backlog is ahead of them.
	urgentSender *transport.Sender[pb.PeerEnvelope]
	// runtimes holds those that use the link, and whose data the peer may therefore receive.
	runtimes map[string]bool
}

// NewLinks returns Links that hold nothing once every Set that uses them is closed.
func NewLinks(ledger engines.Ledger, connections *transport.Connections, logger *slog.Logger) *Links {
	return &Links{
		ledger: ledger, connections: connections, logger: logger, limitWarnings: rate.Sometimes{Interval: time.Minute},
		byPeer: map[string][]*link{},
	}
}

// acquireLink requires that the runtime holds no link to the peer.
func (l *Links) acquireLink(peer, runtime string) *link {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.byPeer[peer]) < protocol.MaxPeerLinks {
		l.byPeer[peer] = append(l.byPeer[peer], l.newLink(peer))
	}
	acquired := slices.MinFunc(l.byPeer[peer], func(a, b *link) int { return cmp.Compare(len(a.runtimes), len(b.runtimes)) })
	acquired.runtimes[runtime] = true
	return acquired
}

// releaseLink reports whether the caller must pass the link to closeLinks. Either way, the runtime's queued messages
// are dropped.
func (l *Links) releaseLink(released *link, runtime string) (isUnused bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(released.runtimes, runtime)
	if len(released.runtimes) > 0 {
		return false
	}
	l.byPeer[released.peer] = slices.DeleteFunc(l.byPeer[released.peer], func(other *link) bool { return other == released })
	if len(l.byPeer[released.peer]) == 0 {
		delete(l.byPeer, released.peer)
	}
	return true
}

// closeLinks waits for the links' streams. Under a mutex, that would delay Set.Send.
func closeLinks(unusedLinks []*link) {
	for _, unused := range unusedLinks {
		unused.sender.Close()
		unused.urgentSender.Close()
	}
}

func (l *Links) newLink(peer string) *link {
	added := &link{peer: peer, runtimes: map[string]bool{}}
	hasRuntime := func(runtime string) bool {
		l.mutex.RLock()
		defer l.mutex.RUnlock()
		return added.runtimes[runtime]
	}
	openStream := func(ctx context.Context) (pb.PeerService_DeliverClient, error) {
		connection, err := l.connections.Get(peer)
		if err != nil {
			return nil, err
		}
		stream, err := pb.NewPeerServiceClient(connection).Deliver(ctx, grpc.OnFinish(func(err error) { l.warnOfStreamLimit(peer, err) }))
		if err != nil {
			l.warnOfStreamLimit(peer, err)
			return nil, err
		}
		return filteredStream{stream, NewVersionFilter(stream.Context(), l.ledger), hasRuntime}, nil
	}
	added.sender = transport.NewSender(peerQueueBytes, openStream)
	added.urgentSender = transport.NewSender(urgentQueueBytes, openStream)
	added.sender.SetIdleTimeout(streamIdleTimeout)
	added.urgentSender.SetIdleTimeout(streamIdleTimeout)
	return added
}

// warnOfStreamLimit takes the error with which a stream has ended, or has failed to open.
func (l *Links) warnOfStreamLimit(peer string, err error) {
	if status.Code(err) == codes.ResourceExhausted {
		l.limitWarnings.Do(func() { l.logger.Warn("stream limit reached", "peer", peer, "error", err) })
	}
}

func (l *link) selectSender(message *pb.PeerMessage) *transport.Sender[pb.PeerEnvelope] {
	if message.GetHeartbeat() != nil || round.IsAlert(message) {
		return l.urgentSender
	}
	return l.sender
}
