package report

import (
	"maps"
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
	Count int     `json:"count"`
	P50   Latency `json:"p50_ms"`
	P99   Latency `json:"p99_ms"`
	Max   Latency `json:"max_ms"`
	// Histogram counts the latencies, each rounded up to three significant digits.
	Histogram map[Latency]int `json:"-"`
}

// addLatency leaves the percentiles to computePercentiles.
func (d *Distribution) addLatency(latency Latency) { d.addLatencies(latency, 1) }

func (d *Distribution) addLatencies(latency Latency, count int) {
	d.Max = max(d.Max, latency)
	if latency != Infinite {
		unit := Latency(1)
		for latency/unit >= 1000 {
			unit *= 10
		}
		latency = (latency + unit - 1) / unit * unit
	}
	d.addToBucket(latency, count)
}

func (d *Distribution) addToBucket(bucket Latency, count int) {
	if d.Histogram == nil {
		d.Histogram = map[Latency]int{}
	}
	d.Histogram[bucket] += count
	d.Count += count
}

func (d *Distribution) addDistribution(other Distribution) {
	d.Max = max(d.Max, other.Max)
	for bucket, count := range other.Histogram {
		d.addToBucket(bucket, count)
	}
}

func (d *Distribution) computePercentiles() {
	lowerCount := 0
	for _, bucket := range slices.Sorted(maps.Keys(d.Histogram)) {
		if 100*lowerCount < 50*d.Count {
			d.P50 = min(bucket, d.Max)
		}
		if 100*lowerCount < 99*d.Count {
			d.P99 = min(bucket, d.Max)
		}
		lowerCount += d.Histogram[bucket]
	}
}
