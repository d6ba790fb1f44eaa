package follower

import (
	"time"

	"google.golang.org/grpc/codes"
)

const (
	// maxOperatorRanges keeps a link with a long round trip busy, and is within protocol.MaxChunkRequests.
	maxOperatorRanges = 8
	// An operator that lets a request time out or sends invalid rounds thus costs one timeout a minute.
	sourcePenalty = time.Minute
	// A request may take timeoutFactor times the average one. A failure within as small a part of its timeout
	// counts only against the host.
	timeoutFactor = 4
)

type source struct{ host, operator string }

// sourceSelector chooses the host for each range of a rangeFetcher. It ranks operators, so that more nodes get one
// no more requests. It has an entry for each registered host and operator that it has chosen.
type sourceSelector struct {
	getOperator func(host string) string
	operators   map[string]*operatorSource
	// absentRounds holds the newest round that each host has denied, and retryTimes the end of its penalty.
	absentRounds    map[string]uint64
	retryTimes      map[string]time.Time
	averageDuration time.Duration
}

type operatorSource struct {
	requestCount int
	// roundDuration is the average wait for a round, or 0 before the first answer. Short answers thus count as slow.
	roundDuration time.Duration
	retryTime     time.Time
}

func newSourceSelector(getOperator func(string) string) sourceSelector {
	return sourceSelector{
		getOperator: getOperator, operators: map[string]*operatorSource{}, absentRounds: map[string]uint64{}, retryTimes: map[string]time.Time{},
	}
}

// beginRequest chooses the source that is expected to answer first. It finds none if that one has to answer first.
func (s *sourceSelector) beginRequest(now time.Time, hosts []string, lastRound uint64) (chosen source, found bool) {
	var best *operatorSource
	for _, host := range hosts {
		operator := s.getOperator(host)
		if s.operators[operator] == nil {
			s.operators[operator] = &operatorSource{}
		}
		candidate := s.operators[operator]
		switch {
		case lastRound <= s.absentRounds[host] || now.Before(s.retryTimes[host]) || now.Before(candidate.retryTime):
		case candidate.roundDuration == 0 && candidate.requestCount > 0:
		case best == nil || candidate.computeLoad() < best.computeLoad():
			best, chosen = candidate, source{host, operator}
		}
	}
	if best == nil || best.requestCount == maxOperatorRanges {
		return source{}, false
	}
	best.requestCount++
	return chosen, true
}

// computeLoad weighs the open requests lightly, since roundDuration includes the wait behind them. An operator that is
// three times as slow as a fully used one thus gets no request, and cannot delay the ranges behind its own.
func (o *operatorSource) computeLoad() time.Duration {
	return time.Duration(maxOperatorRanges/2+o.requestCount) * o.roundDuration
}

func (s *sourceSelector) getTimeout() time.Duration {
	return min(max(timeoutFactor*s.averageDuration, MinRoundFetchTimeout), maxRoundFetchTimeout)
}

func (s *sourceSelector) hasRequests() bool {
	for _, operator := range s.operators {
		if operator.requestCount > 0 {
			return true
		}
	}
	return false
}

func updateAverage(average, sample time.Duration) time.Duration {
	if average == 0 {
		return max(1, sample)
	}
	return max(1, (3*average+sample)/4)
}

func (s *sourceSelector) recordAnswer(from source, duration time.Duration, roundCount int) {
	operator := s.operators[from.operator]
	operator.requestCount--
	operator.roundDuration = updateAverage(operator.roundDuration, duration/time.Duration(roundCount))
	s.averageDuration = updateAverage(s.averageDuration, duration)
}

// recordFailure takes codes.DataLoss for an invalid answer.
func (s *sourceSelector) recordFailure(now time.Time, from source, lastRound uint64, duration time.Duration, code codes.Code) {
	operator := s.operators[from.operator]
	operator.requestCount--
	switch {
	case code == codes.DataLoss || duration >= s.getTimeout()/timeoutFactor:
		operator.retryTime = now.Add(sourcePenalty)
	case code == codes.NotFound:
		s.absentRounds[from.host] = max(s.absentRounds[from.host], lastRound)
	default:
		s.retryTimes[from.host] = now.Add(sourcePenalty)
	}
}

// reset requires that no request runs. It keeps the penalties and the durations.
func (s *sourceSelector) reset() {
	for _, operator := range s.operators {
		operator.requestCount = 0
	}
	clear(s.absentRounds)
}
