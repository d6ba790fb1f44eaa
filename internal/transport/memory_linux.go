package transport

import "golang.org/x/sys/unix"

// getMemoryBytes returns the size of the machine's memory.
func getMemoryBytes() uint64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info)                          // It fails only for an invalid argument.
	return uint64(info.Totalram) * uint64(info.Unit) //nolint:unconvert // Totalram has 32 bits on some architectures.
}
