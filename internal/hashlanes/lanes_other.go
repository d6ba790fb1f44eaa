//go:build !amd64 || purego

package hashlanes

import "crypto/sha256"

const hasLanes, hasPairs = false, false

func hashInPairs(*[laneCount][sha256.Size]byte, []byte, int, int) {
	panic("hashlanes: hashInPairs requires hasPairs")
}

func hashInLanes(*[laneCount][sha256.Size]byte, []byte, int) {
	panic("hashlanes: hashInLanes requires hasLanes")
}
