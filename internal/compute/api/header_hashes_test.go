package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/maren-ledger/maren/internal/testing/mocknet"
	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestOnlyRecentConsecutiveRoundsHaveAHash(t *testing.T) {
	var recent recentHeaderHashes
	const lastRound = maxRecentHeaderHashes + 10
	for round := uint64(1); round <= lastRound; round++ {
		recent.addHash(round, protocol.Hash{byte(round)})
	}
	for round, isExpected := range map[uint64]bool{10: false, 11: true, lastRound: true, lastRound + 1: false} {
		hash, found := recent.findHash(round)
		require.Equal(t, isExpected, found, "round=%d", round)
		require.True(t, !found || hash[0] == byte(round))
	}
	recent.addHash(lastRound+2, protocol.Hash{})
	_, found := recent.findHash(lastRound + 1)
	require.False(t, found)
}

func TestReceiptStatesTheHashOfTheVerifiedRound(t *testing.T) {
	network := mocknet.Start(t)
	r := startRuntime(t, network)
	r.finalizeRound()
	rounds := network.ListRounds("kv")
	verified := rounds[len(rounds)-1].Data.Header
	transaction := network.SignCall("kv", "increment", `{"key":"counter","delta":1}`)
	requests := []*pb.Request{{
		Id: 7, Runtime: "kv", VerifiedRound: verified.Input.Round,
		Kind: &pb.Request_Submit{Submit: &pb.SubmitRequest{Transaction: transaction.Signed}},
	}}
	responses := newTestOutbox(r.service, "", func(int) {})
	r.service.findVerifiedHashes(requests, responses)
	r.service.admitRequests(requests, responses)
	r.finalizeRound(transaction)
	require.True(t, r.node.Chain.HashHeader(verified).Equal(responses.takeResponses()[0].response.VerifiedHeaderHash))
	require.Empty(t, responses.verifiedHashes)
}
