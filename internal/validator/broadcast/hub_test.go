package broadcast

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/maren-ledger/maren/proto/maren/v1"
	"github.com/maren-ledger/maren/protocol"
)

func TestHubsAreLiveMembersOfDistinctOperatorsInRotation(t *testing.T) {
	const height = 6 * hubTermHeights
	var members []*Peer
	for index, operator := range []string{"a", "a", "b", "c", "d", "e"} {
		members = append(members, &Peer{name: strconv.Itoa(index), operator: operator})
		members[index].height.Store(2 * height)
	}
	require.Equal(t, []*Peer{members[0], members[2]}, selectHubs(members, Position{Height: height}))
	require.Equal(t, []*Peer{members[1], members[2]}, selectHubs(members, Position{Height: height + hubTermHeights}))
	require.Nil(t, selectHubs(members, Position{height, maxHubRounds}))
	require.Nil(t, selectHubs(members[:minHubRegionSize-1], Position{Height: height}))
	members[2].height.Store(0)
	require.Equal(t, []*Peer{members[0], members[3]}, selectHubs(members, Position{Height: height}))
	require.Nil(t, selectHubs(members, Position{Height: 3 * height}))
}

func TestHubSendsAtAQuorumAProposalALimitOrTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := New(Options{GetRegistry: func() *protocol.Registry { return nil }}, &mockConsensus{})
		path.peers.current.byName = map[string]*Peer{"b": {}, "c": {}, "d": {}}
		forwardAndCount := func(message *pb.ConsensusMessage) (pendingCount int) {
			path.hub.forwardMessage(message)
			path.hub.mutex.Lock()
			defer path.hub.mutex.Unlock()
			return len(path.hub.pending)
		}
		vote := &pb.ConsensusMessage{Kind: &pb.ConsensusMessage_Vote{Vote: []byte("vote")}}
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
