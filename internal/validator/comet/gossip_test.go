package comet

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	consensuspb "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/stretchr/testify/require"
)

type recordingSwitch struct {
	p2p.Switcher
	peers *p2p.PeerSet
}

func (s recordingSwitch) Peers() p2p.IPeerSet { return s.peers }
func (recordingSwitch) IsRunning() bool       { return true }

// addPeers returns the channel that gets all that is sent to the new peers.
func (s recordingSwitch) addPeers(t *testing.T, peerCount int) chan any {
	t.Helper()
	messages := make(chan any, 1024)
	for index := range peerCount {
		require.NoError(t, s.peers.Add(recordingPeer{id: p2p.ID(strconv.Itoa(index)), messages: messages}))
	}
	return messages
}

type recordingPeer struct {
	p2p.Peer
	id       p2p.ID
	messages chan any
}

func (p recordingPeer) ID() p2p.ID                         { return p.id }
func (p recordingPeer) Send(envelope p2p.Envelope) bool    { p.messages <- envelope.Message; return true }
func (p recordingPeer) TrySend(envelope p2p.Envelope) bool { return p.Send(envelope) }
func (recordingPeer) GetRemovalFailed() bool               { return false }

func TestOnlyAnOverdueHeightIsAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := recordingSwitch{peers: p2p.NewPeerSet()}
		messages, gate := peers.addPeers(t, 1), delayGossip(peers, time.Second)
		announceStep := func(height int64, step cstypes.RoundStepType) *consensuspb.NewRoundStep {
			message := &consensuspb.NewRoundStep{Height: height, Step: uint32(step)}
			gate.BroadcastAsync(p2p.Envelope{Message: message})
			return message
		}
		vote, validBlock := &consensuspb.HasVote{}, &consensuspb.NewValidBlock{Height: 2}

		announceStep(1, cstypes.RoundStepPropose)
		gate.TryBroadcast(p2p.Envelope{Message: vote})
		announceStep(2, cstypes.RoundStepNewHeight)
		time.Sleep(time.Minute)
		require.Empty(t, messages, "neither a committed nor an idle height is overdue")

		latest := announceStep(2, cstypes.RoundStepPrevote)
		announceStep(2, cstypes.RoundStepPropose)
		gate.BroadcastAsync(p2p.Envelope{Message: validBlock})
		time.Sleep(time.Minute)
		gate.TryBroadcast(p2p.Envelope{Message: vote})
		require.Equal(t, []any{latest, validBlock, vote}, []any{<-messages, <-messages, <-messages})

		announceStep(3, cstypes.RoundStepNewHeight)
		synctest.Wait()
		require.Empty(t, messages)
	})
}

func TestOverdueHeightAsksFewPeersAtFirstAndAllInTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount = 32
		peers := recordingSwitch{peers: p2p.NewPeerSet()}
		messages, gate := peers.addPeers(t, peerCount), delayGossip(peers, time.Second)
		startHeight := func(height int64) {
			gate.BroadcastAsync(p2p.Envelope{Message: &consensuspb.NewRoundStep{Height: height, Step: uint32(cstypes.RoundStepPropose)}})
		}
		countMessages := func(duration time.Duration) (messageCount int) {
			time.Sleep(duration)
			for synctest.Wait(); len(messages) > 0; messageCount++ {
				<-messages
			}
			return messageCount
		}

		startHeight(1)
		require.Equal(t, 2, countMessages(time.Second))
		gate.TryBroadcast(p2p.Envelope{Message: &consensuspb.HasVote{}})
		require.Equal(t, 2, countMessages(0), "votes are announced only to the peers that were asked")
		require.Equal(t, 1, countMessages(time.Second))
		require.Equal(t, peerCount-3, countMessages(time.Minute))

		for _, disconnected := range peers.peers.Copy() {
			require.True(t, peers.peers.Remove(disconnected))
		}
		messages = peers.addPeers(t, peerCount)
		require.Equal(t, peerCount, countMessages(time.Second), "links that are replaced in a long stall are asked together")

		startHeight(2)
		require.Equal(t, 2, countMessages(time.Second), "the height after a stall starts with few peers again")
	})
}

func TestAnnouncementOfAnIngestedFirstBlockIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := recordingSwitch{peers: p2p.NewPeerSet()}
		messages, gate := peers.addPeers(t, 1), delayGossip(peers, time.Second)
		gate.BroadcastAsync(p2p.Envelope{Message: &consensuspb.NewRoundStep{Height: 1, Step: uint32(cstypes.RoundStepCommit), LastCommitRound: 0}})
		announced := must(consensus.MsgFromProto((<-messages).(*consensuspb.NewRoundStep)))
		require.NoError(t, announced.(*consensus.NewRoundStepMessage).ValidateHeight(1))
	})
}
