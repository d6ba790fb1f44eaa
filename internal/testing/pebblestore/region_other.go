//go:build !linux

package pebblestore

func mapRegion(int) []byte { return nil }

func unmapRegion([]byte) error { return nil }
