//go:build !amd64 || purego

package hashlanes

import "crypto/sha256"

const hasLanes = false

func hashMessages(*[laneCount][sha256.Size]byte, []byte, int) {
	panic("hashlanes: hashMessages requires hasLanes")
}
