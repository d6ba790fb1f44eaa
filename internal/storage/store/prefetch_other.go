//go:build !amd64 || purego

package store

import "unsafe"

func prefetchBytes(unsafe.Pointer, uintptr) {}
