package comet

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// readSystemClocks uses a monotonic clock that, unlike Go's, runs while the machine is suspended.
func readSystemClocks() (wall time.Time, monotonic time.Duration) {
	var reading unix.Timespec
	if err := unix.ClockGettime(monotonicClockID, &reading); err != nil {
		panic(fmt.Sprintf("read clock_id=%d: %v", monotonicClockID, err))
	}
	return time.Now().Round(0).UTC(), time.Duration(reading.Nano())
}
