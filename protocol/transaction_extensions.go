package protocol

import (
	"cmp"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

const (
	// DefaultKeyWindow is how long a runtime remembers an idempotency key unless its descriptor sets that.
	DefaultKeyWindow = time.Hour
	// MinKeyWindow is the shortest key window that a descriptor can set.
	MinKeyWindow = time.Second
	// MaxKeyTimeLead is how far the time that a caller states for a key may be ahead of the signer's clock.
	MaxKeyTimeLead = time.Minute
	// MaxPredecessorExpiryGap bounds how much later than its predecessor a transaction expires, so
	// that the predecessor's executed ID outlasts it.
	MaxPredecessorExpiryGap = 5 * time.Minute
	// RoundCost is the Outcome.cost of a transaction that uses up one of a round's limits.
	RoundCost = 1 << 20
)

// The values of Outcome.error with which the engine answers an idempotency key.
const (
	// ErrorKeyConflict means that the account has used the key for another call.
	ErrorKeyConflict = "key_conflict"
	// ErrorKeyWindowExpired means that the runtime may have forgotten the key, so that an earlier
	// attempt may or may not have executed.
	ErrorKeyWindowExpired = "key_window_expired"
	// ErrorKeyQuotaExceeded means that the runtime had no room for the key of the transaction, or of one that precedes
	// it. It is no outcome of the call, which another attempt under the same key may execute.
	ErrorKeyQuotaExceeded = "key_quota_exceeded"
)

// IsExtended reports whether a transaction has a key or a predecessor, which need engine version 2.
func IsExtended(body *pb.TransactionBody) bool {
	return body.IdempotencyKey != nil || body.Predecessor != nil
}

// SelectTransactionDomain returns the domain of a transaction's ID, which its account signs. Engine
// version 1 finds the signature of an extended transaction invalid, instead of executing it without its key.
func SelectTransactionDomain(body *pb.TransactionBody) Domain {
	if IsExtended(body) {
		return DomainExtendedTransaction
	}
	return DomainTransaction
}

// GetKeyWindow returns the time for which a runtime remembers an idempotency key.
func GetKeyWindow(descriptor *pb.RuntimeDescriptor) time.Duration {
	return cmp.Or(time.Duration(descriptor.GetKeyWindowMs())*time.Millisecond, DefaultKeyWindow)
}

func validateIdempotencyKey(body *pb.TransactionBody) error {
	key := body.IdempotencyKey
	if key == nil {
		return nil
	}
	if key.FirstAttemptUnixMs <= 0 || key.FirstAttemptUnixMs > body.ExpiryUnixMs {
		return Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED,
			"first_attempt_unix_ms=%d is outside [1, expiry_unix_ms=%d]", key.FirstAttemptUnixMs, body.ExpiryUnixMs)
	}
	return cmp.Or(CheckLength("key_hash", key.KeyHash, HashSize), CheckLength("call_hash", key.CallHash, HashSize))
}

func validatePredecessor(body *pb.TransactionBody) error {
	predecessor := body.Predecessor
	if predecessor == nil {
		return nil
	}
	minExpiryUnixMs := max(1, body.ExpiryUnixMs-MaxPredecessorExpiryGap.Milliseconds())
	if predecessor.ExpiryUnixMs < minExpiryUnixMs || predecessor.ExpiryUnixMs > maxUnixMs {
		return Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED,
			"predecessor.expiry_unix_ms=%d is outside [%d, %d]", predecessor.ExpiryUnixMs, minExpiryUnixMs, int64(maxUnixMs))
	}
	return CheckLength("predecessor.transaction_id", predecessor.TransactionId, HashSize)
}
