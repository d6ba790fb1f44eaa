package httpapi

import (
	"net/http"
	"sync/atomic"
)

const (
	maxPendingBytes      = 512 << 20
	requestOverheadBytes = 32 << 10
)

// Budget bounds the memory of running requests. The zero value is empty. It is safe for concurrent use.
type Budget struct{ pendingBytes atomic.Int64 }

// Reservation is one request's part of a Budget.
type Reservation struct {
	budget    *Budget
	sizeBytes int64
}

// AdmitRequest reserves memory for the request's body. The caller must release the reservation, also
// after an error.
func (b *Budget) AdmitRequest(request *http.Request, maxBodyBytes uint64) (*Reservation, error) {
	reserved := &Reservation{budget: b}
	// An unknown length is -1, and counts as the largest.
	return reserved, reserved.addBytes(requestOverheadBytes + int(min(uint64(request.ContentLength), maxBodyBytes)))
}

func (r *Reservation) addBytes(sizeBytes int) error {
	if r.sizeBytes += int64(sizeBytes); r.budget.pendingBytes.Add(int64(sizeBytes)) > maxPendingBytes {
		return Errorf(http.StatusTooManyRequests, "overloaded", "running requests exceed max_pending_bytes=%d", maxPendingBytes)
	}
	return nil
}

// Release ends the reservation.
func (r *Reservation) Release() { r.budget.pendingBytes.Add(-r.sizeBytes) }
