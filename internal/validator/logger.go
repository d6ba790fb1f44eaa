package validator

import (
	"errors"
	"log/slog"

	"github.com/cometbft/cometbft/libs/log"
)

// cometLogger drops CometBFT's lines about every block. Most of its errors concern a peer, so they
// become warnings.
type cometLogger struct{ logger *slog.Logger }

func (cometLogger) Debug(string, ...any) {}

func (cometLogger) Info(string, ...any) {}

func (l cometLogger) Warn(message string, attributes ...any) { l.logger.Warn(message, attributes...) }

func (l cometLogger) Error(message string, attributes ...any) {
	for _, attribute := range attributes {
		if err, isError := attribute.(error); isError && errors.Is(err, errNotSigning) {
			return
		}
	}
	l.logger.Warn(message, attributes...)
}

func (l cometLogger) With(...any) log.Logger { return l }
