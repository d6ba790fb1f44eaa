package ledger

import (
	"fmt"
	"time"
)

// A registration's sequence is normally the time of its request in milliseconds. The node's machine
// chooses it, so from protocol 2 on every sequence leaves a valid successor.
const (
	// minExhaustedSequence can be reached only by a genesis, an admission or protocol 1. The next
	// sequence is then a time again.
	minExhaustedSequence = 1 << 63
	// maxRestartAge keeps the node's old registrations from being replayed at that moment.
	maxRestartAge = 7 * 24 * time.Hour
)

// ComputeNextSequence returns a valid sequence for the registration that replaces one with previous.
// The clock supersedes every earlier request, also one whose directory was lost.
func ComputeNextSequence(previous uint64, now time.Time) uint64 {
	if previous >= minExhaustedSequence {
		return uint64(now.UnixMilli())
	}
	return max(previous+1, uint64(now.UnixMilli()))
}

func (t *transition) checkSequence(previous, next uint64) error {
	if !t.isProtocol1() {
		if previous >= minExhaustedSequence {
			previous = uint64(max(t.timeUnixMs-maxRestartAge.Milliseconds(), 0))
		}
		if next > max(maxMilliseconds, previous+1) {
			return fmt.Errorf("sequence=%d, expected a time in milliseconds or %d", next, previous+1)
		}
	}
	if next <= previous {
		return fmt.Errorf("sequence=%d, expected more than %d", next, previous)
	}
	return nil
}
