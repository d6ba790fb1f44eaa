package ledgerclient

import (
	"time"

	"github.com/maren-ledger/maren/protocol"
)

const (
	// minBusyRounds rounds without a stall between them show that the followed runtimes are busy.
	minBusyRounds = 8
	// minStallTimeout keeps the scheduling delays of a busy machine from counting as a stall of a fast chain.
	minStallTimeout = 150 * time.Millisecond
	// maxStallDuration is the time after which a runtime without rounds counts as idle.
	maxStallDuration = 2 * time.Second
)

// stallDetector notices that the rounds of busy runtimes have stopped, as they do when both feeds fall silent
// together. It holds times of follower.now.
type stallDetector struct {
	roundCount int
	deadline   time.Duration
}

func (d *stallDetector) observeUpdate(now time.Duration, update Update) {
	if len(update.Rounds) == 0 {
		return
	}
	if now >= d.deadline {
		// A runtime whose rounds are often late thus stops counting as busy.
		d.roundCount = 0
	}
	d.roundCount = min(d.roundCount+len(update.Rounds), minBusyRounds)
	// A round may miss one block. The period is unverified, and can at most postpone the deadline by half a second.
	period := min(time.Duration(update.Schedule.GetPeriodUs())*time.Microsecond, protocol.MaxBlockInterval)
	d.deadline = now + update.MaxDelay + max(5*period/2, minStallTimeout)
}

func (d *stallDetector) getDeadline() (deadline time.Duration, isBusy bool) {
	return d.deadline, d.roundCount == minBusyRounds
}

func (d *stallDetector) isStalled(now time.Duration) bool {
	deadline, isBusy := d.getDeadline()
	return isBusy && now >= deadline && now < deadline+maxStallDuration
}
