//go:build !purego

package paged

import "unsafe"

//go:noescape
func prefetchBytes(start unsafe.Pointer, sizeBytes uintptr)
