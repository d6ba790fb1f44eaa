package faulttest

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestEndedFaultExcusesNoLaterConviction(t *testing.T) {
	tip := &pb.RuntimeTip{Header: &pb.RoundHeader{Input: &pb.RoundInput{Round: 100}}}
	checker := &convictionChecker{lastTips: map[string]map[string]*pb.RuntimeTip{"faulty": {"kv": tip}}}
	const lastFaultyRound = 100 + protocol.MaxPipelineDepth
	require.NoError(t, checker.checkConviction("kv", &pb.Conviction{Node: "faulty", Round: lastFaultyRound}))
	require.Error(t, checker.checkConviction("kv", &pb.Conviction{Node: "faulty", Round: lastFaultyRound + 1}))
	require.Error(t, checker.checkConviction("kv", &pb.Conviction{Node: "honest", Round: 1}))
}
