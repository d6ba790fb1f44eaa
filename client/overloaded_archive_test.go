package client

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
)

func TestEventsOfAnOverloadedArchiveAreNotReportedAsPruned(t *testing.T) {
	f := newFixture(t, Options{})
	f.emitDeposits(1, 1)
	f.SetFault(mocknet.RefuseRequests(prunedCode), f.ComputeNodes...)
	var requestCount atomic.Int64
	f.SetFault(func(request proto.Message, answer func() proto.Message) proto.Message {
		if requestCount.Add(1) <= 3 {
			return mocknet.RefuseRequests(pb.RefusalCode_REFUSAL_CODE_OVERLOADED)(request, answer)
		}
		return answer()
	}, f.ComputeNodes[2])
	batch, err := f.fetchFirstBatch("claims", Cursor{Round: 1})
	require.NoError(t, err)
	require.Equal(t, f.ComputeNodes[2], batch.Node)
}
