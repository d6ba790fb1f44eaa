package httpserver

import "net/http"

const (
	// MaxPendingBytes bounds the memory of the running requests of a gateway, and of a relay.
	MaxPendingBytes      = 512 << 20
	requestOverheadBytes = 32 << 10
	// MaxPendingRequests is the number of requests without a body that MaxPendingBytes admits.
	MaxPendingRequests = MaxPendingBytes / requestOverheadBytes
)

// ErrPendingBytes is the answer to a request that MaxPendingBytes has no room for.
var ErrPendingBytes = Overloadedf("running requests exceed max_pending_bytes=%d", MaxPendingBytes)

// ComputeRequestBytes returns the memory that a running request holds with its body.
func ComputeRequestBytes(request *http.Request, maxBodyBytes uint64) int {
	// An unknown length is -1, and counts as the largest.
	return requestOverheadBytes + int(min(uint64(request.ContentLength), maxBodyBytes))
}
