package comet

import "golang.org/x/sys/unix"

const monotonicClockID = unix.CLOCK_BOOTTIME
