package ratelimit

import (
	"sync"
	"time"
)

// Budget bounds a class of connections or requests, and the memory held for them. At a limit it evicts
// one of the source that holds the most. Refusing the new demand instead would let one caller lock all
// others out. It is safe for concurrent use.
type Budget struct {
	maxReservations, maxBytes, maxSourceBytes int
	// includedBytes of each reservation count toward no limit of bytes.
	includedBytes int

	mutex                       sync.Mutex
	sources                     map[Source]*sourceUsage
	reservationCount, heldBytes int
}

// sourceUsage exists while its source has an open reservation.
type sourceUsage struct {
	key          Source
	reservations map[*Reservation]struct{}
	heldBytes    int
}

// Reservation is the part of a Budget that one connection or request holds. The Budget's mutex guards it.
type Reservation struct {
	budget *Budget
	evict  func() error
	// source is nil once the reservation is closed.
	source    *sourceUsage
	heldBytes int
	// progressTime is when the caller last completed something, or else when the reservation was opened.
	progressTime time.Time
}

// NewBudget returns an empty Budget.
func NewBudget(maxReservations, maxBytes int) *Budget {
	return &Budget{
		maxReservations: maxReservations, maxBytes: maxBytes, maxSourceBytes: maxBytes, sources: map[Source]*sourceUsage{},
	}
}

// SetSourceLimit bounds the memory of each source even while it is alone. It must precede every other call.
func (b *Budget) SetSourceLimit(maxBytes int) { b.maxSourceBytes = maxBytes }

// SetIncludedBytes lets each reservation hold sizeBytes outside the limits of bytes, so that only the number of
// reservations bounds that memory. It must precede every other call.
func (b *Budget) SetIncludedBytes(sizeBytes int) { b.includedBytes = sizeBytes }

func (b *Budget) countExcessBytes(heldBytes int) int { return max(0, heldBytes-b.includedBytes) }

// OpenReservation returns a Reservation, which the caller must close. evict ends the connection or request.
// It runs under the Budget's mutex, never after Close, and must not block. Its error is ignored.
func (b *Budget) OpenReservation(remoteAddress string, evict func() error) *Reservation {
	return b.OpenSourceReservation(ParseSource(remoteAddress), evict)
}

// OpenSourceReservation is OpenReservation for any Source.
func (b *Budget) OpenSourceReservation(key Source, evict func() error) *Reservation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reservationCount == b.maxReservations {
		b.evictReservation(func(reservationCount, _ int) int { return reservationCount })
	}
	if b.sources[key] == nil {
		b.sources[key] = &sourceUsage{key: key, reservations: map[*Reservation]struct{}{}}
	}
	opened := &Reservation{budget: b, evict: evict, source: b.sources[key], progressTime: time.Now()}
	opened.source.reservations[opened] = struct{}{}
	b.reservationCount++
	return opened
}

// evictReservation selects among the reservations of the sources with the greatest weight the one with the
// greatest product of weight and time without progress.
func (b *Budget) evictReservation(getWeight func(reservationCount, heldBytes int) int) {
	maxWeight := 0
	for _, source := range b.sources {
		maxWeight = max(maxWeight, getWeight(len(source.reservations), source.heldBytes))
	}
	var evicted *Reservation
	now, maxScore := time.Now(), 0.0
	for _, source := range b.sources {
		if getWeight(len(source.reservations), source.heldBytes) < maxWeight {
			continue
		}
		for candidate := range source.reservations {
			// The added second lets weight decide among reservations that all make progress.
			if score := float64(getWeight(1, b.countExcessBytes(candidate.heldBytes))) * (1 + now.Sub(candidate.progressTime).Seconds()); score > maxScore {
				evicted, maxScore = candidate, score
			}
		}
	}
	b.removeReservation(evicted)
	_ = evicted.evict() // The connection may be closed already.
}

func (b *Budget) removeReservation(removed *Reservation) {
	source := removed.source
	if delete(source.reservations, removed); len(source.reservations) == 0 {
		delete(b.sources, source.key)
	}
	b.reservationCount--
	excessBytes := b.countExcessBytes(removed.heldBytes)
	b.heldBytes, source.heldBytes = b.heldBytes-excessBytes, source.heldBytes-excessBytes
	removed.source, removed.heldBytes = nil, 0
}

func (a *Reservation) updateIfOpen(update func(*Budget)) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if a.source != nil {
		update(a.budget)
	}
}

// AddBytes charges memory, or releases it if sizeBytes is negative, which counts as progress. It
// returns what the reservation then holds, which is 0 after an eviction.
func (a *Reservation) AddBytes(sizeBytes int) (heldBytes int) {
	a.updateIfOpen(func(b *Budget) {
		if sizeBytes < 0 {
			a.progressTime = time.Now()
		}
		addedBytes := b.countExcessBytes(a.heldBytes+sizeBytes) - b.countExcessBytes(a.heldBytes)
		a.heldBytes, a.source.heldBytes = a.heldBytes+sizeBytes, a.source.heldBytes+addedBytes
		b.heldBytes += addedBytes
		// A source above its limit holds more than any other.
		for source := a.source; b.heldBytes > b.maxBytes || source.heldBytes > b.maxSourceBytes; {
			b.evictReservation(func(_, heldBytes int) int { return heldBytes })
		}
		heldBytes = a.heldBytes
	})
	return heldBytes
}

// IsCrowded reports whether three quarters of the Budget's reservations are open.
func (a *Reservation) IsCrowded() (isCrowded bool) {
	a.updateIfOpen(func(b *Budget) { isCrowded = 4*b.reservationCount >= 3*b.maxReservations })
	return isCrowded
}

func (a *Reservation) recordProgress() { a.updateIfOpen(func(*Budget) { a.progressTime = time.Now() }) }

// Close releases all that the reservation holds. Later calls of its methods do nothing.
func (a *Reservation) Close() { a.updateIfOpen(func(b *Budget) { b.removeReservation(a) }) }
