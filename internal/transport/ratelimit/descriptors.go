package ratelimit

import (
	"math"
	"syscall"
)

// GetDescriptorLimit returns the number of files and sockets that the process may have open. Go has
// raised it to the hard limit at the start.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}
