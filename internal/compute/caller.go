package compute

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/internal/transport"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// caller limits the unauthorized requests of one session or call: those with an invalid signature or
// from an account without a role. Authorized requests are free, so no rate limit applies to real load.
type caller struct {
	// bucket is shared by all callers of a source. A request is known to be unauthorized only after
	// the work, so the bucket may go into debt.
	bucket                           *rate.Limiter
	sentAuthorized, sentUnauthorized atomic.Bool
}

func (c *caller) recordRequest(isAuthorized bool) {
	if !isAuthorized {
		c.sentUnauthorized.Store(true)
		c.bucket.Reserve()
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
	switch tokens := c.bucket.Tokens(); {
	case 2*tokens >= float64(c.bucket.Burst()):
		return min(requestCount, maxChunkSubmissions)
	case tokens >= 1 && !c.sentUnauthorized.Load():
		return 1
	}
	return 0
}

func (s *runtimeService) openOutbox(ctx context.Context) *outbox {
	responses := newOutbox(transport.GetStreamMeter(ctx).AddBytes)
	responses.caller.bucket = s.unauthorizedRequests.GetBucket(transport.GetCallerAddress(ctx))
	return responses
}

var unauthorizedRateMessage = fmt.Sprintf(
	"requests of this address without a valid signature or a role exceed max_unauthorized_requests_per_second=%d", protocol.MaxUnauthorizedRate)

// admitRequests answers every request, with a refusal once the caller is not admitted.
func (n *node) admitRequests(requests []*pb.Request, responses *outbox) {
	for len(requests) > 0 {
		count := responses.caller.countAdmittedRequests(len(requests))
		if count == 0 {
			break
		}
		n.handleRequests(requests[:count], responses)
		requests = requests[count:]
	}
	for _, request := range requests {
		reply{responses, request.Id}.sendResponse("", encodeRefusal(pb.RefusalCode_REFUSAL_CODE_OVERLOADED, unauthorizedRateMessage))
	}
}
