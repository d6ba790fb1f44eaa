package protocol

import (
	"fmt"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

// DescribeLostRounds names the rounds after restoredRound, up to lastRound.
func DescribeLostRounds(restoredRound, lastRound uint64) string {
	if restoredRound >= lastRound {
		return "no round is lost"
	}
	return fmt.Sprintf("rounds %d to %d are lost", restoredRound+1, lastRound)
}

// NewReplacementRefusal returns the answer to every request to a runtime that has a successor.
func NewReplacementRefusal(runtime string, successor *pb.Successor) error {
	return Refusef(pb.RefusalCode_REFUSAL_CODE_RETIRED, "runtime=%s is replaced by runtime=%s, and %s",
		runtime, successor.GetName(), DescribeLostRounds(successor.GetRestoredRound(), successor.GetLastRound()))
}
