package round

import "time"

// durationEstimate is a moving mean and deviation, with the gains of RFC 6298.
type durationEstimate struct {
	mean, deviation time.Duration
}

func (e *durationEstimate) addSample(sample time.Duration) {
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// computeUpperBound returns a duration that few samples exceed.
func (e *durationEstimate) computeUpperBound() time.Duration {
	return e.mean + max(4*e.deviation, e.mean/2)
}
