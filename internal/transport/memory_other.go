//go:build !linux

package transport

// getMemoryBytes returns 0, which selects the lowest limit.
func getMemoryBytes() uint64 { return 0 }
