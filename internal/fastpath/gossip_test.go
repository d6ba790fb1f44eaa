package fastpath

import (
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/stretchr/testify/require"
)

// recordingSwitch has one peer.
type recordingSwitch struct {
	p2p.Switcher
	recipient recordingPeer
}

type recordingPeer struct {
	p2p.Peer
	messages chan any
}

func (recordingPeer) ID() p2p.ID                           { return "peer" }
func (p recordingPeer) Send(envelope p2p.Envelope) bool    { p.messages <- envelope.Message; return true }
func (s recordingSwitch) BroadcastAsync(sent p2p.Envelope) { s.recipient.Send(sent) }
func (s recordingSwitch) TryBroadcast(sent p2p.Envelope)   { s.recipient.Send(sent) }

func (s recordingSwitch) Peers() p2p.IPeerSet {
	peers := p2p.NewPeerSet()
	_ = peers.Add(s.recipient) // The set is empty.
	return peers
}

func (recordingPeer) GetRemovalFailed() bool { return false }

func TestOnlyAnOverdueHeightIsAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		messages := make(chan any, 16)
		gate := DelayGossip(recordingSwitch{recipient: recordingPeer{messages: messages}}, time.Second)
		announceStep := func(height int64, step cstypes.RoundStepType) *cmtconsensus.NewRoundStep {
			message := &cmtconsensus.NewRoundStep{Height: height, Step: uint32(step)}
			gate.BroadcastAsync(p2p.Envelope{Message: message})
			return message
		}
		vote, validBlock := &cmtconsensus.HasVote{}, &cmtconsensus.NewValidBlock{Height: 2}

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
		require.Empty(t, messages)
	})
}
