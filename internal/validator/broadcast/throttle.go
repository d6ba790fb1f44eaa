package broadcast

import (
	"context"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

// A work unit is at most about one signature check.
const (
	// workUnitBytes is less than a vote, and about one share of a dealing.
	workUnitBytes = 128
	// proposalWorkUnits covers hashing the largest block, which a short proposal can name.
	proposalWorkUnits = 64
	// burstWorkUnits exceeds the queue and the stream window that a paused receiver finds full.
	burstWorkUnits = 1 << 16
	// A hub forwards without verifying, and its receivers charge the hub. It therefore accepts only
	// 1/forwardedShare of that rate from one validator.
	forwardedShare = 4
)

// throttle bounds the work that all streams of one peer cause. The zero value is ready for use.
type throttle struct {
	creation         sync.Once
	total, forwarded *rate.Limiter
}

// waitForBatch delays the stream until the peer's rate permits batch, so the excess overflows the
// sender's queue and is not even decoded. It returns an error for a batch above burstWorkUnits.
func (t *throttle) waitForBatch(ctx context.Context, batch *pb.ConsensusBatch) error {
	t.creation.Do(func() {
		t.total = rate.NewLimiter(protocol.MaxValidatorWorkRate, burstWorkUnits)
		t.forwarded = rate.NewLimiter(protocol.MaxValidatorWorkRate/forwardedShare, burstWorkUnits/forwardedShare)
	})
	workUnits := 1
	for _, message := range batch.Messages {
		workUnits += max(1, (len(message.GetVote())+len(message.GetTransaction()))/workUnitBytes)
		if proposal := message.GetProposal(); proposal != nil {
			workUnits += proposalWorkUnits + proto.Size(proposal)/workUnitBytes
		}
	}
	if batch.Forward {
		if err := t.forwarded.WaitN(ctx, workUnits); err != nil {
			return err
		}
	}
	return t.total.WaitN(ctx, workUnits)
}
