//go:build !amd64 || purego

package paged

import "unsafe"

func prefetchBytes(unsafe.Pointer, uintptr) {}
