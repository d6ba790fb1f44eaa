package broadcast

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestBlocksAndTransactionsPassADeadHub(t *testing.T) {
	validators := createValidators(t, 7)
	dead, live := validators[0], validators[1:]
	require.NoError(t, dead.listener.Close())
	// The first hub votes and proposes with the help of gossip, so it stays a hub, but forwards nothing.
	startValidators(t, validators...)
	connectGossip(dead, live[0])
	waitForHeight(t, 3, live...)
	live[5].path.RelayTransaction([]byte("transaction"))
	for _, v := range live[:5] {
		require.Equal(t, []byte("transaction"), <-v.relayed)
	}
}

func TestHubsAreLiveMembersOfDistinctOperatorsInRotation(t *testing.T) {
	const height = 6 * hubTermHeights
	var members []*peer
	for index, operator := range []string{"a", "a", "b", "c", "d", "e"} {
		members = append(members, &peer{name: strconv.Itoa(index), operator: operator})
		members[index].height.Store(2 * height)
	}
	require.Equal(t, []*peer{members[0], members[2]}, selectHubs(members, position{height: height}))
	require.Equal(t, []*peer{members[1], members[2]}, selectHubs(members, position{height: height + hubTermHeights}))
	require.Nil(t, selectHubs(members, position{height, maxHubRounds}))
	require.Nil(t, selectHubs(members[:minHubRegionSize-1], position{height: height}))
	members[2].height.Store(0)
	require.Equal(t, []*peer{members[0], members[3]}, selectHubs(members, position{height: height}))
	require.Nil(t, selectHubs(members, position{height: 3 * height}))
}

func TestHubSendsAtAQuorumAProposalALimitOrTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := New(Options{GetRegistry: func() *protocol.Registry { return nil }})
		path.peers.current.byName = map[string]*peer{"b": {}, "c": {}, "d": {}}
		forwardAndCount := func(message *pb.ConsensusMessage) (pendingCount int) {
			path.hub.forwardMessage(message)
			path.hub.mutex.Lock()
			defer path.hub.mutex.Unlock()
			return len(path.hub.pending)
		}
		encoded, err := (&cmtproto.Vote{Height: 1}).Marshal()
		require.NoError(t, err)
		vote := &pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Vote{Vote: encoded}}
		for _, expected := range []int{1, 2, 0, 1} {
			require.Equal(t, expected, forwardAndCount(vote))
		}
		time.Sleep(2 * maxForwardDelay)
		require.Equal(t, 1, forwardAndCount(vote))
		require.Equal(t, 1, forwardAndCount(&pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Transaction{Transaction: make([]byte, protocol.MaxLedgerTransactionBytes)}}))
		require.Zero(t, forwardAndCount(&pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Proposal{Proposal: &pb.CompactProposal{}}}))
	})
}

func TestDuplicateFilterPassesARetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newDuplicateFilter()
		require.True(t, filter.recordMessage([]byte("a")))
		require.True(t, filter.recordMessage([]byte("b")))
		require.False(t, filter.recordMessage([]byte("a")))
		time.Sleep(2 * duplicateWindow)
		require.True(t, filter.recordMessage([]byte("a")))
	})
}
