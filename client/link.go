package client

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// A measurement takes the fastest of pingCount calls, since a busy machine delays single ones.
	pingCount          = 4
	measurementTimeout = 15 * time.Second
	// A network has few clients with busyCallCount running calls.
	busyCallCount = 64
)

// link is what the Client knows about the path to one node, for all of its runtimes.
type link struct {
	node string
	// requestCount counts the unanswered requests.
	requestCount atomic.Int64
	// silenceStart is the time since which a response is awaited and none has come. It is nil without unanswered requests.
	silenceStart atomic.Pointer[time.Time]

	mutex sync.Mutex
	// session is nil until a request needs one, and after it has ended.
	session     *session
	measurement measurement
	// responseTime is when the node last answered a request or a ping.
	responseTime time.Time
}

// measurement is zero for a node that was never measured.
type measurement struct {
	// startTime is that of the latest attempt, and isComplete is set once that has succeeded.
	startTime  time.Time
	isComplete bool
	// roundTrip is the result of the latest attempt that succeeded.
	roundTrip time.Duration
	// isCrowded is the node's claim in that attempt.
	isCrowded bool
}

// linkStatus is a snapshot of a link.
type linkStatus struct {
	measurement
	isConnected  bool
	hasResponded bool
	// isClientBusy means that the Client has busyCallCount running calls, to any nodes.
	isClientBusy bool
	// isClientOccasional is the result of callRate.isOccasional.
	isClientOccasional bool
	// isProcessLate means that a delay says nothing about the node.
	isProcessLate bool
}

// linkSet is the network as a route sees it. No method blocks.
type linkSet interface {
	getLink(node string) *link
	getLinkStatus(*link) linkStatus
	// startMeasurement connects to the node and measures the round trip, in the background.
	startMeasurement(now time.Time, l *link)
	// startLivenessCheck pings in the background, and calls report if it finds silent hosts.
	startLivenessCheck(check livenessCheck, report func(now time.Time, silent []*host)) (done <-chan struct{})
}

func (c *Client) getLink(node string) *link {
	existing, _ := c.links.LoadOrStore(node, &link{node: node})
	return existing.(*link)
}

func (c *Client) getLinkStatus(l *link) linkStatus {
	isConnected := c.connections.IsReady(l.node)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return linkStatus{
		measurement: l.measurement, isConnected: isConnected, hasResponded: !l.responseTime.IsZero(),
		isClientBusy: c.callCount.Load() >= busyCallCount, isClientOccasional: c.callRate.isOccasional(), isProcessLate: c.isProcessLate(),
	}
}

func (c *Client) startMeasurement(now time.Time, l *link) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.measurement.startTime = now
	l.measurement.isComplete = false
	c.startTask(func() {
		roundTrip, isCrowded, err := c.measureRoundTrip(l)
		if err != nil {
			c.stopRedialing(l)
			return
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.measurement.roundTrip = roundTrip
		l.measurement.isCrowded = isCrowded
		l.measurement.isComplete = true
	})
}

func (c *Client) measureRoundTrip(l *link) (fastest time.Duration, isCrowded bool, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, measurementTimeout)
	defer cancel()
	fastest = time.Duration(math.MaxInt64)
	for count := 0; count < pingCount && fastest > nearRoundTrip; count++ {
		startTime := time.Now()
		if isCrowded, err = c.askCrowding(ctx, l); err != nil {
			return 0, false, err
		}
		fastest = min(fastest, time.Since(startTime))
	}
	return fastest, isCrowded, nil
}

// disconnectIfUnused closes the connection to the node unless it carries a session.
func (c *Client) disconnectIfUnused(l *link) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.session == nil {
		c.connections.Disconnect(l.node)
	}
}

// pingNode connects to the node if necessary, and records its answer in the link.
func (c *Client) pingNode(ctx context.Context, l *link) error {
	_, err := c.askCrowding(ctx, l)
	return err
}

// askCrowding is pingNode for a Client that has not chosen the node yet. Those that use it must not all leave at once.
func (c *Client) askCrowding(ctx context.Context, l *link) (isCrowded bool, _ error) {
	connection, err := c.connections.Get(l.node)
	if err != nil {
		return false, err
	}
	response, err := pb.NewRuntimeServiceClient(connection).ListServedRuntimes(ctx, &pb.ListServedRuntimesRequest{})
	// A node of an earlier release lacks the method, and any may limit its rate. Both answer just as quickly.
	if code := status.Code(err); code != codes.OK && code != codes.Unimplemented && code != codes.ResourceExhausted {
		return false, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recordResponse(time.Now())
	return response.GetIsCrowded(), nil
}

// recordResponse requires the mutex, like addRequests.
func (l *link) recordResponse(now time.Time) {
	l.responseTime = now
	if l.silenceStart.Load() != nil {
		l.silenceStart.Store(new(now))
	}
}

func (l *link) addRequests(delta int64) {
	switch l.requestCount.Add(delta) {
	case 0:
		l.silenceStart.Store(nil)
	case delta:
		l.silenceStart.Store(new(time.Now()))
	}
}

func (l *link) getResponseTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.responseTime
}
