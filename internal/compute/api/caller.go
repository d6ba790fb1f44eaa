package api

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maren-ledger/maren/internal/transport"
	"github.com/maren-ledger/maren/internal/transport/ratelimit"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// caller limits the unauthorized requests of one session or call: those with an invalid signature or
// from an account without a role. Authorized requests count against their account instead.
type caller struct {
	address ratelimit.Source
	// chargeWork slows down the connections of address.
	chargeWork func(time.Duration)
	// newCredentials counts the signature checks that precede a query, for all callers of a source.
	newCredentials *ratelimit.Bucket
	// bucket is shared by all callers of a source. A request is known to be unauthorized only after
	// the work, so the bucket may go into debt.
	bucket                           *ratelimit.Bucket
	sentAuthorized, sentUnauthorized atomic.Bool
	// overloadedAccounts holds the key of each account with a role for which the pool has refused a
	// verified transaction of this caller.
	overloadedAccounts sync.Map
	// refusalTime is that of the latest such refusal, or nil.
	refusalTime atomic.Pointer[time.Time]
}

func (c *caller) recordRequest(isAuthorized bool) {
	if !isAuthorized {
		c.sentUnauthorized.Store(true)
		c.bucket.Charge(1)
	} else if !c.sentAuthorized.Load() {
		c.sentAuthorized.Store(true)
	}
}

func (c *caller) isTrusted() bool { return c.sentAuthorized.Load() && !c.sentUnauthorized.Load() }

// countAdmittedRequests returns how many of requestCount requests may be handled before it is called again.
// The second half of the bucket is for the first requests of new callers, so that a session which
// floods the node locks out no other of its source.
func (c *caller) countAdmittedRequests(requestCount int) int {
	if c.isTrusted() {
		return requestCount
	}
	switch tokens, size := c.bucket.GetTokens(); {
	case 2*tokens >= float64(size):
		return min(requestCount, MaxChunkSubmissions)
	case tokens >= 1 && !c.sentUnauthorized.Load():
		return 1
	}
	return 0
}

func (s *Service) openOutbox(ctx context.Context) *outbox {
	responses := newOutbox(transport.GetStreamMeter(ctx).AddBytes)
	s.identifyCaller(&responses.caller, transport.GetCallerAddress(ctx), transport.GetStreamMeter(ctx).AddWork)
	return responses
}

func (s *Service) identifyCaller(c *caller, address ratelimit.Source, chargeWork func(time.Duration)) {
	c.chargeWork = chargeWork
	c.address = address
	c.bucket = s.unauthorizedRequests.Get(address)
	c.newCredentials = s.newCredentials.Get(address)
}

var unauthorizedRateMessage = fmt.Sprintf(
	"requests of this address without a valid signature or a role exceed max_unauthorized_requests_per_second=%d", protocol.MaxUnauthorizedRate)

// admitRequests answers every request, with a refusal once the caller is not admitted.
func (s *Service) admitRequests(requests []*pb.Request, responses *outbox) {
	for len(requests) > 0 {
		count := responses.caller.countAdmittedRequests(len(requests))
		if count == 0 {
			break
		}
		s.handleRequests(requests[:count], responses)
		requests = requests[count:]
	}
	for _, request := range requests {
		reply{responses, request.Id}.sendResponse("", encodeRefusal(pb.RefusalCode_REFUSAL_CODE_OVERLOADED, unauthorizedRateMessage))
	}
}
