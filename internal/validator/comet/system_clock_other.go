//go:build !linux

package comet

import "golang.org/x/sys/unix"

const monotonicClockID = unix.CLOCK_MONOTONIC
