package simulator

import "github.com/maren-ledger/maren/internal/compute/round"

// The marks of events outside the round protocol.
const (
	markBlockRejected          = "block-rejected"
	markBeaconStalled          = "beacon-stalled"
	markSuspended              = "node-suspended"
	markConvicted              = "node-convicted"
	markPreviousEpochFinalized = "previous-epoch-finalized"
	markDiskReplaced           = "disk-replaced"
	markAppliedRoundLost       = "applied-round-lost"
	markTransactionRefused     = "transaction-refused"
	markExpiryProved           = "expiry-proved"
)

// ListMarks names the rare events that a set of seeds should reach.
func ListMarks() []string {
	marks := []string{
		markBlockRejected, markBeaconStalled, markConvicted, markSuspended, markPreviousEpochFinalized,
		markDiskReplaced, markAppliedRoundLost, markTransactionRefused, markExpiryProved,
	}
	for _, mark := range round.ListMarks() {
		marks = append(marks, string(mark))
	}
	return marks
}
