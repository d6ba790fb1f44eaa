//go:build !amd64 || purego

package hashlanes

import "github.com/maren-ledger/maren/protocol"

const hasLanes = false

func hashMessages(*[laneCount]protocol.Hash, []byte, int) {
	panic("hashlanes: hashMessages requires hasLanes")
}
