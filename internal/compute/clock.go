package compute

import (
	"sync/atomic"
	"time"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// ledgerClock compares expiries with both the local clock and the validators' time. It refuses only
// what both refuse, because the local clock may be skewed and block time lags after a halt.
type ledgerClock struct {
	// offsetMs is the time of the latest block minus the local time of its arrival.
	offsetMs      atomic.Int64
	arrivalUnixMs atomic.Int64
}

func (c *ledgerClock) observeBlockTime(blockTime time.Time) {
	c.offsetMs.Store(time.Until(blockTime).Milliseconds())
	c.arrivalUnixMs.Store(time.Now().UnixMilli())
}

// estimateTime returns the validators' time, which advances also while no block arrives.
func (c *ledgerClock) estimateTime() time.Time {
	return time.Now().Add(time.Duration(c.offsetMs.Load()) * time.Millisecond)
}

func (c *ledgerClock) hasRecentBlock() bool {
	return time.Since(time.UnixMilli(c.arrivalUnixMs.Load())) < protocol.DefaultMaxStaleness
}

func (c *ledgerClock) checkUnexpired(subject string, expiryUnixMs int64) error {
	if nowUnixMs := time.Now().UnixMilli() + min(0, c.offsetMs.Load()); expiryUnixMs < nowUnixMs {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_EXPIRED,
			"%s has expiry_unix_ms=%d, before network_time_unix_ms=%d; if it is new, the signer's clock is behind (clock skew)",
			subject, expiryUnixMs, nowUnixMs)
	}
	return nil
}

func (c *ledgerClock) checkLifetime(subject string, expiryUnixMs int64, maxLifetime time.Duration) error {
	if nowUnixMs := time.Now().UnixMilli() + max(0, c.offsetMs.Load()); expiryUnixMs > nowUnixMs+maxLifetime.Milliseconds() {
		return protocol.Refusef(pb.RefusalCode_REFUSAL_CODE_EXPIRY_TOO_FAR,
			"%s has expiry_unix_ms=%d, more than max_lifetime=%v after network_time_unix_ms=%d; the signer's clock may be ahead (clock skew)",
			subject, expiryUnixMs, maxLifetime, nowUnixMs)
	}
	return nil
}
