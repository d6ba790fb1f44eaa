package round

import "time"

// A proposer's disk may complete no save for saveTimeout while the other members finalize its rounds, or for
// saveTimeoutFactor times as long as they take.
const (
	saveTimeout       = time.Second
	saveTimeoutFactor = 2
)

// diskMonitor follows the proposals whose saves outlast their executions.
type diskMonitor struct {
	// The rounds from firstUnsavedRound to lastUnsavedRound are being saved. The first is 0 if none is.
	firstUnsavedRound, lastUnsavedRound uint64
	// progressAt is when a save last ended, or the first began.
	progressAt time.Time
	// waitingSince holds the end of the execution of each of the latest unsaved proposals, oldest first.
	waitingSince []time.Time
}

func (d *diskMonitor) recordUnsaved(now time.Time, number uint64) {
	if d.firstUnsavedRound == 0 {
		d.firstUnsavedRound = number
		d.progressAt = now
	}
	d.lastUnsavedRound = number
	d.waitingSince = append(d.waitingSince[max(0, len(d.waitingSince)-windowRounds):], now)
}

// recordSaved returns how long the oldest unsaved proposal has waited, since a disk saves them in order.
func (d *diskMonitor) recordSaved(now time.Time, number uint64) (waitTime time.Duration) {
	if len(d.waitingSince) > 0 {
		waitTime = now.Sub(d.waitingSince[0])
		d.waitingSince = d.waitingSince[1:]
	}
	d.progressAt = now
	d.firstUnsavedRound = number + 1
	if number >= d.lastUnsavedRound {
		// A save that has failed is never reported.
		*d = diskMonitor{progressAt: now}
	}
	return waitTime
}

// hasDiskStalled reports a disk that the proposer's queues would soon fill up behind. The other seats
// would then wait for liveness.ProgressTimeout.
func (l *localHealth) hasDiskStalled(lastQuorumTime time.Duration) bool {
	if l.disk.firstUnsavedRound == 0 || l.disk.firstUnsavedRound > l.window.applied.getRound() {
		return false
	}
	// The time to a quorum includes the voters' saves, so disks that are all slow cause no withdrawal.
	deadline := l.disk.progressAt.Add(max(saveTimeout, saveTimeoutFactor*lastQuorumTime))
	l.scheduleWakeup(deadline)
	return l.hasPassed(deadline)
}

// recordUnsaved takes a round whose execution has ended before its save.
func (l *localHealth) recordUnsaved(number uint64) { l.disk.recordUnsaved(l.now, number) }

// recordSaved returns the time by which the save has outlasted its execution.
func (l *localHealth) recordSaved(number uint64) time.Duration {
	waitTime := l.disk.recordSaved(l.now, number)
	l.recordWorkTime(waitTime)
	return waitTime
}

// resetDisk keeps one stall from causing a second withdrawal.
func (l *localHealth) resetDisk() { l.disk = diskMonitor{} }
