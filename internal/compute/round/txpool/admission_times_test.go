package txpool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestSampleEstimatesTheAdmissionTimes(t *testing.T) {
	for _, count := range []int64{1, 2, 1001} {
		pool := New(Usage{})
		var outcomes []*pb.Outcome
		for index := range count {
			id := protocol.Hash{byte(index), byte(index >> 8)}
			pool.entries[id] = &Entry{eligibleAt: time.UnixMilli(count - 1 - index)}
			outcomes = append(outcomes, &pb.Outcome{TransactionId: id[:]})
		}
		times := pool.SampleAdmissionTimes(outcomes)
		require.Equal(t, time.UnixMilli(0), times.First)
		require.WithinDuration(t, time.UnixMicro(500*(count-1)), times.Mean, time.Millisecond)
		require.Zero(t, New(Usage{}).SampleAdmissionTimes(outcomes))
	}
}
