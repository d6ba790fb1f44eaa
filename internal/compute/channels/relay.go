package channels

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/compute/round"
	"github.com/maren-ledger/maren/internal/wait"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
	"github.com/maren-ledger/maren/verify"
)

const (
	// streamsPerPeer streams to different operators keep one slow, dead or lying host from delaying a message.
	streamsPerPeer = 2
	// silenceTimeout ends a call whose host sends nothing.
	silenceTimeout = 2 * maxDeliveryInterval
	// maxServedAge is the age of a delivery's block from which the node asks another host.
	maxServedAge = 5 * time.Second
	// The delay before the next host doubles with each failure in a row.
	minRetryDelay, maxRetryDelay = 10 * time.Millisecond, time.Second
	// fullInboxDelay is about the time of a round.
	fullInboxDelay = 50 * time.Millisecond
	// unreachableWarningDelay exceeds the time for which the two descriptors can be in force unequally.
	unreachableWarningDelay = time.Minute
)

// Machine is the round.Machine behind its lock.
type Machine interface {
	GetAppliedChannel(peer string) *pb.Channel
	GetChannelCursor(peer string) round.ChannelCursor
	AddDelivery(*round.ProvedDelivery) error
	HandlePendingDelivery(*protocol.Delivery)
}

// RelayConfig holds the dependencies of a Relay.
type RelayConfig struct {
	Node, Runtime string
	Peers         *PeerStates
	Machine       Machine
	// Connect returns the client of a host.
	Connect func(host string) (pb.ChannelServiceClient, error)
	Logger  *slog.Logger
}

// Relay brings the deliveries of a runtime's peers to its Machine. It has no goroutine without duties.
type Relay struct {
	config   RelayConfig
	tasks    sync.WaitGroup
	warnings rate.Sometimes

	// The caller's lock guards these.
	duties                  round.ChannelDuties
	stopProbes, stopStreams context.CancelFunc
}

// NewRelay returns a Relay without duties.
func NewRelay(config RelayConfig) *Relay {
	return &Relay{config: config, warnings: rate.Sometimes{Interval: time.Minute}, stopProbes: func() {}, stopStreams: func() {}}
}

// SetDuties never blocks. The calls must not overlap. The work also ends with ctx.
func (r *Relay) SetDuties(ctx context.Context, duties round.ChannelDuties) {
	peers := duties.Descriptor.GetPeers()
	hasSamePeers := slices.Equal(peers, r.duties.Descriptor.GetPeers())
	if !hasSamePeers {
		r.stopProbes()
		r.stopProbes = r.startTasks(ctx, peers, 1, r.probeHost)
	}
	if !hasSamePeers || duties.IsLeading != r.duties.IsLeading {
		if r.stopStreams(); duties.IsLeading {
			r.stopStreams = r.startTasks(ctx, peers, streamsPerPeer, r.followHost)
		}
	}
	r.duties = duties
}

// Wait requires that the contexts of SetDuties have ended.
func (r *Relay) Wait() { r.tasks.Wait() }

// hostTask uses one host of a peer until that fails. It calls recordSuccess after each useful answer.
type hostTask func(ctx context.Context, host pb.ChannelServiceClient, peer string, recordSuccess func()) error

func (r *Relay) startTasks(ctx context.Context, peers []string, countPerPeer int, task hostTask) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	for _, peer := range peers {
		hosts := &hostSelector{ledger: r.config.Peers.Ledger, node: r.config.Node, runtime: peer}
		for range countPerPeer {
			r.tasks.Go(func() { r.repeatTask(ctx, hosts, task) })
		}
	}
	return cancel
}

func (r *Relay) repeatTask(ctx context.Context, hosts *hostSelector, task hostTask) {
	delay, succeededAt := minRetryDelay, time.Now()
	recordSuccess := func() { succeededAt = time.Now() }
	for ctx.Err() == nil {
		startedAt := time.Now()
		if host := hosts.acquireHost(); host != nil {
			client, err := r.config.Connect(host.Name)
			if err == nil {
				err = task(ctx, client, hosts.runtime, recordSuccess)
			}
			hosts.releaseHost(host)
			if time.Since(succeededAt) > unreachableWarningDelay && ctx.Err() == nil {
				r.warnings.Do(func() {
					r.config.Logger.Warn("no host serves the channel", "peer", hosts.runtime, "host", host.Name, "error", err)
				})
			}
		}
		if delay = min(2*delay, maxRetryDelay); succeededAt.Sub(startedAt) > maxRetryDelay {
			delay = minRetryDelay
		}
		_ = wait.Sleep(ctx, delay) // The loop checks ctx.
	}
}

