package liveness

import "time"

const (
	// firstWithdrawalInterval doubles with each event, up to maxIntervalShift times.
	firstWithdrawalInterval = 10 * time.Second
	maxIntervalShift        = 5
	// Each recoveryInterval after the end of a wait cancels one event. Voters that report false times can thus
	// cause about one withdrawal a minute, and no wait outlasts its cause by long in an epoch of a day.
	recoveryInterval = time.Minute
)

// backoff is a wait that grows with each event, and shrinks while there is none. The zero value is not waiting.
type backoff struct {
	eventCount int
	// endsAt is the end of the wait, or the time of the latest event if isFree is set.
	endsAt time.Time
	isFree bool
}

// recordEvent starts a wait, unless fewer than freeCount earlier events still count.
func (b *backoff) recordEvent(now time.Time, freeCount int) {
	if now.After(b.endsAt) {
		b.eventCount = max(0, b.eventCount-int(now.Sub(b.endsAt)/recoveryInterval))
	}
	b.endsAt, b.isFree = now, b.eventCount < freeCount
	if !b.isFree {
		b.endsAt = now.Add(firstWithdrawalInterval << (b.eventCount - freeCount))
	}
	b.eventCount = min(b.eventCount+1, freeCount+maxIntervalShift)
}

func (b *backoff) isWaiting(now time.Time) bool { return !b.isFree && now.Before(b.endsAt) }
