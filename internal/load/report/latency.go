package report

import (
	"math"
	"slices"
	"strconv"
)

// Latency is a duration in microseconds, or Infinite.
type Latency int64

// Infinite is the latency of a request that was refused or has an unknown outcome.
const Infinite Latency = math.MaxInt64

// Milliseconds returns +Inf for Infinite.
func (l Latency) Milliseconds() float64 {
	if l == Infinite {
		return math.Inf(1)
	}
	return float64(l) / 1000
}

// String returns the milliseconds without a unit, or "inf".
func (l Latency) String() string {
	if l == Infinite {
		return "inf"
	}
	return strconv.FormatFloat(l.Milliseconds(), 'f', 1, 64)
}

// MarshalJSON encodes milliseconds as a number, and Infinite as "inf". Unlike null, which jq
// orders below every number, a string cannot pass a comparison with a limit.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == Infinite {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, l.Milliseconds(), 'f', -1, 64), nil
}

// Distribution summarizes latencies. It is zero if there are none.
type Distribution struct {
	P50 Latency `json:"p50_ms"`
	P99 Latency `json:"p99_ms"`
	Max Latency `json:"max_ms"`
}

// computeDistribution sorts latencies.
func computeDistribution(latencies []Latency) Distribution {
	if len(latencies) == 0 {
		return Distribution{}
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) Latency { return latencies[(len(latencies)*percent+99)/100-1] }
	return Distribution{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}
