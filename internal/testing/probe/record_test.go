package probe

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

var chain = protocol.NewChain("test")

// buildHeaders returns linked headers, indexed by round.
func buildHeaders(stateRoot string) []*pb.RoundHeader {
	headers := make([]*pb.RoundHeader, 10)
	var parentHash protocol.Hash
	for round := range headers {
		headers[round] = &pb.RoundHeader{
			Input:  &pb.RoundInput{Round: uint64(round), ParentHash: append([]byte(nil), parentHash[:]...)},
			Output: &pb.RoundOutput{StateRoot: []byte(stateRoot)},
		}
		parentHash = chain.HashHeader(headers[round])
	}
	return headers
}

func TestEachRuleDetectsItsViolation(t *testing.T) {
	headers, fork := buildHeaders("a"), buildHeaders("b")
	runtime := newRuntimeRecord(chain)
	host := &hostRecord{runtime: runtime}
	require.NoError(t, host.addAnswer(headers[4], 4))
	require.NoError(t, host.addAnswer(headers[5], 6))
	require.NoError(t, (&hostRecord{runtime: runtime, restartRound: 4}).addAnswer(headers[4], 4))

	require.ErrorContains(t, host.addAnswer(headers[5], 6), "rule=node-order")
	require.ErrorContains(t, host.addAnswer(headers[8], 7), "rule=node-order")
	require.ErrorContains(t, (&hostRecord{runtime: runtime, restartRound: 5}).addAnswer(headers[4], 4), "rule=verified-tip")
	for round, expectedRule := range map[uint64]string{3: "rule=sequential-rounds", 5: "rule=agreement", 6: "rule=sequential-rounds"} {
		require.ErrorContains(t, (&hostRecord{runtime: runtime}).addAnswer(fork[round], round), expectedRule)
	}
}

func TestOnlyFaultyNodesMayViolateRules(t *testing.T) {
	result := &Result{AnswerCount: 1, Violations: map[string]string{"compute-1": "rule=proof"}}
	require.NoError(t, result.CheckHonestNodes([]string{"compute-1"}))
	require.EqualError(t, result.CheckHonestNodes([]string{"compute-2"}), "node=compute-1 rule=proof")
	require.Error(t, (&Result{}).CheckHonestNodes(nil))
}
