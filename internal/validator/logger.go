package validator

import (
	"errors"
	"log/slog"

	"github.com/cometbft/cometbft/libs/log"
	"golang.org/x/time/rate"
)

// newLineLimiter bounds a kind of line that a faulty validator can cause with each of its messages.
func newLineLimiter() *rate.Limiter { return rate.NewLimiter(1, 100) }

var peerErrorRate = newLineLimiter()

// cometLogger drops CometBFT's lines about every block. Most of its errors concern a peer, so they
// become warnings.
type cometLogger struct{ logger *slog.Logger }

func (cometLogger) Debug(string, ...any) {}

func (cometLogger) Info(string, ...any) {}

func (l cometLogger) Warn(message string, attributes ...any) { l.logger.Warn(message, attributes...) }

func (l cometLogger) Error(message string, attributes ...any) {
	if message == "failed to process message" && !peerErrorRate.Allow() {
		return
	}
	for _, attribute := range attributes {
		if err, isError := attribute.(error); isError && errors.Is(err, errNotSigning) {
			return
		}
	}
	l.logger.Warn(message, attributes...)
}

func (l cometLogger) With(...any) log.Logger { return l }
