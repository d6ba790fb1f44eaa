package pebblestore

import "golang.org/x/sys/unix"

// mapRegion returns zeroed memory outside the Go heap, or nil.
func mapRegion(sizeBytes int) []byte {
	region, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil
	}
	// Without huge pages, each step through a large trie also misses the TLB. A failure affects only speed.
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
	return region
}

func unmapRegion(region []byte) error { return unix.Munmap(region) }
