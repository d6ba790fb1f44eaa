package fastpath

import (
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// gossipGate withholds what the consensus reactor broadcasts. Peers gossip only for the position that
// a validator has announced, so one that announces nothing gets no duplicates of pushed messages.
type gossipGate struct {
	p2p.Switcher
	delay time.Duration

	mutex sync.Mutex
	// step and validBlock are the latest announcements of their kinds.
	step       *cmtconsensus.NewRoundStep
	validBlock *cmtconsensus.NewValidBlock
	// startedHeight has a timer, which makes it the overdueHeight.
	startedHeight, overdueHeight int64
}

// DelayGossip returns the switch for a consensus reactor. The reactor then asks for gossip only in a
// height that is not committed within delay after its first round began. It serves others at all times.
func DelayGossip(peers p2p.Switcher, delay time.Duration) p2p.Switcher {
	return &gossipGate{Switcher: peers, delay: delay, step: &cmtconsensus.NewRoundStep{}}
}

// BroadcastAsync gets each announcement on a goroutine of its own, and so in any order.
func (g *gossipGate) BroadcastAsync(envelope p2p.Envelope) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch message := envelope.Message.(type) {
	case *cmtconsensus.NewRoundStep:
		g.recordStep(message)
	case *cmtconsensus.NewValidBlock:
		if message.Height >= g.validBlock.GetHeight() {
			g.validBlock = message
		}
	}
	if g.step.Height == g.overdueHeight {
		g.Switcher.BroadcastAsync(envelope)
	}
}

// TryBroadcast gets the announcement of each received vote.
func (g *gossipGate) TryBroadcast(envelope p2p.Envelope) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.step.Height == g.overdueHeight {
		g.Switcher.TryBroadcast(envelope)
	}
}

func (g *gossipGate) recordStep(next *cmtconsensus.NewRoundStep) {
	step := cstypes.RoundStepType(next.Step)
	if consensus.CompareHRS(next.Height, next.Round, step, g.step.Height, g.step.Round, cstypes.RoundStepType(g.step.Step)) > 0 {
		g.step = next
	}
	if step > cstypes.RoundStepNewHeight && next.Height > g.startedHeight {
		g.startedHeight = next.Height
		time.AfterFunc(g.delay, func() { g.requestGossip(next.Height) })
	}
}

func (g *gossipGate) requestGossip(height int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	step, validBlock := g.step, g.validBlock
	if step.Height != height {
		return
	}
	g.overdueHeight = height
	for _, recipient := range g.Peers().Copy() {
		// A peer ignores a valid block that arrives before the step of its height.
		go func() {
			if recipient.Send(p2p.Envelope{ChannelID: consensus.StateChannel, Message: step}) && validBlock.GetHeight() == height {
				recipient.Send(p2p.Envelope{ChannelID: consensus.StateChannel, Message: validBlock})
			}
		}()
	}
}
