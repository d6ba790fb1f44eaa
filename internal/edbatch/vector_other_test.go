//go:build !amd64 || purego

package edbatch

func cacheKeyTables([]Entry) {}
