package ratelimit

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/maren-ledger/maren/protocol"
)

// A source that is evicted from the table starts again with a full burst.
const maxLimitedSources = 16384

// RateLimiter holds a token bucket for each source. It is safe for concurrent use.
type RateLimiter struct {
	tokensPerSecond int
	buckets         *lru.Cache[netip.Addr, *rate.Limiter]
}

// NewRateLimiter returns a RateLimiter whose buckets hold the tokens of protocol.RateBurstSeconds.
func NewRateLimiter(tokensPerSecond int) *RateLimiter {
	buckets, _ := lru.New[netip.Addr, *rate.Limiter](maxLimitedSources) // The size is positive.
	return &RateLimiter{tokensPerSecond, buckets}
}

// GetBucket returns the bucket of the source of remoteAddress.
func (l *RateLimiter) GetBucket(remoteAddress string) *rate.Limiter {
	source := parseSource(remoteAddress)
	if bucket, found := l.buckets.Get(source); found {
		return bucket
	}
	created := rate.NewLimiter(rate.Limit(l.tokensPerSecond), l.tokensPerSecond*protocol.RateBurstSeconds)
	if bucket, found, _ := l.buckets.PeekOrAdd(source, created); found {
		return bucket
	}
	return created
}

// NewHandshakeCheck returns a function that refuses a source above protocol.MaxHandshakeRate.
func NewHandshakeCheck() func(net.Conn) error {
	handshakes := NewRateLimiter(protocol.MaxHandshakeRate)
	return func(connection net.Conn) error {
		if address := connection.RemoteAddr().String(); !handshakes.GetBucket(address).Allow() {
			return fmt.Errorf("address=%s exceeds max_handshakes_per_second=%d", address, protocol.MaxHandshakeRate)
		}
		return nil
	}
}

// LimitHandshakes makes a server's config apply that check before any key is computed. It returns config.
func LimitHandshakes(config *tls.Config) *tls.Config {
	checkRate := NewHandshakeCheck()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, _ error) { return nil, checkRate(hello.Conn) }
	return config
}
