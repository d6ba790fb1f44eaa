package ratelimit

import (
	"crypto/tls"
	"fmt"
	"net"

	"github.com/maren-ledger/maren/protocol"
)

// RateLimiter holds a Bucket for each source.
type RateLimiter = Table[Source, *Bucket]

// NewRateLimiter returns a RateLimiter whose buckets hold the tokens of protocol.RateBurstSeconds.
func NewRateLimiter(tokensPerSecond int) *RateLimiter {
	return NewTable(func(Source) *Bucket { return NewBucket(tokensPerSecond, protocol.RateBurstSeconds) })
}

// NewGroupRateLimiter is NewRateLimiter with buckets from Bucket.NewMember.
func NewGroupRateLimiter(tokensPerSecond int) *RateLimiter {
	group := NewBucket(2*tokensPerSecond, protocol.RateBurstSeconds)
	return NewTable(func(Source) *Bucket { return group.NewMember() })
}

// NewHandshakeCheck returns a function that refuses a source above protocol.MaxHandshakeRate.
func NewHandshakeCheck() func(net.Conn) error {
	handshakes := NewGroupRateLimiter(protocol.MaxHandshakeRate)
	return func(connection net.Conn) error {
		if address := connection.RemoteAddr().String(); !handshakes.Get(ParseSource(address)).TakeToken() {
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
