package client

import (
	"errors"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// While rounds are full, honest hosts refuse, and forward and answer late. Demoting one would send all of its
// pending transactions to the proposer again, and then those of the next host, just when the proposer has no time.
const (
	// saturationLifetime is how long a runtime counts as saturated after a full round.
	saturationLifetime = 2 * time.Second
	// A host is excused only while it answers its pending requests within maxExcusedPeriods, each of
	// saturationLifetime. So it gains little by withholding them.
	maxExcusedPeriods = 4
	// A round with largeRoundOutcomes counts as full, since hosts can be saturated long before a batch reaches its limit.
	largeRoundOutcomes = 2048
	// Delays cause at most one demotion in bulkDemotionInterval that repeats bulkRequestCount transactions or more.
	// A sudden overload delays every host before any round is full.
	bulkRequestCount     = spreadRequestCount / 2
	bulkDemotionInterval = 5 * time.Second
)

// receiptCounter counts a host's receipts in two consecutive periods of saturationLifetime.
type receiptCounter struct {
	startTime            time.Time
	count, previousCount int64
}

func (c *receiptCounter) advance(now time.Time) {
	switch age := now.Sub(c.startTime); {
	case age >= 2*saturationLifetime:
		*c = receiptCounter{startTime: now}
	case age >= saturationLifetime:
		*c = receiptCounter{startTime: now, previousCount: c.count}
	}
}

// recordReceipt takes a verified receipt that went to the caller, and the flag of its round's header.
func (r *route) recordReceipt(now time.Time, h *host, isRoundFull bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	h.receipts.advance(now)
	h.receipts.count++
	if isRoundFull {
		r.saturationEnd = now.Add(saturationLifetime)
	}
}

func (r *route) isSaturated(now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now.Before(r.saturationEnd)
}

// isExcused reports whether the load explains the cause of a demotion, which must otherwise follow. It requires the mutex.
func (r *route) isExcused(now time.Time, kind requestKind, h *host, cause error) bool {
	isSymptom := errors.Is(cause, errNotForwarded) || errors.Is(cause, errAnswerLag) || errors.Is(cause, errHedgesExhausted) ||
		errors.Is(cause, errLocalOverload) || HasRefusalCode(cause, pb.RefusalCode_REFUSAL_CODE_OVERLOADED)
	if kind != submitKind || !isSymptom {
		return false
	}
	h.receipts.advance(now)
	requestCount := h.link.requestCount.Load()
	if now.Before(r.saturationEnd) && maxExcusedPeriods*max(h.receipts.count, h.receipts.previousCount) > requestCount {
		return true
	}
	if requestCount < bulkRequestCount || h.isDemoted(kind) {
		return false
	}
	if now.Sub(r.bulkDemotionTime) < bulkDemotionInterval {
		return true
	}
	r.bulkDemotionTime = now
	return false
}
