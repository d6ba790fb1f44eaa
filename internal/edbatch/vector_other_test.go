//go:build !amd64 || purego

package edbatch

import "testing"

func cacheKeyTables([]Entry) {}

func requireSoundConfirmations(*testing.T, []Entry, []bool) {}
