package protocol

import (
	"cmp"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// CheckReadLimits returns a *RefusalError unless a node serves a read of limit rows of keys.
func CheckReadLimits(keys KeyRange, limit uint32) error {
	if limit < 1 || limit > MaxReadRows {
		return Refusef(pb.RefusalCode_REFUSAL_CODE_MALFORMED, "limit=%d is outside [1, %d]", limit, MaxReadRows)
	}
	return cmp.Or(CheckSize("start", len(keys.Start), MaxKeyBytes), CheckSize("end", len(keys.End), MaxKeyBytes))
}

// IsReadContinued reports whether a client asks for the rest after an incomplete page of rowCount rows. It
// does if the size or the largest limit has cut the page off, and otherwise only if it has said so.
func IsReadContinued(isPaged bool, rowCount int, limit uint32) bool {
	return isPaged || rowCount < int(limit) || rowCount == MaxReadRows
}
