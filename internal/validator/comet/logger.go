package comet

import (
	"errors"
	"hash/crc32"
	"log/slog"
	"slices"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"
)

// lineLimiterCount limiters are shared by the hash of a line's text, so that a flood of one kind of
// line hides few others.
const lineLimiterCount = 64

// newLineLimiter bounds a kind of line that a faulty validator can cause with each of its messages.
func newLineLimiter() *rate.Limiter { return rate.NewLimiter(1, 100) }

// cometLogger drops CometBFT's lines about every block. Most of its errors concern a peer, so they
// become warnings at a limited rate.
type cometLogger struct {
	logger    *slog.Logger
	lineRates [lineLimiterCount]*rate.Limiter
	// hasFailed reports an error of the application, which CometBFT would repeat with a stack trace.
	hasFailed func() bool
}

func newCometLogger(logger *slog.Logger, hasFailed func() bool) *cometLogger {
	l := &cometLogger{logger: logger, hasFailed: hasFailed}
	for index := range l.lineRates {
		l.lineRates[index] = newLineLimiter()
	}
	return l
}

func (*cometLogger) Debug(string, ...any) {}

// Info keeps only the line that names the cause of a consensus.ErrAddingVote. A precommit of an earlier round
// that arrives after the commit is no fault.
func (l *cometLogger) Info(message string, attributes ...any) {
	if message == "failed attempting to add vote" && !containsError(attributes, types.ErrVoteUnexpectedStep) {
		l.Warn(message, attributes...)
	}
}

func (l *cometLogger) Warn(message string, attributes ...any) {
	if l.lineRates[crc32.ChecksumIEEE([]byte(message))%lineLimiterCount].Allow() {
		l.logger.Warn(message, attributes...)
	}
}

func (l *cometLogger) Error(message string, attributes ...any) {
	if !l.hasFailed() && !containsError(attributes, errNotSigning) && !containsError(attributes, consensus.ErrAddingVote) {
		l.Warn(message, attributes...)
	}
}

func containsError(attributes []any, target error) bool {
	return slices.ContainsFunc(attributes, func(attribute any) bool {
		err, isError := attribute.(error)
		return isError && errors.Is(err, target)
	})
}

func (l *cometLogger) With(...any) log.Logger { return l }
