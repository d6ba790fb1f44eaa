//go:build !purego

package store

import "unsafe"

//go:noescape
func prefetchBytes(start unsafe.Pointer, sizeBytes uintptr)