// followHost passes a host's stream to the Machine.
func (r *Relay) followHost(ctx context.Context, host pb.ChannelServiceClient, peer string, recordSuccess func()) error {
	cursor := r.config.Machine.GetChannelCursor(peer)
	request := &pb.FollowChannelRequest{Runtime: peer, Peer: r.config.Runtime, NextRequest: cursor.NextRequest, NextReply: cursor.NextReply}
	return r.receiveDeliveries(ctx, host, request, func(delivery *protocol.Delivery) error {
		recordSuccess()
		proved := &round.ProvedDelivery{
			Delivery: delivery, Encoded: protocol.EncodeBatchDelivery(delivery.Message), BlockTime: verify.GetBlockTime(verify.GetDeliveryBlock(delivery.Message)),
		}
		return wait.Until(ctx, fullInboxDelay, func() (isAdded bool, _ error) {
			if err := r.config.Machine.AddDelivery(proved); !errors.Is(err, round.ErrInboxFull) {
				return true, err
			}
			return false, nil
		})
	})
}

// probeHost tells the Machine about the messages that the applied round has not executed.
func (r *Relay) probeHost(ctx context.Context, host pb.ChannelServiceClient, peer string, recordSuccess func()) error {
	return wait.Until(ctx, round.ChannelProbeInterval, func() (bool, error) {
		own := r.config.Machine.GetAppliedChannel(peer)
		request := &pb.FollowChannelRequest{
			Runtime: peer, Peer: r.config.Runtime, NextRequest: own.GetExecutedCount(), NextReply: own.GetAnsweredCount(), IsProbe: true,
		}
		return false, r.receiveDeliveries(ctx, host, request, func(delivery *protocol.Delivery) error {
			if recordSuccess(); delivery.Advances(own) {
				r.config.Machine.HandlePendingDelivery(delivery)
			}
			return nil
		})
	})
}

// receiveDeliveries passes each verified delivery of one call to handle. Only a probe ends without an error.
func (r *Relay) receiveDeliveries(
	ctx context.Context, host pb.ChannelServiceClient, request *pb.FollowChannelRequest, handle func(*protocol.Delivery) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	stream, err := host.Follow(ctx, proto.CloneOf(request))
	if err != nil {
		return err
	}
	for {
		message, err := stream.Recv()
		if silence.Stop(); err != nil {
			return err
		}
		delivery, err := r.verifyDelivery(ctx, request, message)
		if err == nil {
			err = handle(delivery)
		}
		if err != nil || request.IsProbe {
			return err
		}
		silence.Reset(silenceTimeout)
	}
}

func (r *Relay) verifyDelivery(ctx context.Context, request *pb.FollowChannelRequest, message *pb.Delivery) (*protocol.Delivery, error) {
	peers := r.config.Peers
	if message.Source != request.Runtime {
		return nil, fmt.Errorf("delivery has source=%.80q, expected %s", message.Source, request.Runtime)
	}
	retiredHeight, err := peers.fetchRetiredHeight(ctx, message.Source)
	if err != nil {
		return nil, err
	}
	message.IsLast = verify.ProvesLastRound(message, retiredHeight)
	delivery, err := protocol.DecodeDelivery(r.config.Runtime, message)
	if err != nil {
		return nil, err
	}
	now, lightClient := peers.EstimateTime(), peers.Ledger.LightClient()
	if err := cmp.Or(verify.CheckBlockAge(verify.GetDeliveryBlock(message), now, maxServedAge), checkService(delivery, request)); err != nil {
		return nil, err
	}
	if err := lightClient.CheckDelivery(delivery, now, retiredHeight); err != nil {
		return nil, err
	}
	if err := replaceBlock(lightClient, message); err != nil {
		return nil, err
	}
	return delivery, protocol.CheckSize("delivery", proto.Size(message), protocol.MaxDeliveryBytes/2)
}
